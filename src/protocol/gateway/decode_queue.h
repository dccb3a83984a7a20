#pragma once

// Orders the decoding of frames. Only a few are in the thread pool at a time, so the tasks that cut slices and encode
// estimates never wait behind a backlog, and an overloaded gateway completes some feeders instead of starting all.

#include <map>

#include "protocol/cluster.h"
#include "protocol/scheduling.h"

namespace gridse::protocol {

class DecodeQueue {
 public:
  // The snapshot, and the lowest admission rank among the stream's feeders. The lowest runs first.
  using Priority = std::pair<SnapshotId, int>;

  explicit DecodeQueue(Environment& environment) : environment_(environment) {}

  // Calls `start`, possibly at once. It calls run_task, unless the frame has expired meanwhile.
  void add_frame(Priority priority, Callback start) {
    start_callbacks_.emplace(priority, std::move(start));
    start_frames();
  }

  template <typename Task, typename Completion>
  void run_task(Task task, Completion completion) {
    ++running_count_;
    protocol::run_task(environment_, std::move(task), [this, completion = std::move(completion)](const auto& result) {
      completion(result);
      --running_count_;
      start_frames();
    });
  }

 private:
  static constexpr int kRunningTaskLimit = 4;

  void start_frames() {
    while (!start_callbacks_.empty() && running_count_ < kRunningTaskLimit) {
      start_callbacks_.extract(start_callbacks_.begin()).mapped()();
    }
  }

  Environment& environment_;
  std::multimap<Priority, Callback> start_callbacks_;
  int running_count_ = 0;
};

}  // namespace gridse::protocol
