#pragma once

// The division of a machine's CPUs among its nodes.

#include <cstddef>
#include <span>
#include <vector>

#include "node/config.h"

namespace gridse::node {

// Both are empty if threads are not pinned.
struct CpuAssignment {
  std::vector<int> main_cpu_ids;
  // All nodes share these. Those with the same role start at different ones.
  std::vector<int> compute_cpu_ids;
};

// Returns the CPUs on which the calling thread may run.
std::vector<int> read_thread_affinity();
// Does nothing if `cpu_ids` is empty.
void set_thread_affinity(std::span<const int> cpu_ids);

// Divides the usable cores among the nodes that have the same role and host, since they are busy at the same time.
std::ptrdiff_t count_available_cores(const ClusterConfig& config, const NodeConfig& node);

// Pins nothing without ClusterConfig::should_pin_threads, or with fewer than two of `cpu_ids` per node of the host.
CpuAssignment assign_cpus(const ClusterConfig& config, const NodeConfig& node, std::span<const int> cpu_ids);

}  // namespace gridse::node
