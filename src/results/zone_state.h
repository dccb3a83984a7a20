#pragma once

// The per-unit voltages and powers at one zone's elements, from which flows.h and residuals.h derive SI values.
// An empty value is one that the estimate does not determine.

#include <algorithm>
#include <span>

#include "estimation/result.h"
#include "grid/plan.h"
#include "grid/reading.h"

namespace gridse::results {

using OptionalComplex = std::optional<Complex>;

// Adds factor * term to `sum`. A sum with an empty term is empty.
inline void add_term(OptionalComplex& sum, const OptionalComplex& term, double factor = 1) {
  sum = sum && term ? OptionalComplex(*sum + factor * *term) : std::nullopt;
}

// Converts an appliance's own sign convention to that of an injection, and back.
constexpr double get_injection_sign(grid::ApplianceKind kind) {
  return kind == grid::ApplianceKind::kSource || kind == grid::ApplianceKind::kGenerator ? 1 : -1;
}

inline bool is_leg(const grid::PlanBranch& branch) { return branch.kind >= grid::BranchKind::kLeg1; }

inline bool is_owned(const grid::ZonePlan& plan, const grid::BranchEnd& end) {
  return end.bus && *end.bus < plan.owned_bus_count;
}

inline bool is_energized(const grid::ZonePlan& plan, const grid::BranchEnd& end) {
  return end.is_closed && end.bus && plan.buses[*end.bus].is_energized;
}

inline bool is_energized(const grid::ZonePlan& plan, const grid::PlanNode& node) {
  return plan.buses[node.bus].is_energized;
}

inline bool is_appliance_energized(const grid::ZonePlan& plan, const estimation::ZoneResult& result, Index index) {
  const grid::PlanAppliance& appliance = plan.appliances[index];
  return appliance.is_connected != std::ranges::binary_search(result.wrong_status_shunts, index) &&
         is_energized(plan, plan.nodes[appliance.node]);
}

struct ZoneState {
  std::vector<OptionalComplex> voltages;                      // by bus
  std::vector<std::array<OptionalComplex, 2>> branch_powers;  // by branch and end, into the branch
  std::span<const estimation::BranchError> branch_errors;     // those of the result
  std::vector<OptionalComplex> appliance_powers;              // by appliance, in its own sign
  // The next two cover the nodes of owned buses. Their difference leaves the node through merged links.
  std::vector<OptionalComplex> node_injections;  // of sources, generators and loads
  std::vector<OptionalComplex> node_outflows;    // into branches and shunts
};

// Throws InputError if `result` does not belong to `plan`.
void check_result_matches_plan(const grid::ZonePlan& plan, const estimation::ZoneResult& result);

// Sets only `voltages`, `branch_powers` and `branch_errors`.
ZoneState compute_branch_state(const grid::ZonePlan& plan, const estimation::ZoneResult& result);
// The arguments are as in results/flows.h.
ZoneState compute_zone_state(const grid::ZonePlan& plan, const estimation::ZoneResult& result,
                             std::span<const grid::Reading> readings);

// Returns the current into `branch` at `end`. The voltage of an open end is 0. `branch` has its calibration.
Complex compute_end_current(const grid::PlanBranch& branch, std::size_t end, const std::array<Complex, 2>& voltages,
                            Complex current_correction);

}  // namespace gridse::results
