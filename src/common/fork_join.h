#pragma once

// A parallel loop inside one task of a thread pool. Unlike visit_in_parallel it starts no thread, and uses other
// threads only while cores are idle, so it shortens a task without delaying others.

#include <cstddef>
#include <functional>

namespace gridse {

using IndexVisitor = std::function<void(std::size_t index)>;

class ForkJoinPool {
 public:
  // The pool that the calling thread belongs to, or nullptr.
  static ForkJoinPool*& get_current() {
    thread_local ForkJoinPool* pool = nullptr;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)
    return pool;
  }

  virtual ~ForkJoinPool() = default;

  // Has the contract of fork_and_join.
  virtual void visit_indices(std::size_t count, const IndexVisitor& visit) = 0;
};

// Calls visit(index) for each index below `count`. The calls start in ascending order, and outside a pool all run on
// the calling thread. After an exception no further call starts, and once the running ones have ended, the exception
// of the lowest index is rethrown. So the outcome does not depend on the number of threads.
inline void fork_and_join(std::size_t count, const IndexVisitor& visit) {
  if (ForkJoinPool* const pool = ForkJoinPool::get_current(); pool != nullptr && count > 1) {
    pool->visit_indices(count, visit);
    return;
  }
  for (std::size_t index = 0; index < count; ++index) {
    visit(index);
  }
}

}  // namespace gridse
