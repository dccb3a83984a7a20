#pragma once

// Starts tasks in submission order. It differs from boost::asio::thread_pool in three ways (journal/latency.md):
// - The thread that became idle last runs the next task, because its caches and its allocator arena are warm.
// - Only one wakeup per core is in flight, so on a single core one thread runs all tasks of a burst.
// - Each thread sleeps on a CPU of its own. Otherwise a VM's scheduler may wake all of them on the same few CPUs.

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

namespace gridse::node {

class ThreadPool {
 public:
  // The threads sleep on `core_count` CPUs, from `first_cpu_index` on.
  explicit ThreadPool(std::size_t thread_count, std::size_t core_count = 1, std::size_t first_cpu_index = 0);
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
    std::optional<std::size_t> cpu_index;
  };

  void run_tasks(Sleeper& sleeper);
  void wait_for_task(Sleeper& sleeper);
  // Releases `lock` first, so that the woken thread does not block on it.
  void wake_next_thread(std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  std::deque<std::function<void()>> tasks_;
  std::size_t core_count_;
  std::vector<Sleeper> sleepers_;
  std::vector<Sleeper*> idle_threads_;
  std::size_t waking_count_ = 0;
  bool is_stopped_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace gridse::node
