#pragma once

// Runs tasks on a limited number of the compute threads, so that the others stay free for frames.

#include <future>
#include <map>

#include "protocol/environment.h"
#include "protocol/reader/future.h"
#include "protocol/reader/read_error.h"

namespace gridse::protocol {

// In descending order. Decoding and the cluster's own work must not wait for the encoding of responses.
enum class ReadTaskPriority : std::uint8_t { kCluster, kStandardResponse, kCustomResponse };

class TaskQueue {
 public:
  static constexpr std::size_t kQueuedTaskLimit = 4096;

  // A running task cannot be preempted, so kCustomResponse tasks leave `reserved_thread_count` of the threads to
  // others.
  TaskQueue(Environment& environment, int thread_limit, int reserved_thread_count = 0)
      : environment_(environment),
        idle_thread_count_(thread_limit),
        custom_slot_count_(thread_limit - reserved_thread_count) {}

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
    if (queue_.empty() || idle_thread_count_ == 0) {
      return;
    }
    const int used_slot_count = queue_.begin()->first == ReadTaskPriority::kCustomResponse ? 1 : 0;
    if (used_slot_count > custom_slot_count_) {
      return;
    }
    --idle_thread_count_;
    custom_slot_count_ -= used_slot_count;
    QueuedTask next = std::move(queue_.extract(queue_.begin()).mapped());
    environment_.run_compute_task(std::move(next.task), [this, used_slot_count, completion = next.completion] {
      ++idle_thread_count_;
      custom_slot_count_ += used_slot_count;
      start_next_task();
      completion.set_result(std::monostate());
    });
  }

  Environment& environment_;
  int idle_thread_count_;
  // The further kCustomResponse tasks that may run.
  int custom_slot_count_;
  std::multimap<ReadTaskPriority, QueuedTask> queue_;
};

}  // namespace gridse::protocol
