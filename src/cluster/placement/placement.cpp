#include "cluster/placement/placement.h"

#include <algorithm>
#include <functional>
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

// Returns the active stores, site by site. Each site starts at its own bucket of `key`, so that its stores get equal
// shares however the sites' sizes differ. The first site is drawn in proportion to its size.
NodeList order_stores(std::span<const NodeDescription> stores, std::int64_t key) {
  std::map<std::string_view, NodeList> sites;
  for (const NodeDescription& store : stores) {
    sites[store.site].push_back(&store);
  }
  NodeList ordered;
  for (const auto& [site, members] : sites) {
    const auto first = members.begin() + static_cast<std::ptrdiff_t>(select_bucket(key, members.size()));
    std::ranges::rotate_copy(members, first, std::back_inserter(ordered));
  }
  if (sites.size() > 1) {
    const std::string& first_site = stores[select_bucket(~key, stores.size())].site;
    std::ranges::rotate(ordered, std::ranges::find(ordered, first_site, &NodeDescription::site));
  }
  std::erase_if(ordered, std::not_fn(&NodeDescription::is_active));
  return ordered;
}

}  // namespace

std::uint64_t hash_key(std::int64_t key) {
  constexpr std::uint64_t kFibonacciMultiplier = 0x9e3779b97f4a7c15;
  return (static_cast<std::uint64_t>(key) * kFibonacciMultiplier) >> 32U;
}

NodeList select_store_nodes(const StorePool& pool, std::int64_t key, const std::set<std::string>& avoided_stores) {
  NodeList candidates = order_stores(pool.nodes, key);
  NodeList usual = select_separate_nodes(candidates, pool.copy_count);
  const auto is_preferred = [&](const NodeDescription* store) { return !avoided_stores.contains(store->name); };
  if (std::ranges::all_of(usual, is_preferred)) {
    return usual;
  }
  std::ranges::stable_partition(candidates, is_preferred);
  NodeList others = select_separate_nodes(std::move(candidates), pool.copy_count);
  return std::ranges::count_if(others, is_preferred) > std::ranges::count_if(usual, is_preferred) ? others : usual;
}

std::vector<std::string> select_stores(const StorePool& pool, std::int64_t key,
                                       const std::set<std::string>& avoided_stores) {
  return list_node_names(select_store_nodes(pool, key, avoided_stores));
}

NodeList select_clock_stores(const StorePool& pool) {
  const NodeList candidates = order_stores(pool.nodes, 0);
  NodeList stores = select_separate_nodes(candidates, kMaxQuorums.copy_count);
  const bool is_separate = count_domains(stores, &NodeDescription::machine) == kMaxQuorums.copy_count &&
                           (count_domains(stores, &NodeDescription::site) == 1 ||
                            count_largest_domain(stores, &NodeDescription::site) < kMaxQuorums.write_quorum);
  return is_separate ? stores : select_separate_nodes(candidates, pool.copy_count);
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

bool has_separate_twins(const Placement& placement, std::span<const NodeDescription> workers, std::size_t twin_count) {
  NodeList listed_workers;
  for (const std::string& name : placement.workers()) {
    const auto worker = std::ranges::find(workers, name, &NodeDescription::name);
    listed_workers.push_back(worker == workers.end() ? nullptr : &*worker);
  }
  const NodeList best = select_separate_nodes(list_active_nodes(workers), twin_count);
  return std::ranges::all_of(placement.feeders(), [&](const FeederPlacement& feeder) {
    NodeList twins;
    for (const Index worker : feeder.workers()) {
      twins.push_back(listed_workers.at(worker));
    }
    std::erase(twins, nullptr);
    return are_twins_separate(twins, best, twin_count);
  });
}

}  // namespace gridse::protocol
