#include "protocol/membership/membership.h"

#include <algorithm>
#include <set>

#include "protocol/stable_hash.h"

namespace gridse::protocol {

std::vector<NodeDescription> apply_membership(std::vector<NodeDescription> nodes, const MembershipRecord& record) {
  for (const MembershipRecord::Member& member : record.members()) {
    const auto state = static_cast<NodeState>(member.state());
    if (const auto node = std::ranges::find(nodes, member.name(), &NodeDescription::name); node != nodes.end()) {
      node->state = state;
    } else if (!member.host().empty()) {
      nodes.push_back(
          {member.name(), member.is_store() ? NodeRole::kStore : NodeRole::kWorker, member.machine(), state});
    }
  }
  std::erase_if(nodes, [](const NodeDescription& node) { return node.state == NodeState::kRemoved; });
  return nodes;
}

bool Membership::update_record(const std::vector<NodeDescription>& configured_nodes, const MembershipRecord& record) {
  if (record_ && record.version() <= record_->version()) {
    return false;
  }
  record_ = record;
  nodes_ = apply_membership(configured_nodes, record);
  stores_ = ClusterDescription{nodes_}.get_nodes(NodeRole::kStore);
  active_machines_.clear();
  for (const NodeDescription& store : stores_) {
    if (store.is_active()) {
      active_machines_[store.name] = store.machine;
    }
  }
  for (const Callback& observer : observers_) {
    observer();
  }
  return true;
}

bool Membership::is_active_store(const std::string& name) const { return !record_ || active_machines_.contains(name); }

bool Membership::has_named_copies(const StoreNames& names) const {
  if (!record_) {
    return true;
  }
  return std::ranges::all_of(names, [&](const std::string& name) {
    const auto is_on_same_machine = [&](const std::string& other) {
      return active_machines_.contains(other) && active_machines_.at(other) == active_machines_.at(name);
    };
    return active_machines_.contains(name) && std::ranges::count_if(names, is_on_same_machine) == 1;
  });
}

// Rendezvous hashing, so a drained store's blobs spread evenly, and a later change moves few of them again.
std::vector<std::string> Membership::locate_copies(const BlobReference& reference) const {
  const StoreNames& named_stores = reference.stores();
  if (has_named_copies(named_stores)) {
    return {named_stores.begin(), named_stores.end()};
  }
  const std::uint64_t digest_hash = hash_bytes(reference.digest(), 0);
  std::vector<std::string> names;
  std::multiset<std::string_view> used_machines;
  while (std::ssize(names) < named_stores.size() && names.size() < active_machines_.size()) {
    std::vector<std::tuple<std::size_t, std::ptrdiff_t, std::uint64_t, std::string_view>> candidates;
    for (const auto& [name, machine] : active_machines_) {
      if (std::ranges::find(names, name) == names.end()) {
        candidates.emplace_back(used_machines.count(machine),
                                std::ranges::find(named_stores, name) - named_stores.begin(),
                                hash_bytes(name, digest_hash), name);
      }
    }
    names.emplace_back(std::get<std::string_view>(std::ranges::min(candidates)));
    used_machines.insert(active_machines_.at(names.back()));
  }
  return names;
}

std::vector<std::string> Membership::list_fallback_stores(const BlobReference& reference, bool is_exhaustive) const {
  std::vector<std::string> names;
  if (!is_exhaustive && has_named_copies(reference.stores())) {
    return names;
  }
  const std::vector<std::string> copies = locate_copies(reference);
  for (const NodeDescription& store : stores_) {
    if (std::ranges::find(copies, store.name) == copies.end()) {
      names.insert(store.is_draining() ? names.begin() : names.end(), store.name);
    }
  }
  return names;
}

}  // namespace gridse::protocol
