#pragma once

// Starts tasks in submission order. It differs from boost::asio::thread_pool in two ways (journal/latency.md):
// - The thread that became idle last runs the next task, because its caches and its allocator arena are warm.
// - Only one wakeup per core is in flight, so on a single core one thread runs all tasks of a burst.

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace gridse::node {

class ThreadPool {
 public:
  // With `cpu_ids`, each thread sleeps on one of them, so that it wakes there, and runs on any.
  explicit ThreadPool(std::size_t thread_count, std::size_t core_count = 1, std::vector<int> cpu_ids = {});
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;
  ~ThreadPool() { stop_threads(); }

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

  void run_tasks(Sleeper& sleeper);
  void wait_for_task(Sleeper& sleeper);
  // Releases `lock` first, so that the woken thread does not block on it.
  void wake_next_thread(std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  std::deque<std::function<void()>> tasks_;
  std::size_t core_count_;
  std::vector<int> cpu_ids_;
  std::vector<Sleeper> sleepers_;
  std::vector<Sleeper*> idle_threads_;
  std::size_t waking_count_ = 0;
  bool is_stopped_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace gridse::node
