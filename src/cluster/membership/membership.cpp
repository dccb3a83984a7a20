#include "cluster/membership/membership.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "cluster/placement/separation.h"
#include "cluster/stable_hash.h"

namespace gridse::protocol {

std::vector<NodeDescription> apply_membership(std::vector<NodeDescription> nodes, const MembershipRecord& record) {
  for (const MembershipRecord::Member& member : record.members()) {
    const auto state = static_cast<NodeState>(member.state());
    if (const auto node = std::ranges::find(nodes, member.name(), &NodeDescription::name); node != nodes.end()) {
      node->state = state;
    } else if (!member.host().empty()) {
      const auto neighbor = std::ranges::find(nodes, member.machine(), &NodeDescription::machine);
      const bool has_sites = !nodes.empty() && !nodes.front().site.empty();
      const std::string site = neighbor != nodes.end() ? neighbor->site : member.site();
      nodes.push_back({.name = member.name(),
                       .role = member.is_store() ? NodeRole::kStore : NodeRole::kWorker,
                       .machine = member.machine(),
                       .state = state,
                       .site = has_sites ? site : ""});
    }
  }
  std::erase_if(nodes, [](const NodeDescription& node) { return node.state == NodeState::kRemoved; });
  return nodes;
}

bool Membership::update_record(const ClusterDescription& configured_cluster, const MembershipRecord& record) {
  if (record_ && record.version() <= record_->version()) {
    return false;
  }
  record_ = record;
  nodes_ = apply_membership(configured_cluster.nodes, record);
  stores_ = {ClusterDescription{nodes_}.get_nodes(NodeRole::kStore), configured_cluster.get_quorums().copy_count};
  const NodeList active_stores = list_active_nodes(stores_.nodes);
  active_stores_.clear();
  for (const NodeDescription* store : active_stores) {
    active_stores_[store->name] = *store;
  }
  site_copy_limit_ = count_domains(active_stores, &NodeDescription::site) <= 1
                         ? kMaxQuorums.copy_count
                         : std::max(configured_cluster.tolerated_failures,
                                    count_largest_domain(select_separate_nodes(active_stores, stores_.copy_count),
                                                         &NodeDescription::site));
  for (const Callback& observer : observers_) {
    observer();
  }
  return true;
}

bool Membership::is_active_store(const std::string& name) const { return !record_ || active_stores_.contains(name); }

std::string_view Membership::find_site(const std::string& name) const {
  if (const auto store = active_stores_.find(name); store != active_stores_.end()) {
    return store->second.site;
  }
  const auto node = std::ranges::find(nodes_, name, &NodeDescription::name);
  return node == nodes_.end() ? std::string_view() : node->site;
}

bool Membership::has_named_copies(const StoreNames& names) const {
  if (!record_) {
    return true;
  }
  NodeList copies;
  for (const std::string& name : names) {
    const auto store = active_stores_.find(name);
    if (store == active_stores_.end() ||
        std::ranges::count(copies, store->second.machine, &NodeDescription::machine) > 0 ||
        std::cmp_equal(std::ranges::count(copies, store->second.site, &NodeDescription::site), site_copy_limit_)) {
      return false;
    }
    copies.push_back(&store->second);
  }
  return copies.size() >= std::min(stores_.copy_count, active_stores_.size());
}

// Rendezvous hashing, so a drained store's blobs spread evenly, and a later change moves few of them again.
std::vector<std::string> Membership::locate_copies(const BlobReference& reference) const {
  const StoreNames& named_stores = reference.stores();
  if (has_named_copies(named_stores)) {
    return {named_stores.begin(), named_stores.end()};
  }
  // Blobs that move together keep comparable summaries, so a restart does not list them.
  const bool are_all_active = std::ranges::all_of(named_stores, std::bind_front(&Membership::is_active_store, this));
  const std::uint64_t seed =
      hash_bytes(are_all_active ? fmt::to_string(fmt::join(named_stores, ",")) : reference.digest(), 0);
  NodeList candidates = list_active_nodes(stores_.nodes);
  std::ranges::sort(candidates, {}, [&](const NodeDescription* store) {
    return std::tuple(std::ranges::find(named_stores, store->name) - named_stores.begin(),
                      hash_bytes(store->name, seed), std::string_view(store->name));
  });
  return list_node_names(
      select_separate_nodes(std::move(candidates), std::max<std::size_t>(named_stores.size(), stores_.copy_count)));
}

// With sites, a substitute is as separate as the store that it replaces. Without them, only the stores' order says
// which ones fail together, and select_stores follows it from its first result on. Stores are added at the end of that
// order, so a selection that was usual before an addition is recognized without the stores after its last one.
std::vector<std::string> Membership::list_replaced_stores(const StoreNames& names) const {
  if (has_sites() || names.empty() || std::ssize(active_stores_) <= names.size()) {
    return {};
  }
  const auto is_named = [&names](const std::string& name) { return std::ranges::count(names, name) > 0; };
  const auto select_unnamed_stores = [&](NodeList stores) {
    std::ranges::rotate(stores, std::ranges::find(stores, names[0], &NodeDescription::name));
    std::vector<std::string> usual = list_node_names(select_separate_nodes(std::move(stores), names.size()));
    std::erase_if(usual, is_named);
    return usual;
  };
  const NodeList stores = list_active_nodes(stores_.nodes);
  const auto last_named = std::ranges::find_if(stores.rbegin(), stores.rend(), is_named, &NodeDescription::name);
  if (select_unnamed_stores({stores.begin(), last_named.base()}).empty()) {
    return {};
  }
  return select_unnamed_stores(stores);
}

std::vector<std::string> Membership::list_holders(const BlobReference& reference) const {
  std::vector<std::string> holders = locate_copies(reference);
  if (has_named_copies(reference.stores())) {
    std::ranges::move(list_replaced_stores(reference.stores()), std::back_inserter(holders));
  }
  return holders;
}

bool Membership::has_write_quorum(const std::vector<std::string>& copies,
                                  const std::set<std::string>& acknowledged_stores) const {
  static const NodeDescription unknown_store;
  NodeList copy_nodes;
  NodeList acknowledged_nodes;
  for (const std::string& name : copies) {
    const auto store = active_stores_.find(name);
    copy_nodes.push_back(store == active_stores_.end() ? &unknown_store : &store->second);
    if (acknowledged_stores.contains(name)) {
      acknowledged_nodes.push_back(copy_nodes.back());
    }
  }
  return protocol::has_write_quorum(copy_nodes, acknowledged_nodes);
}

std::vector<std::string> Membership::list_fallback_stores(const BlobReference& reference, bool is_exhaustive) const {
  std::vector<std::string> names;
  if (!is_exhaustive && has_named_copies(reference.stores())) {
    return list_replaced_stores(reference.stores());
  }
  const std::vector<std::string> copies = locate_copies(reference);
  for (const NodeDescription& store : stores_.nodes) {
    if (std::ranges::find(copies, store.name) == copies.end()) {
      names.insert(store.is_draining() ? names.begin() : names.end(), store.name);
    }
  }
  return names;
}

}  // namespace gridse::protocol
