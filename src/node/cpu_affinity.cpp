#include "node/cpu_affinity.h"

#include <sched.h>

#include <algorithm>

namespace gridse::node {
namespace {

std::ptrdiff_t count_host_nodes(const ClusterConfig& config, const NodeConfig& node, auto predicate) {
  return std::ranges::count_if(config.nodes,
                               [&](const NodeConfig& other) { return other.host == node.host && predicate(other); });
}

}  // namespace

std::vector<int> read_thread_affinity() {
  cpu_set_t cpus{};
  sched_getaffinity(0, sizeof(cpus), &cpus);
  std::vector<int> cpu_ids;
  for (int cpu_id = 0; cpu_id < CPU_SETSIZE; ++cpu_id) {
    if (CPU_ISSET(cpu_id, &cpus)) {
      cpu_ids.push_back(cpu_id);
    }
  }
  return cpu_ids;
}

void set_thread_affinity(std::span<const int> cpu_ids) {
  if (cpu_ids.empty()) {
    return;
  }
  cpu_set_t cpus{};
  for (const int cpu_id : cpu_ids) {
    CPU_SET(cpu_id, &cpus);
  }
  sched_setaffinity(0, sizeof(cpus), &cpus);
}

std::ptrdiff_t count_available_cores(const ClusterConfig& config, const NodeConfig& node) {
  return std::ssize(read_thread_affinity()) /
         count_host_nodes(config, node, [&](const NodeConfig& other) { return other.role == node.role; });
}

CpuAssignment assign_cpus(const ClusterConfig& config, const NodeConfig& node, std::span<const int> cpu_ids) {
  const std::ptrdiff_t node_count = count_host_nodes(config, node, [](const NodeConfig&) { return true; });
  if (!config.should_pin_threads || node.role == NodeRole::kConsensus || std::ssize(cpu_ids) < 2 * node_count) {
    return {};
  }
  // The consensus nodes leave the first CPUs to etcd and other unpinned threads.
  const std::ptrdiff_t node_index = count_host_nodes(config, node, [&](const NodeConfig& other) {
    return other.role == NodeRole::kConsensus || other.name < node.name;
  });
  const std::ptrdiff_t sibling_index = count_host_nodes(
      config, node, [&](const NodeConfig& other) { return other.role == node.role && other.name < node.name; });
  std::vector compute_cpu_ids(cpu_ids.begin() + node_count, cpu_ids.end());
  std::ranges::rotate(compute_cpu_ids, compute_cpu_ids.begin() + (sibling_index * count_available_cores(config, node) %
                                                                  std::ssize(compute_cpu_ids)));
  return {{cpu_ids[node_index]}, std::move(compute_cpu_ids)};
}

}  // namespace gridse::node
