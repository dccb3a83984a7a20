#pragma once

#include <cstddef>

namespace gridse::node {

// Confines the calling thread to one of the main thread's CPUs, until it is destroyed. `cpu_index` wraps around.
class ScopedCpuAffinity {
 public:
  explicit ScopedCpuAffinity(std::size_t cpu_index);
  ~ScopedCpuAffinity();
  ScopedCpuAffinity(const ScopedCpuAffinity&) = delete;
  ScopedCpuAffinity& operator=(const ScopedCpuAffinity&) = delete;
};

// Returns the number of CPUs on which the main thread may run.
int count_usable_cpus();

}  // namespace gridse::node
