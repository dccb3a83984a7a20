#include "grid/phase_voltages.h"

#include <algorithm>
#include <iterator>

namespace gridse::grid {
namespace {

using Phasor = std::complex<double>;

double square(double value) { return value * value; }
double get_size(const PhaseVoltage& voltage) { return std::abs(voltage.magnitude); }
bool has_angle(const PhaseVoltage& voltage) { return voltage.angle.has_value(); }
double get_shift(const PhaseVoltage& voltage) { return static_cast<double>(voltage.phase) * kPhaseShift; }

// A phase below half of the largest one has an earth fault or a blown fuse.
PhaseVoltages select_live_phases(const PhaseVoltages& voltages) {
  const double minimum_size = get_size(std::ranges::max(voltages, {}, get_size)) / 2;
  PhaseVoltages live_phases;
  std::ranges::copy_if(voltages, std::back_inserter(live_phases),
                       [&](const PhaseVoltage& voltage) { return !(get_size(voltage) < minimum_size); });
  return live_phases;
}

// From two or three phasors, the result is free of their zero sequence.
Phasor compute_positive_sequence(const PhaseVoltages& voltages) {
  const auto get_phasor = [](const PhaseVoltage& voltage, double shift) {
    return make_phasor(voltage.magnitude, voltage.angle.value_or(0) + shift);
  };
  if (voltages.size() == 2) {
    return (get_phasor(voltages[0], 0) - get_phasor(voltages[1], 0)) /
           (make_phasor(1, -get_shift(voltages[0])) - make_phasor(1, -get_shift(voltages[1])));
  }
  Phasor sum;
  for (const PhaseVoltage& voltage : voltages) sum += get_phasor(voltage, get_shift(voltage));
  return sum / static_cast<double>(voltages.size());
}

double compute_mean_magnitude(const PhaseVoltages& voltages) {
  double mean = 0;
  for (const PhaseVoltage& voltage : voltages) mean += voltage.magnitude / static_cast<double>(voltages.size());
  return mean;
}

// The three magnitudes are the distances of the displaced neutral from the corners of an equilateral triangle. With S
// as the sum of their squares and Q as that of their fourth powers, its circumradius V has 6 V² = S + √(3 S² − 6 Q).
double compute_circumradius(const PhaseVoltages& voltages) {
  double square_sum = 0;
  double fourth_power_sum = 0;
  for (const PhaseVoltage& voltage : voltages) {
    square_sum += square(voltage.magnitude);
    fourth_power_sum += square(square(voltage.magnitude));
  }
  return std::sqrt((square_sum + std::sqrt(std::fmax((3 * square(square_sum)) - (6 * fourth_power_sum), 0))) / 6);
}

// It is far above `variance` where the neutral is near the circumcircle, as in an earth fault.
double compute_circumradius_variance(const PhaseVoltages& voltages, double variance) {
  const double circumradius = compute_circumradius(voltages);
  double sum = 0;
  for (std::size_t phase = 0; phase < voltages.size(); ++phase) {
    double largest_change = 0;
    // The slope is unbounded where the radicand is 0, and flat where noise has made it negative.
    for (const double sigma_count : {-4, -2, -1, 1, 2, 4}) {
      PhaseVoltages changed = voltages;
      changed[phase].magnitude += sigma_count * std::sqrt(variance);
      largest_change =
          std::fmax(largest_change, std::abs((compute_circumradius(changed) - circumradius) / sigma_count));
    }
    sum += square(largest_change);
  }
  return sum;
}

double compute_largest_deviation(const PhaseVoltages& voltages, double magnitude) {
  double deviation = 0;
  for (const PhaseVoltage& voltage : voltages)
    deviation = std::fmax(deviation, std::abs(get_size(voltage) - std::abs(magnitude)));
  return deviation;
}

}  // namespace

Reading combine_phase_voltages(const PhaseVoltages& voltages, double variance) {
  const PhaseVoltages live_phases = select_live_phases(voltages);
  const bool has_angles = std::ranges::all_of(live_phases, has_angle);
  Reading reading;
  double& magnitude = reading.value[0];
  if (has_angles) {
    const Phasor phasor = compute_positive_sequence(live_phases);
    reading.value = {std::abs(phasor), std::arg(phasor)};
  } else {
    magnitude = compute_mean_magnitude(live_phases);
  }
  const double deviation = compute_largest_deviation(voltages, magnitude);
  // Two magnitudes can be the legs of a center-tapped transformer, which has one phase.
  const bool may_be_single_phase = live_phases.size() == 1 || (voltages.size() == 2 && !has_angles);
  if (voltages.size() > 1 && is_unbalance_significant(deviation, variance)) {
    reading.qualifier = Qualifier::kUnbalanced;
  } else if (may_be_single_phase) {
    reading.qualifier = Qualifier::kSinglePhase;
  }
  if (reading.qualifier == Qualifier::kUnbalanced && !has_angles && voltages.size() == 3) {
    // With a low phase, a fuse and an earth fault give the same magnitudes at voltages that are over 20% apart.
    const double circumradius = compute_circumradius(voltages);
    if (live_phases.size() == 3 || std::abs(circumradius - 1) < std::abs(magnitude - 1)) {
      magnitude = circumradius;
      variance = std::fmax(variance, compute_circumradius_variance(voltages, variance));
    }
  }
  if (may_be_single_phase) {
    variance += kUnbalanceVariance;
  } else if (voltages.size() == 2) {
    // The unmeasured phase deviates about as much as these.
    variance += square(deviation);
  }
  reading.variance = {variance, variance};
  return reading;
}

}  // namespace gridse::grid
