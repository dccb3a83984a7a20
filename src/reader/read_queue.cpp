#include "reader/read_queue.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/read_error.h"

namespace gridse::protocol {

void ReadQueue::add_read(const Future<std::monostate>& start, const std::string& client_name) {
  auto& queue = queues_[client_name];
  // Those that have timed out are the oldest.
  queue.erase(queue.begin(), std::ranges::find_if_not(queue, &Future<std::monostate>::is_ready));
  queue.push_back(start);
  start_reads();
  if (wait_timeout_ && !start.is_ready()) {
    environment_.set_timer(*wait_timeout_, [start, timeout = *wait_timeout_] {
      if (!start.is_ready()) {
        start.set_error(std::make_exception_ptr(
            OverloadError(fmt::format("the request has waited {} ms for other reads of its kind", timeout.count()))));
      }
    });
  }
}

// Through a timer, so that reads that fail at once do not recurse.
void ReadQueue::release_slot() {
  environment_.set_timer(Duration(0), [this] {
    ++free_slot_count_;
    start_reads();
  });
}

void ReadQueue::start_reads() {
  while (!queues_.empty() && free_slot_count_ > 0) {
    auto queue = queues_.upper_bound(last_client_name_);
    if (queue == queues_.end()) {
      queue = queues_.begin();
    }
    last_client_name_ = queue->first;
    const Future<std::monostate> start = queue->second.front();
    queue->second.pop_front();
    if (queue->second.empty()) {
      queues_.erase(queue);
    }
    if (!start.is_ready()) {
      --free_slot_count_;
      start.set_result(std::monostate());
    }
  }
}

}  // namespace gridse::protocol
