#include "node/thread_pool.h"

#include <algorithm>
#include <utility>

namespace gridse::node {

ThreadPool::ThreadPool(std::size_t thread_count) : wakeups_(thread_count) {
  for (std::condition_variable& wakeup : wakeups_) {
    threads_.emplace_back([this, &wakeup] { run_tasks(wakeup); });
  }
}

void ThreadPool::submit_task(std::function<void()> task) {
  std::unique_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  wake_next_thread(lock);
}

void ThreadPool::stop_threads() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopped_ = true;
  }
  std::ranges::for_each(wakeups_, &std::condition_variable::notify_one);
  threads_.clear();
}

void ThreadPool::run_tasks(std::condition_variable& wakeup) {
  std::unique_lock lock(mutex_);
  while (!is_stopped_) {
    if (tasks_.empty()) {
      idle_threads_.push_back(&wakeup);
      wakeup.wait(lock, [&] { return waking_thread_ == &wakeup || is_stopped_; });
      waking_thread_ = nullptr;
      continue;
    }
    std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    wake_next_thread(lock);
    std::exchange(task, nullptr)();
    lock.lock();
  }
}

void ThreadPool::wake_next_thread(std::unique_lock<std::mutex>& lock) {
  std::condition_variable* wakeup = nullptr;
  if (!tasks_.empty() && !idle_threads_.empty() && waking_thread_ == nullptr) {
    wakeup = waking_thread_ = idle_threads_.back();
    idle_threads_.pop_back();
  }
  lock.unlock();
  if (wakeup != nullptr) {
    wakeup->notify_one();
  }
}

}  // namespace gridse::node
