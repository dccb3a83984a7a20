#pragma once

// Runs tasks on a limited number of the compute threads, so that the others stay free for frames.

#include <future>
#include <map>

#include "cluster/environment.h"
#include "cluster/future.h"
#include "cluster/read_error.h"
#include "reader/background_window.h"

namespace gridse::protocol {

// In descending order. kCluster is for decoding, alarms and the standard responses of the newest estimate, so that none
// of them starves another. kCustomResponse has no deadline, and runs in the background.
enum class ReadTaskPriority : std::uint8_t { kCluster, kSmallResponse, kCustomResponse };

enum class TaskThreads : std::uint8_t { kByPriority, kBackground };

class TaskQueue {
 public:
  static constexpr std::size_t kQueuedTaskLimit = 4096;

  // A running task cannot be preempted, so the tasks of each priority below kCluster leave
  // `reserved_thread_count` of the threads to the other priorities. `window`, unless null, admits the background tasks.
  TaskQueue(Environment& environment, int thread_limit, int reserved_thread_count = 0,
            TaskThreads threads = TaskThreads::kByPriority, BackgroundWindow* window = nullptr)
      : environment_(environment),
        threads_(threads),
        window_(window),
        idle_thread_count_(thread_limit),
        response_task_limit_(thread_limit - reserved_thread_count) {
    if (window != nullptr) window->add_delivery_listener([this] { start_waiting_tasks(); });
  }

  // `task` must own all that it reads. Fails with UnavailableError if the queue is full.
  template <typename Task, typename Result = std::invoke_result_t<Task>>
  Future<Result> run_task(Task task, ReadTaskPriority priority = ReadTaskPriority::kCluster) {
    const auto packaged = std::make_shared<std::packaged_task<Result()>>(std::move(task));
    const Future<std::monostate> completion;
    if (queue_.size() < kQueuedTaskLimit) {
      queue_.emplace(priority,
                     QueuedTask{[packaged] { (*packaged)(); }, completion, environment_.get_monotonic_time()});
      start_next_task();
    } else {
      completion.set_error(std::make_exception_ptr(UnavailableError("the gateway's queue of read tasks is full")));
    }
    return completion.then([packaged](std::monostate) { return packaged->get_future().get(); });
  }

  // Of the next task to start, unless that is a small or a custom response.
  [[nodiscard]] Duration get_urgent_wait() const {
    const bool is_waiting = !queue_.empty() && queue_.begin()->first == ReadTaskPriority::kCluster;
    return is_waiting ? environment_.get_monotonic_time() - queue_.begin()->second.submission_time : Duration(0);
  }

 private:
  struct QueuedTask {
    Callback task;
    Future<std::monostate> completion;
    Duration submission_time;
  };

  void start_next_task() {
    auto entry = queue_.begin();
    while (entry != queue_.end() && entry->first > ReadTaskPriority::kCluster &&
           running_counts_[entry->first] == response_task_limit_) {
      entry = queue_.upper_bound(entry->first);
    }
    if (entry == queue_.end() || idle_thread_count_ == 0) {
      return;
    }
    const ReadTaskPriority priority = entry->first;
    const bool is_response = priority == ReadTaskPriority::kCustomResponse;
    const bool is_background = threads_ == TaskThreads::kBackground || is_response;
    if (is_background && window_ != nullptr) {
      if (const Duration wait = window_->compute_wait(is_response); wait > Duration(0)) {
        schedule_start(wait);
        return;
      }
      window_->watch_task(entry->second.completion);
    }
    --idle_thread_count_;
    ++running_counts_[priority];
    QueuedTask next = std::move(queue_.extract(entry).mapped());
    const auto run = is_background ? &Environment::run_background_task : &Environment::run_compute_task;
    (environment_.*run)(std::move(next.task), [this, priority, completion = next.completion] {
      ++idle_thread_count_;
      --running_counts_[priority];
      start_next_task();
      completion.set_result(std::monostate());
    });
  }

  void start_waiting_tasks() {
    for (int remaining_count = idle_thread_count_; remaining_count > 0; --remaining_count) {
      start_next_task();
    }
  }

  void schedule_start(Duration delay) {
    if (!std::exchange(is_start_scheduled_, true)) {
      environment_.set_timer(delay, [this] {
        is_start_scheduled_ = false;
        start_waiting_tasks();
      });
    }
  }

  Environment& environment_;
  TaskThreads threads_;
  BackgroundWindow* window_;
  bool is_start_scheduled_ = false;
  int idle_thread_count_;
  int response_task_limit_;
  std::map<ReadTaskPriority, int> running_counts_;
  std::multimap<ReadTaskPriority, QueuedTask> queue_;
};

}  // namespace gridse::protocol
