#include "cluster/placement/failure_domains.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "cluster/placement/placement.h"
#include "cluster/placement/separation.h"
#include "cluster/role_names.h"
#include "common/digest.h"
#include "common/input_error.h"

namespace gridse::protocol {
namespace {

using NameSet = std::set<std::string>;

bool needs_majority(NodeRole role) { return role == NodeRole::kStore || role == NodeRole::kConsensus; }

NodeList filter_nodes(NodeList nodes, const NameSet& names, bool is_listed) {
  std::erase_if(nodes, [&](const NodeDescription* node) { return names.contains(node->name) != is_listed; });
  return nodes;
}

bool has_majority(const NodeList& subset, const NodeList& nodes) {
  return subset.size() >= get_majority_count(nodes.size());
}

std::map<std::string, NameSet> group_by_domain(const NodeList& nodes, DomainField field) {
  std::map<std::string, NameSet> groups;
  for (const NodeDescription* node : nodes) {
    groups[node->*field].insert(node->name);
  }
  return groups;
}

// The separation of a blob's copies does not depend on its key, so one key stands for all.
class LossAssessor {
 public:
  LossAssessor(const ClusterDescription& cluster, const NameSet& unavailable_nodes)
      : unavailable_nodes_(unavailable_nodes),
        pool_(cluster.get_store_pool()),
        clock_stores_(select_clock_stores(pool_)) {
    for (const NodeDescription* node : list_active_nodes(cluster.nodes)) {
      nodes_by_role_[node->role].push_back(node);
    }
  }

  [[nodiscard]] LossCost assess_loss(const NameSet& lost_nodes) const {
    NameSet down_nodes = unavailable_nodes_;
    down_nodes.insert(lost_nodes.begin(), lost_nodes.end());
    LossCost cost;
    for (const auto& [role, nodes] : nodes_by_role_) {
      if (!can_role_continue(role, down_nodes)) {
        cost.stopped_roles.push_back(role);
        cost.needs_operator |= role == NodeRole::kConsensus;
      }
      if (role == NodeRole::kConsensus) {
        cost.loses_data |= has_majority(filter_nodes(nodes, lost_nodes, true), nodes);
      } else if (role == NodeRole::kStore) {
        const NodeList copies = select_store_nodes(pool_, 0, unavailable_nodes_);
        cost.loses_data |= has_write_quorum(copies, filter_nodes(copies, lost_nodes, true));
      }
    }
    return cost;
  }

 private:
  [[nodiscard]] bool can_role_continue(NodeRole role, const NameSet& down_nodes) const {
    const NodeList& nodes = nodes_by_role_.at(role);
    if (role == NodeRole::kConsensus) {
      return has_majority(filter_nodes(nodes, down_nodes, false), nodes);
    }
    if (role == NodeRole::kStore) {
      const NodeList copies = select_store_nodes(pool_, 0, down_nodes);
      return has_write_quorum(copies, filter_nodes(copies, down_nodes, false)) &&
             has_majority(filter_nodes(clock_stores_, down_nodes, false), clock_stores_);
    }
    return std::ranges::any_of(nodes, [&](const NodeDescription* node) { return !down_nodes.contains(node->name); });
  }

  const NameSet& unavailable_nodes_;
  StorePool pool_;
  NodeList clock_stores_;
  std::map<NodeRole, NodeList> nodes_by_role_;
};

std::optional<std::string> describe_machine_shortage(const ClusterDescription& cluster, NodeRole role) {
  const NodeList nodes = list_active_nodes(cluster.nodes, role);
  const auto machines = group_by_domain(nodes, &NodeDescription::machine);
  const std::size_t required_count = get_required_machine_count(cluster, role);
  const bool may_be_single = !needs_majority(role) && cluster.tolerated_failures == kDefaultToleratedFailures;
  if (nodes.empty() || machines.size() >= required_count || (may_be_single && nodes.size() == 1)) {
    return std::nullopt;
  }
  const std::string shortage =
      fmt::format("the {} nodes need {} machines, and have {}", get_role_name(role), required_count, machines.size());
  const auto& [machine, names] =
      *std::ranges::max_element(machines, {}, [](const auto& group) { return group.second.size(); });
  return names.size() == 1 ? fmt::format("with tolerated_failures = {}, {}", cluster.tolerated_failures, shortage)
                           : fmt::format("the failure of machine {} would cost several replicas at once ({}): {}",
                                         machine, fmt::join(names, ", "), shortage);
}

std::string describe_site_loss(const std::string& site, const LossCost& cost) {
  std::vector<std::string_view> role_names(cost.stopped_roles.size());
  std::ranges::transform(cost.stopped_roles, role_names.begin(), get_role_name);
  return fmt::format("the loss of site {} would stop publication{}: the other sites have too few {} nodes", site,
                     cost.loses_data ? " and could lose acknowledged estimates" : "", fmt::join(role_names, ", "));
}

std::vector<DomainLoss> assess_site_losses(const ClusterDescription& cluster, const LossAssessor& assessor) {
  std::vector<DomainLoss> losses;
  if (const auto sites = group_by_domain(list_active_nodes(cluster.nodes), &NodeDescription::site); sites.size() > 1) {
    for (const auto& [site, names] : sites) {
      losses.push_back({.is_site = true, .name = site, .cost = assessor.assess_loss(names)});
    }
  }
  return losses;
}

}  // namespace

LossCost assess_loss(const ClusterDescription& cluster, const NameSet& lost_nodes, const NameSet& unavailable_nodes) {
  return LossAssessor(cluster, unavailable_nodes).assess_loss(lost_nodes);
}

std::vector<DomainLoss> assess_losses(const ClusterDescription& cluster, const NameSet& unavailable_nodes) {
  const LossAssessor assessor(cluster, unavailable_nodes);
  std::vector<DomainLoss> losses = assess_site_losses(cluster, assessor);
  for (const auto& [machine, names] : group_by_domain(list_active_nodes(cluster.nodes), &NodeDescription::machine)) {
    losses.push_back({.name = machine, .cost = assessor.assess_loss(names)});
  }
  return losses;
}

std::vector<std::string> list_layout_problems(const ClusterDescription& cluster) {
  std::vector<std::string> problems;
  for (const auto& [role, role_name] : kRoleNames) {
    if (std::optional<std::string> shortage = describe_machine_shortage(cluster, role)) {
      problems.push_back(*std::move(shortage));
    }
  }
  const NameSet unavailable_nodes;
  for (const DomainLoss& loss : assess_site_losses(cluster, LossAssessor(cluster, unavailable_nodes))) {
    if (!loss.cost.is_tolerated()) {
      problems.push_back(describe_site_loss(loss.name, loss.cost));
    }
  }
  return problems;
}

void check_failure_domains(const ClusterDescription& cluster) {
  if (const std::vector<std::string> problems = list_layout_problems(cluster); !problems.empty()) {
    throw InputError("{}", fmt::join(problems, "; "));
  }
}

std::size_t get_required_machine_count(const ClusterDescription& cluster, NodeRole role) {
  const Quorums quorums = cluster.get_quorums();
  if (role == NodeRole::kConsensus) {
    return std::max(quorums.copy_count, list_active_nodes(cluster.nodes, role).size());
  }
  return needs_majority(role) ? quorums.copy_count : quorums.twin_count;
}

std::string compute_failure_domains_digest(const ClusterDescription& cluster) {
  std::set<std::string> entries;
  if (cluster.tolerated_failures != kDefaultToleratedFailures) {
    entries.insert(std::to_string(cluster.tolerated_failures));
  }
  for (const NodeDescription& node : cluster.nodes) {
    if (!node.site.empty() && node.role != NodeRole::kWorker && node.role != NodeRole::kStore) {
      entries.insert(fmt::format("{}@{}", node.name, node.site));
    }
  }
  return entries.empty() ? "" : compute_digest(fmt::to_string(fmt::join(entries, ",")));
}

}  // namespace gridse::protocol
