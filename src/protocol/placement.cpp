#include "protocol/placement.h"

#include <algorithm>
#include <map>
#include <random>

namespace gridse::protocol {
namespace {

// Jump consistent hashing (Lamping and Veach, 2014): one more bucket takes an equal share of the keys from all others.
std::size_t select_bucket(std::int64_t key, std::size_t bucket_count) {
  std::minstd_rand engine(hash_key(key));
  std::uint64_t bucket = 0;
  for (std::uint64_t next = 0; next < bucket_count; next = (bucket + 1) * std::minstd_rand::modulus / engine()) {
    bucket = next;
  }
  return bucket;
}

}  // namespace

std::uint64_t hash_key(std::int64_t key) {
  constexpr std::uint64_t kFibonacciMultiplier = 0x9e3779b97f4a7c15;
  return (static_cast<std::uint64_t>(key) * kFibonacciMultiplier) >> 32U;
}

std::vector<std::string> select_nodes(std::span<const NodeDescription> nodes, std::int64_t key, std::size_t count) {
  const std::size_t start = select_bucket(key, nodes.size());
  std::vector<std::string> names;
  std::map<std::string_view, std::size_t> machine_counts;
  count = std::min<std::size_t>(count, std::ranges::count_if(nodes, &NodeDescription::is_active));
  for (std::size_t step = 0; names.size() < count; ++step) {
    // Each cycle through the nodes admits one more node per machine.
    const NodeDescription& node = nodes[(start + step) % nodes.size()];
    if (node.is_active() && machine_counts[node.machine] <= step / nodes.size() &&
        std::ranges::find(names, node.name) == names.end()) {
      ++machine_counts[node.machine];
      names.push_back(node.name);
    }
  }
  return names;
}

const FeederPlacement* find_feeder_placement(const Placement& placement, Id feeder_id) {
  const auto& feeders = placement.feeders();
  const auto feeder = std::partition_point(feeders.begin(), feeders.end(), [feeder_id](const FeederPlacement& entry) {
    return entry.feeder_id() < feeder_id;
  });
  return feeder != feeders.end() && feeder->feeder_id() == feeder_id ? &*feeder : nullptr;
}

std::vector<std::string> find_placed_workers(const Placement& placement, Id feeder_id) {
  std::vector<std::string> names;
  if (const FeederPlacement* feeder = find_feeder_placement(placement, feeder_id)) {
    for (const Index worker : feeder->workers()) {
      names.push_back(placement.workers(static_cast<int>(worker)));
    }
  }
  return names;
}

}  // namespace gridse::protocol
