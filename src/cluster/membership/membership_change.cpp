#include "cluster/membership/membership_change.h"

#include <algorithm>

#include "cluster/placement/failure_domains.h"
#include "cluster/placement/separation.h"
#include "cluster/record_codec.h"
#include "cluster/transaction.h"

namespace gridse::protocol {
namespace {

using Member = MembershipRecord::Member;

Member* find_member(MembershipRecord& record, const std::string& name) {
  const auto member = std::ranges::find(*record.mutable_members(), name, &Member::name);
  return member == record.mutable_members()->end() ? nullptr : &*member;
}

void increment_version(bool is_store_change, MembershipRecord& record) {
  record.set_version(record.version() + 1);
  if (is_store_change) {
    record.set_store_version(record.version());
  }
}

void check_removable(ClusterDescription cluster, const NodeDescription& node) {
  if (node.role != NodeRole::kWorker && node.role != NodeRole::kStore) {
    throw InputError("{} is neither a worker nor a store", node.name);
  }
  const std::size_t minimum_count = get_required_machine_count(cluster, node.role);
  NodeList role_nodes = list_active_nodes(cluster.nodes, node.role);
  if (role_nodes.size() <= minimum_count) {
    throw InputError("without {}, its role would have {} active nodes, but needs at least {}; add a node first",
                     node.name, role_nodes.size() - 1, minimum_count);
  }
  const std::size_t previous_count = count_domains(role_nodes, &NodeDescription::machine);
  std::erase_if(role_nodes, [&](const NodeDescription* other) { return other->name == node.name; });
  if (const std::size_t machine_count = count_domains(role_nodes, &NodeDescription::machine);
      machine_count < std::min(minimum_count, previous_count)) {
    throw InputError(
        "without {}, the active nodes of its role would be on {} machines, but need at least {}; add a node on "
        "another machine first",
        node.name, machine_count, minimum_count);
  }
  const std::vector<std::string> previous_problems = list_layout_problems(cluster);
  std::erase_if(cluster.nodes, [&](const NodeDescription& other) { return other.name == node.name; });
  for (const std::string& problem : list_layout_problems(cluster)) {
    if (!node.site.empty() && std::ranges::count(previous_problems, problem) == 0) {
      throw InputError("without {}, {}; add a node in site {} first", node.name, problem, node.site);
    }
  }
}

}  // namespace

Future<MembershipRecord> change_membership(Environment& environment,
                                           const std::function<void(MembershipRecord&)>& edit) {
  const auto write_record = [&environment, edit](const TransactionResult& read) {
    const std::vector<KeyValue>& pairs = read.ranges.at(0);
    MembershipRecord record = pairs.empty() ? MembershipRecord() : decode_record<MembershipRecord>(pairs.front().value);
    const std::int64_t previous_version = record.version();
    edit(record);
    Transaction write{.comparisons = {{kMembershipKey, pairs.empty() ? 0 : pairs.front().mod_revision}}};
    if (record.version() != previous_version) {
      write.on_success = {PutOperation{kMembershipKey, encode_record(record)}};
    }
    return run_transaction(environment, std::move(write))
        .then([&environment, edit, record](const TransactionResult& result) {
          return result.succeeded ? Future(record) : change_membership(environment, edit);
        });
  };
  return run_transaction(environment, {.on_success = {RangeOperation{kMembershipKey}}}).then(write_record);
}

void add_member(const std::vector<NodeDescription>& nodes, Member member, MembershipRecord& record) {
  const Member* existing = find_member(record, member.name());
  member.set_state(existing == nullptr ? MembershipRecord::JOINING : existing->state());
  if (existing != nullptr && existing->state() <= MembershipRecord::ACTIVE &&
      existing->SerializeAsString() == member.SerializeAsString()) {
    return;
  }
  if (existing != nullptr || std::ranges::count(nodes, member.name(), &NodeDescription::name) > 0) {
    throw InputError("name: another node has or had the name {:?}", member.name());
  }
  increment_version(member.is_store(), record);
  *record.add_members() = std::move(member);
}

void advance_member(ClusterDescription cluster, const std::string& name, NodeState state, MembershipRecord& record) {
  if (get_member_state(record, name) >= state) {
    return;
  }
  cluster.nodes = apply_membership(std::move(cluster.nodes), record);
  const auto node = std::ranges::find(cluster.nodes, name, &NodeDescription::name);
  if (node == cluster.nodes.end()) {
    throw NotFoundError(fmt::format("no node has the name {:?}", name));
  }
  if (node->is_active()) {
    check_removable(cluster, *node);
  }
  Member* existing = find_member(record, name);
  Member& member = existing == nullptr ? *record.add_members() : *existing;
  member.set_name(name);
  member.set_state(static_cast<MembershipRecord::State>(state));
  increment_version(node->role == NodeRole::kStore, record);
}

NodeState get_member_state(const MembershipRecord& record, const std::string& name) {
  const auto member = std::ranges::find(record.members(), name, &Member::name);
  return member == record.members().end() ? NodeState::kActive : static_cast<NodeState>(member->state());
}

}  // namespace gridse::protocol
