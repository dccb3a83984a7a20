#pragma once

// Runs tasks on a limited number of the compute threads, so that the others stay free for frames.

#include <future>
#include <map>

#include "cluster/environment.h"
#include "cluster/future.h"
#include "cluster/read_error.h"

namespace gridse::protocol {

// In descending order. Decoding and the cluster's own work must not wait for the encoding of responses.
enum class ReadTaskPriority : std::uint8_t { kCluster, kStandardResponse, kSmallResponse, kCustomResponse };

class TaskQueue {
 public:
  static constexpr std::size_t kQueuedTaskLimit = 4096;

  // A running task cannot be preempted, so the tasks of each priority below kStandardResponse leave
  // `reserved_thread_count` of the threads to the other priorities.
  TaskQueue(Environment& environment, int thread_limit, int reserved_thread_count = 0)
      : environment_(environment),
        idle_thread_count_(thread_limit),
        response_task_limit_(thread_limit - reserved_thread_count) {}

  // `task` must own all that it reads. Fails with UnavailableError if the queue is full.
  template <typename Task, typename Result = std::invoke_result_t<Task>>
  Future<Result> run_task(Task task, ReadTaskPriority priority = ReadTaskPriority::kCluster) {
    const auto packaged = std::make_shared<std::packaged_task<Result()>>(std::move(task));
    const Future<std::monostate> completion;
    if (queue_.size() < kQueuedTaskLimit) {
      queue_.emplace(priority, QueuedTask{[packaged] { (*packaged)(); }, completion});
      start_next_task();
    } else {
      completion.set_error(std::make_exception_ptr(UnavailableError("the gateway's queue of read tasks is full")));
    }
    return completion.then([packaged](std::monostate) { return packaged->get_future().get(); });
  }

 private:
  struct QueuedTask {
    Callback task;
    Future<std::monostate> completion;
  };

  void start_next_task() {
    auto entry = queue_.begin();
    while (entry != queue_.end() && entry->first > ReadTaskPriority::kStandardResponse &&
           running_counts_[entry->first] == response_task_limit_) {
      entry = queue_.upper_bound(entry->first);
    }
    if (entry == queue_.end() || idle_thread_count_ == 0) {
      return;
    }
    const ReadTaskPriority priority = entry->first;
    --idle_thread_count_;
    ++running_counts_[priority];
    QueuedTask next = std::move(queue_.extract(entry).mapped());
    environment_.run_compute_task(std::move(next.task), [this, priority, completion = next.completion] {
      ++idle_thread_count_;
      --running_counts_[priority];
      start_next_task();
      completion.set_result(std::monostate());
    });
  }

  Environment& environment_;
  int idle_thread_count_;
  int response_task_limit_;
  std::map<ReadTaskPriority, int> running_counts_;
  std::multimap<ReadTaskPriority, QueuedTask> queue_;
};

}  // namespace gridse::protocol
