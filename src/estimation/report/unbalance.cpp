#include "estimation/report/unbalance.h"

namespace gridse::estimation {
namespace {

// The project's smallest relevant error of a magnitude.
constexpr double kRelevantDeviation = 0.005;

// Exceeded with a probability below 1e-4 for any number of terms.
double compute_chi_square_limit(double term_count) { return 14 + (2 * term_count); }

}  // namespace

bool shows_unbalance(const ZoneSolution& solution) {
  using enum grid::Qualifier;
  if (std::ranges::count(solution.readings, kNone, &grid::Reading::qualifier) == std::ssize(solution.readings))
    return false;
  double chi_square = 0;
  double term_count = 0;
  double largest_deviation = 0;
  for (std::size_t index = 0; index < solution.verdicts.size(); ++index) {
    const RowSource& source = solution.circuit->rows[index];
    if (source.sensor == kNoIndex || !solution.verdicts[index].is_used || solution.verdicts[index].is_rejected)
      continue;
    const grid::Reading& reading = solution.readings[source.sensor];
    if (reading.origin == grid::Origin::kPseudo) continue;
    if (reading.qualifier == kUnbalanced) return true;
    if (reading.qualifier != kSinglePhase) continue;
    const VariableSolution& bus = solution.variables[solution.circuit->bus_variables[source.bus]];
    const double deviation = std::abs(reading.value[0] - compute_magnitude(bus.value));
    const double meter_variance = std::fmax(reading.variance[0] - grid::kUnbalanceVariance, 0);
    chi_square += square(deviation) / (meter_variance + square(bus.magnitude_sigma));
    term_count += 1;
    largest_deviation = std::fmax(largest_deviation, deviation);
  }
  return largest_deviation > kRelevantDeviation && chi_square > compute_chi_square_limit(term_count);
}

}  // namespace gridse::estimation
