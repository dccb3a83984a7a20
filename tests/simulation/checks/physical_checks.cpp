#include "simulation/checks/physical_checks.h"

#include <ranges>

namespace gridse::simulation {
namespace {

// A correct estimator exceeds it once in 4e11 values.
constexpr double kErrorLimitSigmas = 7;

// A node that closed lines connect to a source.
struct TreeNode {
  Id id = 0;
  std::size_t parent_index = 0;
  double impedance = 0;  // ohm, to the parent; 0 at a source
  int load_count = 1;    // of its subtree
};

// Each node follows its parent.
std::vector<TreeNode> build_supply_tree(const grid::Network& network) {
  std::vector<TreeNode> nodes;
  nodes.reserve(network.nodes.size());
  for (const grid::Source& source : network.sources) {
    nodes.push_back({.id = source.node, .parent_index = nodes.size(), .load_count = 0});
  }
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    for (const grid::Line& line : network.lines) {
      for (const auto& [from_id, to_id] : {std::pair(line.from_node, line.to_node), {line.to_node, line.from_node}}) {
        if (line.from_status && line.to_status && from_id == nodes[index].id &&
            std::ranges::count(nodes, to_id, &TreeNode::id) == 0) {
          nodes.push_back({to_id, index, std::hypot(line.r1, line.x1)});
        }
      }
    }
  }
  return nodes;
}

// Returns the largest voltage drop in the tree, per unit. The lines that close a loop can only reduce it.
double compute_drop_limit(std::vector<TreeNode> nodes) {
  for (const TreeNode& node : nodes | std::views::reverse) {
    nodes[node.parent_index].load_count += node.load_count;
  }
  const double current_per_load = std::abs(kLoadPower) / kRatedVoltage;
  std::vector<double> drops(nodes.size());
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const TreeNode& node = nodes[index];
    drops[index] = drops[node.parent_index] + (node.impedance * node.load_count * current_per_load / kRatedVoltage);
  }
  return std::ranges::max(drops);
}

}  // namespace

// Every sound voltage sensor reads 1 pu plus noise, so no bus is further from that than the largest drop.
void check_physical_state(Context& context, const grid::Network& network, SnapshotId snapshot_id,
                          const ExpectedEstimate& estimate) {
  const std::vector<TreeNode> supplied_nodes = build_supply_tree(network);
  const double drop_limit = compute_drop_limit(supplied_nodes);
  const bool has_faulty_sensors = context.models.front().generator.has_faulty_sensors();
  estimate.visit_zones([&](const grid::ZonePlan& plan, const estimation::ZoneResult& zone) {
    for (std::size_t index = 0; index < zone.buses.size(); ++index) {
      const estimation::BusEstimate& bus = zone.buses[index];
      const Id bus_id = plan.buses.at(index).id;
      const bool is_supplied = std::ranges::count(supplied_nodes, bus_id, &TreeNode::id) > 0;
      check_property(is_supplied == (bus.status != estimation::BusStatus::kDeenergized), kPhysicalState,
                     "snapshot {}: bus {} has status {}, and is_supplied is {}", snapshot_id, bus_id,
                     static_cast<int>(bus.status), is_supplied);
      if (bus.u_pu != 0 && !has_faulty_sensors) {
        check_property(std::abs(bus.u_pu - 1) <= drop_limit + (kErrorLimitSigmas * bus.u_sigma_pu), kPhysicalState,
                       "snapshot {}: bus {} has u_pu {} and u_sigma_pu {}, but the largest drop is {}", snapshot_id,
                       bus_id, bus.u_pu, bus.u_sigma_pu, drop_limit);
        context.log.increment_counter("published: voltage compared with the network");
      }
    }
  });
}

}  // namespace gridse::simulation
