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

void ThreadPool::visit_indices(std::size_t count, const IndexVisitor& visit) {
  Loop loop{visit, count};
  std::unique_lock lock(mutex_);
  open_loops_.push_back(&loop);
  while (loop.next_index < loop.end_index) {
    visit_next_index(loop, lock);
  }
  if (loop.running_count > 0) {
    --busy_count_;
    wake_next_thread(lock);
    lock.lock();
    loop.completion.wait(lock, [&loop] { return loop.running_count == 0; });
    ++busy_count_;
  }
  if (loop.exception) {
    std::rethrow_exception(loop.exception);
  }
}

void ThreadPool::visit_next_index(Loop& loop, std::unique_lock<std::mutex>& lock) {
  const std::size_t index = loop.next_index++;
  ++loop.running_count;
  if (loop.next_index == loop.end_index) {
    std::erase(open_loops_, &loop);
  }
  while (wake_next_thread(lock)) {
    lock.lock();
  }
  std::exception_ptr exception;
  try {
    loop.visit(index);
  } catch (...) {
    exception = std::current_exception();
  }
  lock.lock();
  if (exception && index < loop.end_index) {
    loop.exception = std::move(exception);
    loop.end_index = index;
    std::erase(open_loops_, &loop);
  }
  if (--loop.running_count == 0) {
    loop.completion.notify_one();
  }
}

std::size_t ThreadPool::count_needed_helpers() const {
  std::size_t index_count = 0;
  for (const Loop* loop : open_loops_) {
    index_count += loop->end_index - loop->next_index;
  }
  return std::min(index_count, core_count_ - std::min(busy_count_, core_count_));
}

void ThreadPool::run_tasks(Sleeper& sleeper) {
  get_current() = this;
  std::unique_lock lock(mutex_);
  while (!is_stopped_) {
    if (!tasks_.empty()) {
      ++busy_count_;
      std::function<void()> task = std::move(tasks_.front());
      tasks_.pop_front();
      wake_next_thread(lock);
      std::exchange(task, nullptr)();
      lock.lock();
      --busy_count_;
    } else if (count_needed_helpers() > 0) {
      ++busy_count_;
      visit_next_index(*open_loops_.front(), lock);
      --busy_count_;
    } else {
      lock.unlock();
      set_thread_affinity(sleeper.cpu_ids);
      wait_for_task(sleeper);
      set_thread_affinity(cpu_ids_);
      lock.lock();
    }
  }
}

void ThreadPool::wait_for_task(Sleeper& sleeper) {
  std::unique_lock lock(mutex_);
  if (tasks_.empty() && count_needed_helpers() == 0) {
    idle_threads_.push_back(&sleeper);
    sleeper.wakeup.wait(lock, [&] { return std::exchange(sleeper.is_woken, false) || is_stopped_; });
    --waking_count_;
  }
}

bool ThreadPool::wake_next_thread(std::unique_lock<std::mutex>& lock) {
  Sleeper* sleeper = nullptr;
  if (!idle_threads_.empty() &&
      waking_count_ < std::max(std::min(tasks_.size(), core_count_), count_needed_helpers())) {
    sleeper = idle_threads_.back();
    idle_threads_.pop_back();
    sleeper->is_woken = true;
    ++waking_count_;
  }
  lock.unlock();
  if (sleeper != nullptr) {
    sleeper->wakeup.notify_one();
  }
  return sleeper != nullptr;
}

}  // namespace gridse::node
