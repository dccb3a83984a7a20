#include "cluster/placement/separation.h"

#include <algorithm>
#include <map>

namespace gridse::protocol {
namespace {

std::size_t count_neighbors(const NodeList& nodes, const NodeDescription& node, DomainField field) {
  return std::ranges::count(nodes, node.*field, field);
}

std::map<std::string_view, std::size_t> count_by_domain(const NodeList& nodes, DomainField field) {
  std::map<std::string_view, std::size_t> counts;
  for (const NodeDescription* node : nodes) {
    ++counts[node->*field];
  }
  return counts;
}

bool spans_sites_like(const NodeList& subset, const NodeList& nodes) {
  return count_domains(subset, &NodeDescription::site) >=
         std::min<std::size_t>(2, count_domains(nodes, &NodeDescription::site));
}

}  // namespace

NodeList list_active_nodes(std::span<const NodeDescription> nodes) {
  NodeList active_nodes;
  for (const NodeDescription& node : nodes) {
    if (node.is_active()) {
      active_nodes.push_back(&node);
    }
  }
  return active_nodes;
}

NodeList list_active_nodes(std::span<const NodeDescription> nodes, NodeRole role) {
  NodeList active_nodes = list_active_nodes(nodes);
  std::erase_if(active_nodes, [role](const NodeDescription* node) { return node->role != role; });
  return active_nodes;
}

std::vector<std::string> list_node_names(const NodeList& nodes) {
  std::vector<std::string> names(nodes.size());
  std::ranges::transform(nodes, names.begin(), &NodeDescription::name);
  return names;
}

std::size_t count_domains(const NodeList& nodes, DomainField field) { return count_by_domain(nodes, field).size(); }

std::size_t count_largest_domain(const NodeList& nodes, DomainField field) {
  std::size_t largest_count = 0;
  for (const auto& [name, count] : count_by_domain(nodes, field)) {
    largest_count = std::max(largest_count, count);
  }
  return largest_count;
}

NodeList select_separate_nodes(NodeList candidates, std::size_t count) {
  NodeList selected;
  while (selected.size() < count && !candidates.empty()) {
    const auto best = std::ranges::min_element(candidates, {}, [&selected](const NodeDescription* node) {
      return std::pair(count_neighbors(selected, *node, &NodeDescription::machine),
                       count_neighbors(selected, *node, &NodeDescription::site));
    });
    selected.push_back(*best);
    candidates.erase(best);
  }
  return selected;
}

bool are_twins_separate(const NodeList& twins, const NodeList& candidates, std::size_t twin_count) {
  const NodeList best = select_separate_nodes(candidates, twin_count);
  return count_domains(twins, &NodeDescription::machine) >= count_domains(best, &NodeDescription::machine) &&
         spans_sites_like(twins, best);
}

bool has_write_quorum(const NodeList& copies, const NodeList& acknowledged) {
  return acknowledged.size() >= get_majority_count(copies.size()) && spans_sites_like(acknowledged, copies);
}

}  // namespace gridse::protocol
