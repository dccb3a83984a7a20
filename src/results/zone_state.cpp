#include "results/zone_state.h"

#include <algorithm>

#include "common/prefetch.h"
#include "common/versioned_message.h"
#include "results/bus_values.h"
#include "results/injection_allocation.h"

namespace gridse::results {
namespace {

std::vector<OptionalComplex> convert_voltages(const grid::ZonePlan& plan, const estimation::ZoneResult& result) {
  std::vector<OptionalComplex> voltages(plan.buses.size());
  for (Index bus = 0; bus < result.buses.size(); ++bus) {
    const estimation::BusEstimate& estimate = result.buses[bus];
    if (has_magnitude(estimate)) {
      voltages[bus] = estimate.u_pu * std::polar(1.0, estimate.u_angle);
    }
  }
  return voltages;
}

Complex compute_current(const grid::PlanBranch& branch, std::size_t end, const std::array<Complex, 2>& voltages,
                        Complex current_correction, double ratio_error) {
  const auto& admittance = branch.admittance;
  Complex current = admittance[end][0] * voltages[0] + admittance[end][1] * voltages[1];
  // Adding 0 would change the sign of -0 in the responses for stored estimates.
  if (current_correction != Complex{}) {
    // Most ratios are 1, and a division by that changes only the sign of a zero.
    const bool is_unscaled = branch.ratio == 1.0 && current_correction.real() != 0 && current_correction.imag() != 0;
    current += end == 1      ? current_correction
               : is_unscaled ? -current_correction
                             : -current_correction / std::conj(branch.ratio);
  }
  if (end == 0 && ratio_error != 0) {
    const Complex shunt_current = (admittance[0][0] + admittance[0][1] / branch.ratio) * voltages[0];
    current = shunt_current + (current - shunt_current) / (1 + ratio_error);
  }
  return current;
}

OptionalComplex compute_end_power(const grid::PlanBranch& branch, std::size_t end,
                                  std::span<const OptionalComplex> voltages, Complex current_correction,
                                  double ratio_error) {
  if (!branch.ends[end].is_closed) {
    return Complex{};
  }
  std::array<Complex, 2> end_voltages{};
  for (std::size_t side = 0; side < 2; ++side) {
    if (const grid::BranchEnd& terminal = branch.ends[side]; terminal.is_closed) {
      if (!terminal.bus || !voltages[*terminal.bus]) {
        return std::nullopt;
      }
      end_voltages[side] = *voltages[*terminal.bus];
    }
  }
  return end_voltages[end] * std::conj(compute_current(branch, end, end_voltages, current_correction, ratio_error));
}

[[gnu::flatten]] void compute_branch_powers(const grid::ZonePlan& plan, const estimation::ZoneResult& result,
                                            ZoneState& state) {
  for (Index index = 0; index < plan.branches.size(); ++index) {
    const grid::PlanBranch& branch = plan.branches[index];
    // A published angle and an unpublished one are in different frames.
    if (!branch.is_closed() ||
        has_angle(result.buses[*branch.ends[0].bus]) == has_angle(result.buses[*branch.ends[1].bus])) {
      const Complex correction = state.branch_errors.empty() ? 0 : state.branch_errors[index].current_correction;
      const auto entries = std::ranges::equal_range(result.ratio_errors, index, {}, &estimation::RatioError::branch);
      const double ratio_error = entries.empty() ? 0 : entries.front().error;
      state.branch_powers[index] = {compute_end_power(branch, 0, state.voltages, correction, ratio_error),
                                    compute_end_power(branch, 1, state.voltages, correction, ratio_error)};
    }
  }
  for (const Index index : result.undetermined_branches) {
    state.branch_powers[index] = {};
  }
}

// Returns the index of the first node of `bus`, or of the next bus that has one.
Index find_first_node(const grid::ZonePlan& plan, Index bus) {
  return std::ranges::lower_bound(plan.nodes, bus, {}, &grid::PlanNode::bus) - plan.nodes.begin();
}

Index find_node(const grid::ZonePlan& plan, const grid::BranchEnd& end) {
  const auto first = plan.nodes.begin() + find_first_node(plan, *end.bus);
  return std::ranges::find(first, plan.nodes.end(), end.node_id, &grid::PlanNode::id) - plan.nodes.begin();
}

// Also sets the powers of the shunts.
void compute_node_outflows(const grid::ZonePlan& plan, const estimation::ZoneResult& result, ZoneState& state) {
  std::ranges::fill(state.node_outflows, Complex{});
  for (Index branch = 0; branch < plan.branches.size(); ++branch) {
    // The to end of a leg is the star point, which has no node.
    for (std::size_t end = 0; end < (is_leg(plan.branches[branch]) ? 1U : 2U); ++end) {
      if (const grid::BranchEnd& terminal = plan.branches[branch].ends[end]; is_owned(plan, terminal)) {
        add_term(state.node_outflows.at(find_node(plan, terminal)), state.branch_powers[branch][end]);
      }
    }
  }
  for (Index index = 0; index < plan.appliances.size(); ++index) {
    const grid::PlanAppliance& appliance = plan.appliances[index];
    if (appliance.kind != grid::ApplianceKind::kShunt) {
      continue;
    }
    OptionalComplex& power = state.appliance_powers[index];
    if (is_appliance_energized(plan, result, index)) {
      const OptionalComplex& voltage = state.voltages[plan.nodes[appliance.node].bus];
      power = voltage ? OptionalComplex(std::norm(*voltage) * std::conj(appliance.admittance)) : std::nullopt;
    }
    for (const auto& error :
         std::ranges::equal_range(result.shunt_errors, index, {}, &estimation::ShuntError::appliance)) {
      add_term(power, Complex(error.power));
    }
    if (power != Complex{}) {
      add_term(state.node_outflows.at(appliance.node), power);
    }
  }
}

}  // namespace

Complex compute_end_current(const grid::PlanBranch& branch, std::size_t end, const std::array<Complex, 2>& voltages,
                            Complex current_correction) {
  return compute_current(branch, end, voltages, current_correction,
                         ((branch.get_actual_ratio() - branch.ratio) / branch.ratio).real());
}

void check_result_matches_plan(const grid::ZonePlan& plan, const estimation::ZoneResult& result) {
  const std::size_t expected_bus_count = result.status == estimation::ZoneStatus::kStale ? 0 : plan.buses.size();
  if (result.id != plan.id || result.buses.size() != expected_bus_count) {
    throw InputError("result of zone {} has {} buses, but the plan of zone {} requires {}", result.id,
                     result.buses.size(), plan.id, expected_bus_count);
  }
  if (!result.branch_errors.empty() && result.branch_errors.size() != plan.branches.size()) {
    throw InputError("result of zone {} has {} branch errors, but its plan has {} branches", result.id,
                     result.branch_errors.size(), plan.branches.size());
  }
  for (const estimation::RejectedValue& value : result.rejected_values) {
    check_stored_index("rejected_sensor", value.sensor, plan.sensors.size());
  }
  for (const Index branch : result.undetermined_branches) {
    check_stored_index("undetermined_branches", branch, plan.branches.size());
  }
}

ZoneState compute_branch_state(const grid::ZonePlan& plan, const estimation::ZoneResult& result) {
  check_result_matches_plan(plan, result);
  prefetch_range(result.buses);
  prefetch_range(plan.branches);
  prefetch_range(plan.buses);
  prefetch_range(result.branch_errors);
  ZoneState state{.voltages = convert_voltages(plan, result), .branch_errors = result.branch_errors};
  state.branch_powers.resize(plan.branches.size());
  if (result.status != estimation::ZoneStatus::kStale) {
    compute_branch_powers(plan, result, state);
  }
  return state;
}

ZoneState compute_zone_state(const grid::ZonePlan& plan, const estimation::ZoneResult& result,
                             std::span<const grid::Reading> readings) {
  ZoneState state = compute_branch_state(plan, result);
  if (!readings.empty() && readings.size() != plan.sensors.size()) {
    throw InputError("zone {} has {} sensors, but {} readings", plan.id, plan.sensors.size(), readings.size());
  }
  const Index owned_node_count = find_first_node(plan, plan.owned_bus_count);
  state.appliance_powers.resize(plan.appliances.size());
  state.node_injections.resize(owned_node_count);
  state.node_outflows.resize(owned_node_count);
  if (result.status != estimation::ZoneStatus::kStale) {
    std::ranges::fill(state.appliance_powers, Complex{});
    compute_node_outflows(plan, result, state);
    allocate_injections(plan, result, readings, state);
  }
  return state;
}

}  // namespace gridse::results
