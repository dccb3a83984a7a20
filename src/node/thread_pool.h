#pragma once

// Starts tasks in submission order. It differs from boost::asio::thread_pool in two ways (journal/latency.md):
// - The thread that became idle last runs the next task, because its caches and its allocator arena are warm.
// - Only one wakeup per core is in flight, so on a single core one thread runs all tasks of a burst.
// While no task is queued and a core is idle, its threads help those that are in fork_and_join.

#include <condition_variable>
#include <deque>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "common/fork_join.h"

namespace gridse::node {

class ThreadPool final : private ForkJoinPool {
 public:
  // With `cpu_ids`, each thread sleeps on one of them, so that it wakes there, and runs on any.
  explicit ThreadPool(std::size_t thread_count, std::size_t core_count = 1, std::vector<int> cpu_ids = {});
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;
  ~ThreadPool() override { stop_threads(); }

  // Thread-safe. `task` must not throw.
  void submit_task(std::function<void()> task);
  // Waits for the running tasks. No other task starts afterwards.
  void stop_threads();

 private:
  struct Sleeper {
    std::condition_variable wakeup;
    bool is_woken = false;
    std::vector<int> cpu_ids;
  };

  // One call of fork_and_join.
  struct Loop {
    const IndexVisitor& visit;
    // The lowest index that has thrown `exception`, or else the number of indices.
    std::size_t end_index = 0;
    std::size_t next_index = 0;
    std::size_t running_count = 0;
    std::exception_ptr exception;
    std::condition_variable completion;
  };

  void visit_indices(std::size_t count, const IndexVisitor& visit) override;
  void visit_next_index(Loop& loop, std::unique_lock<std::mutex>& lock);
  // The number of further threads that could visit an index now. Requires `mutex_`.
  [[nodiscard]] std::size_t count_needed_helpers() const;
  void run_tasks(Sleeper& sleeper);
  void wait_for_task(Sleeper& sleeper);
  // Releases `lock` first, so that the woken thread does not block on it. Returns whether it has woken one.
  bool wake_next_thread(std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  std::deque<std::function<void()>> tasks_;
  // Those with an index that has not started, oldest first.
  std::vector<Loop*> open_loops_;
  // The threads that are in a task or a visit, and do not wait for their helpers.
  std::size_t busy_count_ = 0;
  std::size_t core_count_;
  std::vector<int> cpu_ids_;
  std::vector<Sleeper> sleepers_;
  std::vector<Sleeper*> idle_threads_;
  std::size_t waking_count_ = 0;
  bool is_stopped_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace gridse::node
