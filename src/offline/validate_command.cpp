#include "offline/validate_command.h"

#include <fmt/format.h>

#include "estimation/pass_cost.h"
#include "grid/frame.h"
#include "grid/network_json.h"
#include "offline/model_warnings.h"
#include "offline/no_load_readings.h"
#include "power_flow/circuit.h"
#include "results/status_names.h"

namespace gridse::offline {
namespace {

using estimation::BusStatus;
using estimation::StatusReason;

void print_zones(std::span<const ZoneEstimate> zones) {
  static constexpr std::string_view kRow = "{:>11} {:>11} {:>7} {:>12} {:>8} {:>17}  {}\n";
  fmt::print(kRow, "feeder", "zone", "nodes", "border buses", "sensors", "unchecked sensors", "status");
  for (const ZoneEstimate& zone : zones) {
    const auto border_count = std::ranges::count_if(
        zone.plan.buses, [](const grid::PlanBus& bus) { return bus.scope != grid::BusScope::kZone; });
    fmt::print(kRow, zone.feeder.id, zone.plan.id, zone.plan.get_owned_nodes().size(), border_count,
               zone.plan.sensors.size(), zone.result.unchecked_sensors.size(),
               results::get_status_name(zone.result.status));
  }
}

// Prints the zone's nodes that are not estimated, grouped by status and reason, and adds all to `node_counts`.
void print_node_statuses(const ZoneEstimate& zone, std::map<BusStatus, std::size_t>& node_counts) {
  std::map<std::pair<BusStatus, StatusReason>, std::vector<Id>> groups;
  for (const grid::PlanNode& node : zone.plan.get_owned_nodes()) {
    const estimation::BusEstimate& bus = zone.result.buses[node.bus];
    ++node_counts[bus.status];
    if (bus.status != BusStatus::kEstimated) {
      groups[{bus.status, bus.reason}].push_back(node.id);
    }
  }
  for (const auto& [group, node_ids] : groups) {
    const auto [status, reason] = group;
    fmt::print("zone {}: {}{}: node {}\n", zone.plan.id, results::get_status_name(status),
               reason == StatusReason::kNone ? "" : fmt::format(" ({})", results::get_reason_name(reason)),
               fmt::join(node_ids, ", "));
  }
}

void print_observability(const grid::Network& network, const SnapshotEstimate& estimate, bool uses_file_values) {
  const std::vector<ZoneEstimate> zones = estimate.list_zones();
  print_zones(zones);
  std::map<BusStatus, std::size_t> node_counts;
  for (const ZoneEstimate& zone : zones) {
    print_node_statuses(zone, node_counts);
  }
  fmt::print("\nnodes: {}, sensors: {}, feeders: {}, zones: {}\n", network.nodes.size(), network.sensors.size(),
             estimate.plan.feeders.size(), zones.size());
  fmt::print("observability of the nodes {}:\n", uses_file_values
                                                     ? "with the file's readings"
                                                     : "if every sensor delivers (some have no values in the file)");
  for (const auto& [status, count] : node_counts) {
    fmt::print("  {}: {}\n", results::get_status_name(status), count);
  }
}

void print_conductors(const grid::Network& network, const grid::ElementIndex& index) {
  const power_flow::Circuit circuit = power_flow::build_circuit(network, index);
  std::array<std::size_t, grid::kPhaseCount + 1> node_counts{};
  std::size_t deenergized_count = 0;
  for (Index node = 0; node < network.nodes.size(); ++node) {
    std::size_t phase_count = 0;
    for (Index conductor = node * grid::kPhaseCount; conductor < (node + 1) * grid::kPhaseCount; ++conductor) {
      phase_count += circuit.is_present[conductor] ? 1 : 0;
      deenergized_count += circuit.is_present[conductor] && !circuit.is_energized[conductor] ? 1 : 0;
    }
    ++node_counts[phase_count];
  }
  fmt::print("nodes with 1, 2 and 3 phases: {}; de-energized phases: {}; sensors: {}\n",
             fmt::join(std::span(node_counts).subspan(1), ", "), deenergized_count, network.sensors.size());
}

}  // namespace

void run_validate(const ValidateOptions& options) {
  const grid::Network network =
      grid::load_network(options.network_path, grid::ViolationList::kUnlimited, options.solver.thread_count);
  const grid::ElementIndex index(network);
  if (network.is_three_phase) {
    print_conductors(network, index);
    fmt::print("{} is valid for `gridse estimate` and `gridse power-flow`; a cluster is balanced, and refuses it\n",
               options.network_path.string());
    return;
  }
  const grid::SensorCatalog catalog(network);

  const bool uses_file_values = std::ranges::all_of(network.sensors, has_measured_value);
  SolverOptions solver = options.solver;
  // No-load readings ignore charging currents and losses, which must not count as bad data.
  solver.estimator.reject_bad_data = uses_file_values;
  SnapshotEstimator estimator(network, solver);
  estimation::check_pass_cost(estimator.get_plan().get_feeder_plans(), solver.thread_count);
  const std::vector<grid::Reading> readings =
      uses_file_values ? grid::compute_snapshot_readings(catalog, {}, grid::UnlistedValues::kKeep)
                       : compute_no_load_readings(catalog, estimator.get_plan());
  print_observability(network, estimator.estimate_snapshot(readings), uses_file_values);

  const grid::ViolationList warnings = find_model_warnings(network, index, estimator.get_plan().get_feeder_plans());
  for (const grid::Violation& warning : warnings.get_violations()) {
    fmt::print("warning: {}\n", grid::format_violation(warning));
  }
  fmt::print("{} is valid\n", options.network_path.string());
}

}  // namespace gridse::offline
