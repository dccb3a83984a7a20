#include "node/thread_pool.h"

#include <algorithm>
#include <utility>

#include "node/cpu_affinity.h"

namespace gridse::node {

ThreadPool::ThreadPool(std::size_t thread_count, std::size_t core_count, std::vector<int> cpu_ids)
    : core_count_(core_count), cpu_ids_(std::move(cpu_ids)), sleepers_(thread_count) {
  for (Sleeper& sleeper : sleepers_) {
    if (!cpu_ids_.empty()) {
      sleeper.cpu_ids = {cpu_ids_[threads_.size() % cpu_ids_.size()]};
    }
    threads_.emplace_back([this, &sleeper] { run_tasks(sleeper); });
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
  std::ranges::for_each(sleepers_, &std::condition_variable::notify_one, &Sleeper::wakeup);
  threads_.clear();
}

void ThreadPool::run_tasks(Sleeper& sleeper) {
  std::unique_lock lock(mutex_);
  while (!is_stopped_) {
    if (tasks_.empty()) {
      lock.unlock();
      set_thread_affinity(sleeper.cpu_ids);
      wait_for_task(sleeper);
      set_thread_affinity(cpu_ids_);
      lock.lock();
      continue;
    }
    std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    wake_next_thread(lock);
    std::exchange(task, nullptr)();
    lock.lock();
  }
}

void ThreadPool::wait_for_task(Sleeper& sleeper) {
  std::unique_lock lock(mutex_);
  if (tasks_.empty()) {
    idle_threads_.push_back(&sleeper);
    sleeper.wakeup.wait(lock, [&] { return std::exchange(sleeper.is_woken, false) || is_stopped_; });
    --waking_count_;
  }
}

void ThreadPool::wake_next_thread(std::unique_lock<std::mutex>& lock) {
  Sleeper* sleeper = nullptr;
  if (!idle_threads_.empty() && waking_count_ < std::min(tasks_.size(), core_count_)) {
    sleeper = idle_threads_.back();
    idle_threads_.pop_back();
    sleeper->is_woken = true;
    ++waking_count_;
  }
  lock.unlock();
  if (sleeper != nullptr) {
    sleeper->wakeup.notify_one();
  }
}

}  // namespace gridse::node
