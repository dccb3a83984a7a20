#pragma once

// Runs a limited number of asynchronous reads at a time, in the order of their arrival.

#include <deque>
#include <variant>

#include "protocol/environment.h"
#include "protocol/reader/future.h"

namespace gridse::protocol {

class ReadQueue {
 public:
  ReadQueue(Environment& environment, int running_read_limit)
      : environment_(environment), free_slot_count_(running_read_limit) {}

  // `read` returns a Future.
  template <typename Read>
  auto run_read(Read read) {
    auto result = queue_.emplace_back().then([read = std::move(read)](std::monostate) { return read(); });
    result.on_ready([this](const auto&) {
      ++free_slot_count_;
      // Through a timer, so that reads that fail at once do not recurse.
      environment_.set_timer(Duration(0), [this] { start_reads(); });
    });
    start_reads();
    return result;
  }

 private:
  void start_reads() {
    while (!queue_.empty() && free_slot_count_ > 0) {
      const Future<std::monostate> start = queue_.front();
      queue_.pop_front();
      --free_slot_count_;
      start.set_result(std::monostate());
    }
  }

  Environment& environment_;
  int free_slot_count_;
  std::deque<Future<std::monostate>> queue_;
};

}  // namespace gridse::protocol
