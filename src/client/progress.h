#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <chrono>
#include <string>

namespace gridse::client {

// Reports on standard error: on a terminal as one line that is redrawn, and otherwise as a line every 10 s.
class Progress {
 public:
  Progress(std::string unit, std::int64_t total_count) : unit_(std::move(unit)), total_count_(total_count) {}

  void complete_item() {
    using namespace std::chrono_literals;
    const bool is_last = ++completed_count_ == total_count_;
    const Clock::time_point now = Clock::now();
    if (is_last || now - report_time_ >= (is_terminal_ ? 200ms : 10s)) {
      report_time_ = now;
      const double elapsed_s = std::chrono::duration<double>(now - start_time_).count();
      fmt::print(stderr, "{}{} of {} {} in {:.0f} s, {:.0f} s remaining{}", is_terminal_ ? "\r\033[K" : "",
                 completed_count_, total_count_, unit_, elapsed_s,
                 elapsed_s * (total_count_ - completed_count_) / completed_count_,
                 is_last || !is_terminal_ ? "\n" : "");
    }
  }

 private:
  using Clock = std::chrono::steady_clock;

  std::string unit_;
  std::int64_t total_count_;
  std::int64_t completed_count_ = 0;
  bool is_terminal_ = isatty(STDERR_FILENO) != 0;
  Clock::time_point start_time_ = Clock::now();
  Clock::time_point report_time_ = start_time_;
};

}  // namespace gridse::client
