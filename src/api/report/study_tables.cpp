#include "api/report/study_tables.h"

#include "api/report/phase_tables.h"
#include "api/report/sort_by_id.h"
#include "api/report/study_violations.h"

namespace gridse::api {
namespace {

using estimation::BusEstimate;

struct StudyBus {
  Id id = 0;
  Id zone_id = 0;
  // A balanced bus has only the first phase.
  results::NodePhases node;
  results::PhaseSummary summary;
  BusEstimate base_bus;
};

double get_magnitude(const BusEstimate& bus) { return results::has_magnitude(bus) ? bus.u_pu : NAN; }

results::NodePhases collect_study_phases(const study::BaseCase& base, std::span<const BusEstimate> buses, Index node) {
  results::NodePhases phases;
  for (Index phase = 0; phase < base.circuit.phase_count; ++phase) {
    const Index conductor = (node * base.circuit.phase_count) + phase;
    if (base.circuit.is_present[conductor]) phases.phases[phase] = buses[conductor];
    phases.is_neutral[phase] = base.is_neutral[conductor];
  }
  return phases;
}

// In the order of their IDs.
std::vector<StudyBus> list_study_buses(const study::BaseCase& base, const study::StudyResult& result) {
  struct NodeKey {
    Id id;
    Index index;
  };
  std::vector<NodeKey> nodes;
  nodes.reserve(base.network.nodes.size());
  for (const grid::Node& node : base.network.nodes) nodes.push_back({node.id, static_cast<Index>(nodes.size())});
  sort_by_id(nodes);
  std::vector<StudyBus> rows;
  rows.reserve(nodes.size());
  for (const auto& [id, index] : nodes) {
    const results::NodePhases node = collect_study_phases(base, result.buses, index);
    rows.push_back({id, base.zone_ids[index], node, summarize_phases(node),
                    summarize_phases(collect_study_phases(base, base.buses, index)).bus});
  }
  return rows;
}

// Returns `state` with the magnitude of each current raised by its sigma.
power_flow::CircuitState add_current_sigmas(power_flow::CircuitState state, std::span<const double> sigmas) {
  for (Index port = 0; port < sigmas.size(); ++port) {
    Complex& current = state.currents[port];
    if (sigmas[port] > 0) current *= 1 + (sigmas[port] / std::sqrt(std::norm(current)));
  }
  return state;
}

std::vector<StudyBranch> list_study_branches(const study::BaseCase& base, const grid::ElementIndex& index,
                                             const study::StudyResult& result) {
  std::vector<bool> has_magnitude;
  has_magnitude.reserve(base.network.nodes.size());
  for (Index node = 0; node < base.network.nodes.size(); ++node) {
    has_magnitude.push_back(results::has_magnitude(summarize_phases(collect_study_phases(base, base.buses, node)).bus));
  }
  const auto has_voltage = [&](Id node) -> bool { return has_magnitude[index.get_element(node).index]; };
  const power_flow::CircuitState high_state = add_current_sigmas(result.state, result.error_bars.current_sigmas);
  const power_flow::CircuitState high_base_state =
      add_current_sigmas(base.state, result.error_bars.base_current_sigmas);
  std::vector<StudyBranch> rows;
  grid::visit_equipment(base.network, [&](grid::Component component, const auto& elements) {
    for (Index number = 0; number < elements.size(); ++number) {
      const auto nodes = grid::list_terminal_nodes(elements[number]);
      if (nodes.size() < 2) return;
      StudyBranch& row = rows.emplace_back(StudyBranch{elements[number].id, grid::get_component_name(component)});
      if (!std::ranges::all_of(nodes, has_voltage)) continue;
      const power_flow::TerminalFlows flows =
          compute_terminal_flows(result.network, index, result.circuit, result.state, {component, number});
      row.loading = find_largest_loading(flows);
      const auto compute_loading = [&](const power_flow::Circuit& circuit, const power_flow::CircuitState& state) {
        return find_largest_loading(compute_terminal_flows(base.network, index, circuit, state, {component, number}));
      };
      row.loading_sigma = compute_loading(result.circuit, high_state) - row.loading;
      row.base_loading = compute_loading(base.circuit, base.state);
      row.base_loading_sigma = compute_loading(base.circuit, high_base_state) - row.base_loading;
      row.power = flows[0].total_power;
      row.current = flows[0].largest_current;
    }
  });
  sort_by_id(rows);
  return rows;
}

Table make_study_bus_table(const std::vector<StudyBus>& rows, bool is_three_phase) {
  TableBuilder table("buses", rows);
  table.add_column("id", &StudyBus::id);
  table.add_column("status", [](const StudyBus& row) { return results::get_status_name(row.summary.bus.status); });
  add_voltage_columns(table, [](const StudyBus& row) -> auto& { return row.summary.bus; });
  table.add_column("zone_id", &StudyBus::zone_id);
  table.add_column("base_u_pu", [](const StudyBus& row) { return get_magnitude(row.base_bus); });
  if (is_three_phase) add_extreme_phase_columns(table);
  return table.take_table();
}

Table make_study_branch_table(const std::vector<StudyBranch>& rows) {
  TableBuilder table("branches", rows);
  table.add_column("id", &StudyBranch::id);
  table.add_column("kind", &StudyBranch::kind);
  table.add_column("loading", &StudyBranch::loading);
  table.add_column("base_loading", &StudyBranch::base_loading);
  table.add_column("p_from", [](const StudyBranch& row) { return row.power.real(); });
  table.add_column("q_from", [](const StudyBranch& row) { return row.power.imag(); });
  table.add_column("i_from", &StudyBranch::current);
  return table.take_table();
}

Table make_study_violation_table(std::string name, const std::vector<StudyViolation>& rows) {
  TableBuilder table(std::move(name), rows, JsonLayout::kRows);
  table.add_column("kind", &StudyViolation::kind);
  table.add_column("element_id", &StudyViolation::id);
  table.add_column("value", &StudyViolation::value);
  table.add_column("base_value", &StudyViolation::base_value);
  table.add_column("limit", &StudyViolation::limit);
  table.add_column("phase", &StudyViolation::phase);
  table.add_column("sigma", &StudyViolation::sigma);
  return table.take_table();
}

Json describe_load_total(const study::LoadTotal& total) {
  return {{"p", total.power.real()},
          {"q", total.power.imag()},
          {"load_count", total.load_count},
          {"bus_count", total.bus_count}};
}

}  // namespace

void add_study(const protocol::Estimate& estimate, const study::BaseCase& base, const grid::ElementIndex& index,
               const study::StudyResult& result, const alarms::Settings& settings, Report& report) {
  const std::vector<StudyBus> buses = list_study_buses(base, result);
  const std::vector<StudyBranch> branches = list_study_branches(base, index, result);
  const StudyViolations violations = list_study_violations(estimate, base, index, result, branches, settings);
  report.metadata["lost_load"] = describe_load_total(result.lost_load);
  report.metadata["restored_load"] = describe_load_total(result.restored_load);
  report.metadata["assumptions"] = result.assumptions;
  report.metadata["unknown_bus_count"] =
      std::ranges::count_if(buses, [](const StudyBus& row) { return !results::has_magnitude(row.summary.bus); });
  report.metadata["possible_violation_count"] = violations.possible.size();
  report.tables =
      list_tables(make_study_bus_table(buses, base.network.is_three_phase), make_study_branch_table(branches),
                  make_study_violation_table("violations", violations.predicted));
  if (base.network.is_three_phase) report.tables.push_back(make_conductor_table(buses, "bus_id", &StudyBus::id));
  report.tables.push_back(make_study_violation_table("possible_violations", violations.possible));
}

}  // namespace gridse::api
