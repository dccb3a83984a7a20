#include "results/flows.h"

#include <algorithm>

#include "grid/planning/branch_model.h"
#include "results/link_flows.h"
#include "results/phase_flows.h"
#include "results/zone_state.h"

namespace gridse::results {
namespace {

using grid::BranchKind;

// Converts the per-unit power at a terminal. Without power there is no current, whatever the voltage.
std::optional<TerminalFlow> convert_flow(const OptionalComplex& power, const OptionalComplex& voltage, double u_rated) {
  if (power == Complex{}) {
    return TerminalFlow{};
  }
  if (!power || voltage.value_or(Complex{}) == Complex{}) {
    return std::nullopt;
  }
  const double apparent_power = std::sqrt(std::norm(*power));
  return TerminalFlow{.p = power->real() * kBasePower,
                      .q = power->imag() * kBasePower,
                      .i = apparent_power / std::sqrt(std::norm(*voltage)) * grid::compute_base_current(u_rated),
                      .s = apparent_power * kBasePower};
}

std::optional<TerminalFlow> convert_node_flow(const OptionalComplex& power, const grid::PlanNode& node,
                                              const ZoneState& state) {
  return convert_flow(power, state.voltages[node.bus], node.u_rated);
}

std::optional<TerminalFlow> convert_end_flow(const OptionalComplex& power, const grid::BranchEnd& end,
                                             const ZoneState& state) {
  return convert_flow(power, end.bus ? state.voltages[*end.bus] : std::nullopt, end.u_rated);
}

std::optional<double> compute_end_loading(const grid::PlanBranch& branch, const std::optional<TerminalFlow>& flow) {
  if (!flow) {
    return std::nullopt;
  }
  const double loading = branch.rating ? (branch.kind == BranchKind::kLine ? flow->i : flow->s) / *branch.rating : 0;
  // A tiny rating overflows the quotient, and JSON has no infinite number.
  return std::min(loading, std::numeric_limits<double>::max());
}

// Requires a known loading. The series current's error is much larger than that of the voltage or the charging current.
std::optional<double> compute_loading_sigma(const grid::ZonePlan& plan, const ZoneState& state, Index index) {
  if (state.branch_errors.empty()) {
    return std::nullopt;
  }
  const grid::PlanBranch& branch = plan.branches[index];
  if (!branch.is_closed()) {
    return 0;
  }
  const Complex power_sigma = *state.voltages[*branch.ends[1].bus] * double{state.branch_errors[index].current_sigma};
  return compute_end_loading(branch, convert_end_flow(power_sigma, branch.ends[1], state));
}

// The maximum is empty if any of the loadings is.
std::optional<double> find_max_loading(std::span<const std::optional<double>> loadings) {
  const auto [smallest, largest] = std::ranges::minmax(loadings);
  return smallest ? largest : std::nullopt;
}

// The zone that owns the bus at this end reports the branch. It holds the voltages of all closed ends.
const grid::BranchEnd& get_reporting_end(const grid::PlanBranch& branch) {
  return branch.ends[is_leg(branch) || !branch.ends[0].is_closed ? 1 : 0];
}

BranchFlow convert_branch(const grid::ZonePlan& plan, const ZoneState& state, Index index) {
  const grid::PlanBranch& branch = plan.branches[index];
  BranchFlow flow{.id = branch.id, .kind = branch.kind};
  std::array<std::optional<double>, 2> end_loadings;
  for (std::size_t end = 0; end < 2; ++end) {
    flow.is_energized |= is_energized(plan, branch.ends[end]);
    flow.ends[end] = convert_end_flow(state.branch_powers[index][end], branch.ends[end], state);
    end_loadings[end] = compute_end_loading(branch, flow.ends[end]);
  }
  if (branch.rating || branch.kind != BranchKind::kLine || !flow.is_energized) {
    flow.loading = find_max_loading(end_loadings);
    flow.loading_sigma = flow.loading ? compute_loading_sigma(plan, state, index) : std::nullopt;
  }
  return flow;
}

// The legs of one transformer are consecutive in the plan.
void add_leg(const grid::ZonePlan& plan, const ZoneState& state, Index index, std::vector<ThreeWindingFlow>& flows) {
  const grid::PlanBranch& leg = plan.branches[index];
  if (flows.empty() || flows.back().id != leg.id) {
    flows.push_back({.id = leg.id});
  }
  ThreeWindingFlow& flow = flows.back();
  const auto side = static_cast<std::size_t>(leg.kind) - static_cast<std::size_t>(BranchKind::kLeg1);
  flow.is_energized |= is_energized(plan, leg.ends[0]);
  flow.sides[side] = convert_end_flow(state.branch_powers[index][0], leg.ends[0], state);
  flow.side_loadings[side] = compute_end_loading(leg, flow.sides[side]);
  flow.loading = find_max_loading(flow.side_loadings);
  if (flow.side_loadings[side] && flow.side_loadings[side] == std::ranges::max(flow.side_loadings)) {
    flow.loading_sigma = compute_loading_sigma(plan, state, index);
  }
}

BranchFlow convert_merged_link(const grid::ZonePlan& plan, const ZoneState& state, const grid::MergedLink& link,
                               const OptionalComplex& power) {
  const grid::PlanNode& from = plan.nodes[link.nodes[0]];
  BranchFlow flow{.id = link.id, .kind = BranchKind::kLink, .is_energized = is_energized(plan, from)};
  if (power) {
    flow.ends = {convert_node_flow(power, from, state), convert_node_flow(-*power, plan.nodes[link.nodes[1]], state)};
    flow.loading = 0;
  }
  return flow;
}

[[gnu::flatten]] ZoneFlows convert_branches(const grid::ZonePlan& plan, const ZoneState& state) {
  ZoneFlows flows;
  flows.branches.reserve(plan.branches.size());
  for (Index index = 0; index < plan.branches.size(); ++index) {
    if (!is_owned(plan, get_reporting_end(plan.branches[index]))) {
      continue;
    }
    if (is_leg(plan.branches[index])) {
      add_leg(plan, state, index, flows.three_winding_transformers);
    } else {
      flows.branches.push_back(convert_branch(plan, state, index));
    }
  }
  for (ThreeWindingFlow& flow : flows.three_winding_transformers) {
    flow.loading_sigma = flow.loading ? flow.loading_sigma : std::nullopt;
  }
  return flows;
}

}  // namespace

bool reports_loading(const grid::ZonePlan& plan, const grid::PlanBranch& branch) {
  const bool is_reported =
      plan.couplings ? reports_wired_branch(plan, branch) : is_owned(plan, get_reporting_end(branch));
  return is_reported && (branch.rating || branch.kind != BranchKind::kLine);
}

ZoneFlows compute_branch_flows(const grid::ZonePlan& plan, const estimation::ZoneResult& result) {
  if (plan.couplings) return compute_phase_flows(plan, result, /*includes_terminals=*/false);
  return convert_branches(plan, compute_branch_state(plan, result));
}

ZoneFlows compute_flows(const grid::ZonePlan& plan, const estimation::ZoneResult& result,
                        std::span<const grid::Reading> readings) {
  if (plan.couplings) return compute_phase_flows(plan, result, /*includes_terminals=*/true);
  const ZoneState state = compute_zone_state(plan, result, readings);
  ZoneFlows flows = convert_branches(plan, state);
  for (Index link = 0; const OptionalComplex& power : compute_link_powers(plan, result, state)) {
    flows.branches.push_back(convert_merged_link(plan, state, plan.merged_links[link++], power));
  }
  for (Index node = 0; const OptionalComplex& power : state.node_injections) {
    flows.nodes.push_back({plan.nodes[node++].id, power ? OptionalComplex(*power * kBasePower) : std::nullopt});
  }
  for (Index index = 0; const grid::PlanAppliance& appliance : plan.appliances) {
    flows.appliances.push_back(
        {.id = appliance.id,
         .kind = appliance.kind,
         .is_energized = is_appliance_energized(plan, result, index),
         .flow = convert_node_flow(state.appliance_powers[index], plan.nodes[appliance.node], state)});
    ++index;
  }
  return flows;
}

}  // namespace gridse::results
