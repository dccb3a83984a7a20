#include "conductors/zone_draft.h"

#include <numbers>

namespace gridse::conductors {
namespace {

// A voltage within this factor of 1 pu needs no scale.
constexpr double kUnitVoltageRatio = 1.25;

}  // namespace

grid::PlanTerms ZoneDraft::list_leg_terms(Id node_id, grid::Leg leg) const {
  grid::PlanTerms terms;
  for (const auto& [number, sign] : {std::pair(leg.first, 1.0), std::pair(leg.second, -1.0)}) {
    if (number == grid::kGround) continue;
    const std::optional<Index> bus = find_bus(node_id, number);
    if (!bus) return {};
    terms.push_back({*bus, sign});
  }
  if (couplings.conductors[terms.front().index].is_neutral) std::ranges::reverse(terms);
  return terms;
}

Complex ZoneDraft::compute_no_load_voltage(const grid::PlanTerms& terms) const {
  Complex voltage;
  for (const auto& [bus, coefficient] : terms) voltage += coefficient * couplings.conductors[bus].no_load_voltage;
  return voltage;
}

bool ZoneDraft::is_energized(const grid::PlanTerms& terms) const {
  return std::ranges::all_of(terms, [&](const grid::PlanTerm& term) { return plan.buses[term.index].is_energized; });
}

// A coarse scale keeps a sensor's reading in the same range under any tap position.
double ZoneDraft::scale_to_unit_voltage(grid::PlanTerms& terms) const {
  const double magnitude = std::abs(compute_no_load_voltage(terms));
  if (std::max(magnitude, 1 / magnitude) < kUnitVoltageRatio) return 1;
  const double scale = 1 / std::min({0.5, 1.5, std::numbers::sqrt3, 2.0}, [&](double first, double second) {
                         return std::abs(first - magnitude) < std::abs(second - magnitude);
                       });
  for (grid::PlanTerm& term : terms) term.coefficient *= scale;
  return scale;
}

}  // namespace gridse::conductors
