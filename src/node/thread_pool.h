#pragma once

// Starts tasks in submission order. It differs from boost::asio::thread_pool in two ways (journal/latency.md):
// - The thread that became idle last runs the next task, because its caches and its allocator arena are warm.
// - One wakeup is in flight at a time, and each woken thread wakes the next. So a burst of tasks costs the submitting
//   thread one system call, and on a single core one thread runs all of them.

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace gridse::node {

class ThreadPool {
 public:
  explicit ThreadPool(std::size_t thread_count);
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;
  ~ThreadPool() { stop_threads(); }

  // Thread-safe. `task` must not throw.
  void submit_task(std::function<void()> task);
  // Waits for the running tasks. No other task starts afterwards.
  void stop_threads();

 private:
  void run_tasks(std::condition_variable& wakeup);
  // Releases `lock` first, so that the woken thread does not block on it.
  void wake_next_thread(std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  std::deque<std::function<void()>> tasks_;
  // One per thread, which it identifies in the next two members.
  std::vector<std::condition_variable> wakeups_;
  std::vector<std::condition_variable*> idle_threads_;
  std::condition_variable* waking_thread_ = nullptr;
  bool is_stopped_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace gridse::node
