#pragma once

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

namespace gridse {

// With one thread, std::async runs the task on the thread that waits for it.
constexpr std::launch get_launch_policy(unsigned thread_count) {
  return thread_count > 1 ? std::launch::async : std::launch::deferred;
}

// Calls visit(index) for each index below `count`, on up to `thread_count` threads including the caller's.
// Returns, or rethrows an exception from `visit`, once every thread has finished.
template <typename Visitor>
void visit_in_parallel(std::size_t count, unsigned thread_count, const Visitor& visit) {
  std::atomic<std::size_t> next_index = 0;
  const auto visit_remaining = [&] {
    for (std::size_t index = next_index++; index < count; index = next_index++) {
      visit(index);
    }
  };
  std::vector<std::future<void>> tasks;
  while (tasks.size() + 1 < std::min<std::size_t>(thread_count, count)) {
    tasks.push_back(std::async(std::launch::async, visit_remaining));
  }
  visit_remaining();
  for (std::future<void>& task : tasks) {
    task.get();
  }
}

}  // namespace gridse
