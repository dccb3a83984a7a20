#pragma once

// Spreads a burst of small jobs over several iterations of the event loop, in FIFO order. A request that needs a few
// iterations then waits for a few jobs in each, instead of for the whole burst (journal/many-readers.md).

#include <deque>
#include <variant>

#include "cluster/future.h"
#include "cluster/scheduling.h"

namespace gridse::api {

class BurstLimiter {
 public:
  BurstLimiter(protocol::Environment& environment, int jobs_per_iteration)
      : jobs_per_iteration_(jobs_per_iteration), trigger_(environment, [this] {
          started_count_ = 0;
          start_jobs();
        }) {}

  // Ready when the caller's job may run, which is at once unless there is a burst.
  protocol::Future<std::monostate> wait_for_slot() {
    protocol::Future<std::monostate> slot = queue_.emplace_back();
    start_jobs();
    return slot;
  }

 private:
  void start_jobs() {
    while (!queue_.empty() && started_count_ < jobs_per_iteration_) {
      const protocol::Future<std::monostate> slot = std::move(queue_.front());
      queue_.pop_front();
      ++started_count_;
      slot.set_result(std::monostate());
    }
    if (started_count_ > 0) {
      trigger_.schedule_run();
    }
  }

  int jobs_per_iteration_;
  int started_count_ = 0;
  std::deque<protocol::Future<std::monostate>> queue_;
  protocol::Trigger trigger_;
};

}  // namespace gridse::api
