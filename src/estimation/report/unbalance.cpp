#include "estimation/report/unbalance.h"

namespace gridse::estimation {

bool shows_unbalance(const ZoneSolution& solution) {
  using enum grid::Qualifier;
  if (std::ranges::count(solution.readings, kNone, &grid::Reading::qualifier) == std::ssize(solution.readings))
    return false;
  for (std::size_t index = 0; index < solution.verdicts.size(); ++index) {
    const RowSource& source = solution.circuit->rows[index];
    if (source.sensor == kNoIndex || !solution.verdicts[index].is_used || solution.verdicts[index].is_rejected)
      continue;
    const grid::Reading& reading = solution.readings[source.sensor];
    if (reading.origin == grid::Origin::kPseudo) continue;
    if (reading.qualifier == kUnbalanced) return true;
    if (reading.qualifier != kSinglePhase) continue;
    const VariableSolution& bus = solution.variables[solution.circuit->bus_variables[source.bus]];
    const double meter_variance = std::fmax(reading.variance[0] - grid::kUnbalanceVariance, 0);
    if (grid::is_unbalance_significant(reading.value[0] - compute_magnitude(bus.value),
                                       meter_variance + square(bus.magnitude_sigma)))
      return true;
  }
  return false;
}

}  // namespace gridse::estimation
