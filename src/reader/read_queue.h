#pragma once

// Runs a limited number of asynchronous reads at a time. A read allocates nothing before it runs, so that limit bounds
// the memory of all. Clients take turns, and the reads of one client run in the order of their arrival.

#include <deque>
#include <map>
#include <variant>

#include "cluster/environment.h"
#include "cluster/future.h"

namespace gridse::protocol {

// Bounds the work that a burst of requests leaves behind.
inline constexpr Duration kReadWaitTimeout{20'000};

class ReadQueue {
 public:
  // A read that has not started after `wait_timeout` fails with OverloadError.
  ReadQueue(Environment& environment, int running_read_limit, std::optional<Duration> wait_timeout = std::nullopt)
      : environment_(environment), free_slot_count_(running_read_limit), wait_timeout_(wait_timeout) {}

  // `read` returns a Future.
  template <typename Read>
  auto run_read(Read read, const std::string& client_name = {}) {
    const Future<std::monostate> start;
    auto result = start.then([this, read = std::move(read)](std::monostate) {
      auto running_read = Future(std::monostate()).then([&read](std::monostate) { return read(); });
      running_read.on_ready([this](const auto&) { release_slot(); });
      return running_read;
    });
    add_read(start, client_name);
    return result;
  }

 private:
  void add_read(const Future<std::monostate>& start, const std::string& client_name);
  void release_slot();
  void start_reads();

  Environment& environment_;
  int free_slot_count_;
  std::optional<Duration> wait_timeout_;
  // By client name. None is empty.
  std::map<std::string, std::deque<Future<std::monostate>>> queues_;
  std::string last_client_name_;
};

}  // namespace gridse::protocol
