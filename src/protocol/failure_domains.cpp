#include "protocol/failure_domains.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "common/input_error.h"
#include "protocol/placement.h"
#include "protocol/role_names.h"

namespace gridse::protocol {
namespace {

// The names of the active nodes with `role`, by machine.
std::map<std::string, std::vector<std::string>> group_by_machine(std::span<const NodeDescription> nodes,
                                                                 NodeRole role) {
  std::map<std::string, std::vector<std::string>> names;
  for (const NodeDescription& node : nodes) {
    if (node.role == role && node.is_active()) {
      names[node.machine].push_back(node.name);
    }
  }
  return names;
}

std::size_t count_active_nodes(std::span<const NodeDescription> nodes, NodeRole role) {
  return std::ranges::count_if(nodes, [role](const auto& node) { return node.role == role && node.is_active(); });
}

}  // namespace

std::size_t count_machines(std::span<const NodeDescription> nodes, NodeRole role) {
  return group_by_machine(nodes, role).size();
}

std::size_t get_required_machine_count(std::span<const NodeDescription> nodes, NodeRole role) {
  if (role == NodeRole::kConsensus) {
    return count_active_nodes(nodes, role);
  }
  return role == NodeRole::kStore ? kCopyCount : kTwinCount;
}

std::vector<std::string> list_shared_machines(std::span<const NodeDescription> nodes) {
  std::vector<std::string> descriptions;
  for (const auto& [role, role_name] : kRoleNames) {
    const auto groups = group_by_machine(nodes, role);
    const std::size_t required_count = get_required_machine_count(nodes, role);
    if (groups.size() < std::min(required_count, count_active_nodes(nodes, role))) {
      const auto& [machine, names] =
          *std::ranges::max_element(groups, {}, [](const auto& group) { return group.second.size(); });
      descriptions.push_back(
          fmt::format("the failure of machine {} would cost several replicas at once ({}): the {} nodes need {} "
                      "machines, and have {}",
                      machine, fmt::join(names, ", "), role_name, required_count, groups.size()));
    }
  }
  return descriptions;
}

void check_failure_domains(std::span<const NodeDescription> nodes) {
  if (const std::vector<std::string> descriptions = list_shared_machines(nodes); !descriptions.empty()) {
    throw InputError("{}", fmt::join(descriptions, "; "));
  }
}

}  // namespace gridse::protocol
