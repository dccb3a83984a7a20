#pragma once

// Runs tasks on a limited number of the compute threads, so that the others stay free for frames. The cluster's own
// tasks get one more thread while readers' tasks occupy all of those, so they never wait for a reader.

#include <future>
#include <map>
#include <set>

#include "protocol/environment.h"
#include "protocol/reader/future.h"
#include "protocol/reader/read_error.h"

namespace gridse::protocol {

// In descending order. The first two are the cluster's own work, whose amount no further reader can increase.
enum class ReadTaskPriority : std::uint8_t {
  kCluster,
  // The one encoding of an area by which the coordinators judge a gateway's load.
  kDelivery,
  // Of inputs, and of the results of other gateways' areas.
  kOnDemandDecoding,
  kStandardResponse,
  kCustomResponse,
};

class TaskQueue {
 public:
  static constexpr std::size_t kQueuedTaskLimit = 4096;

  TaskQueue(Environment& environment, int thread_limit) : environment_(environment), thread_limit_(thread_limit) {}

  // `task` must own all that it reads. Fails with UnavailableError if the queue is full.
  template <typename Task, typename Result = std::invoke_result_t<Task>>
  Future<Result> run_task(Task task, ReadTaskPriority priority = ReadTaskPriority::kCluster) {
    const auto packaged = std::make_shared<std::packaged_task<Result()>>(std::move(task));
    const Future<std::monostate> completion;
    if (queue_.size() < kQueuedTaskLimit) {
      queue_.emplace(priority, QueuedTask{[packaged] { (*packaged)(); }, completion, finished_delivery_count_});
      start_tasks();
    } else {
      completion.set_error(std::make_exception_ptr(UnavailableError("the gateway's queue of read tasks is full")));
    }
    return completion.then([packaged](std::monostate) { return packaged->get_future().get(); });
  }

 private:
  struct QueuedTask {
    Callback task;
    Future<std::monostate> completion;
    // At its submission.
    std::uint64_t finished_delivery_count;
  };

  // A reader's task would share the cores with a running delivery. It yields to only one, so that it cannot starve.
  [[nodiscard]] bool can_start(ReadTaskPriority priority, const QueuedTask& task) const {
    using enum ReadTaskPriority;
    const bool has_idle_thread = std::ssize(running_priorities_) < thread_limit_;
    if (priority <= kDelivery) {
      return has_idle_thread || *running_priorities_.begin() > kDelivery;
    }
    return has_idle_thread &&
           (!running_priorities_.contains(kDelivery) || task.finished_delivery_count < finished_delivery_count_);
  }

  void start_tasks() {
    while (!queue_.empty() && can_start(queue_.begin()->first, queue_.begin()->second)) {
      auto next = queue_.extract(queue_.begin());
      const auto finish_task = [this, running = running_priorities_.insert(next.key()),
                                completion = next.mapped().completion] {
        finished_delivery_count_ += *running == ReadTaskPriority::kDelivery ? 1 : 0;
        running_priorities_.erase(running);
        start_tasks();
        completion.set_result(std::monostate());
      };
      environment_.run_compute_task(std::move(next.mapped().task), finish_task);
    }
  }

  Environment& environment_;
  int thread_limit_;
  std::uint64_t finished_delivery_count_ = 0;
  std::multiset<ReadTaskPriority> running_priorities_;
  std::multimap<ReadTaskPriority, QueuedTask> queue_;
};

}  // namespace gridse::protocol
