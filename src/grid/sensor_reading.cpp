#include "grid/sensor_reading.h"

#include <numbers>

#include "grid/planning/branch_model.h"

namespace gridse::grid {
namespace {

// An absent value enters the formulas as NaN, so that all that depends on it comes out as not delivered.
constexpr double kAbsent = std::numeric_limits<double>::quiet_NaN();
constexpr double kInfinity = std::numeric_limits<double>::infinity();
// Adding `phase * kPhaseShift` to the angles of a positive-sequence system aligns them with phase a.
constexpr double kPhaseShift = 2 * std::numbers::pi / 3;

double square(double value) { return value * value; }

// Unlike std::polar, this accepts the negative magnitude that a faulty sensor may report.
Complex make_phasor(double magnitude, double angle) {
  return {magnitude * std::cos(angle), magnitude * std::sin(angle)};
}

Reading convert_voltage(const Sensor& sensor, double u_rated) {
  const SensorValues& first = sensor.phases.front();
  const bool is_symmetric = sensor.phases.size() == 1;
  const double base = is_symmetric ? u_rated : u_rated / std::numbers::sqrt3;
  double magnitude = first.measured[0].value_or(kAbsent);
  double angle = first.measured[0] ? first.measured[1].value_or(kAbsent) : kAbsent;
  if (!is_symmetric) {
    double mean_magnitude = 0;
    Complex positive_sequence;
    for (double shift = 0; const SensorValues& phase : sensor.phases) {
      const double share = phase.measured[0].value_or(kAbsent) / kPhaseCount;
      mean_magnitude += share;
      positive_sequence += make_phasor(share, phase.measured[1].value_or(kAbsent) + shift);
      shift += kPhaseShift;
    }
    angle = std::arg(positive_sequence);
    magnitude = std::isnan(angle) ? mean_magnitude : std::abs(positive_sequence);
  }
  const double variance = square(first.sigma.value_or(kAbsent) / base);
  return {{magnitude / base, angle}, {variance, variance}};
}

// Per-unit values and variances are both averaged over the phases.
Reading convert_power(const Sensor& sensor) {
  const auto phase_count = static_cast<double>(sensor.phases.size());
  const double base = kBasePower / phase_count;
  const double default_variance = square(sensor.phases.front().sigma.value_or(kAbsent) / base) / 2;
  Reading reading{{0, 0}, {0, 0}};
  for (const SensorValues& phase : sensor.phases) {
    for (std::size_t part = 0; part < 2; ++part) {
      const std::optional<double>& sigma = phase.component_sigma[part];
      reading.value[part] += phase.measured[part].value_or(kAbsent) / kBasePower;
      reading.variance[part] += (sigma ? square(*sigma / base) : default_variance) / phase_count;
    }
  }
  if (!reading.is_usable(0) || !reading.is_usable(1)) {
    reading.variance.fill(kInfinity);
  }
  return reading;
}

// The variances of a phasor's rectangular parts are expanded to second order in the sigmas. Local angles are relative
// to their own phase's voltage, so they are averaged without a shift.
Reading convert_current(const Sensor& sensor, double u_rated) {
  // Scaling the base by the phase count turns the sums below into means.
  const double base = static_cast<double>(sensor.phases.size()) * compute_base_current(u_rated);
  const auto& [magnitude_sigma, angle_sigma] = sensor.phases.front().component_sigma;
  const double magnitude_variance = square(magnitude_sigma.value_or(kAbsent) / base);
  const double angle_variance = square(angle_sigma.value_or(kAbsent));
  Reading reading{{0, 0}, {0, 0}};
  for (double shift = 0; const SensorValues& phase : sensor.phases) {
    const double magnitude = phase.measured[0].value_or(kAbsent) / base;
    const Complex direction = make_phasor(1, phase.measured[1].value_or(kAbsent) + shift);
    const double radial_variance = magnitude_variance + square(magnitude * angle_variance) / 2;
    const double tangential_variance = (square(magnitude) + magnitude_variance) * angle_variance;
    reading.value[0] += magnitude * direction.real();
    reading.value[1] += magnitude * direction.imag();
    reading.variance[0] += radial_variance * square(direction.real()) + tangential_variance * square(direction.imag());
    reading.variance[1] += radial_variance * square(direction.imag()) + tangential_variance * square(direction.real());
    shift += sensor.angle_measurement_type == AngleType::kGlobal ? kPhaseShift : 0;
  }
  return reading;
}

Reading convert_values(const Sensor& sensor, double u_rated) {
  switch (get_quantity(sensor.component)) {
    case Quantity::kVoltage:
      return convert_voltage(sensor, u_rated);
    case Quantity::kPower:
      return convert_power(sensor);
    default:
      return convert_current(sensor, u_rated);
  }
}

}  // namespace

Reading compute_reading(const Sensor& sensor, double u_rated) {
  const Reading converted = convert_values(sensor, u_rated);
  // Copying only finite numbers leaves every NaN with the same bits, on which digests of readings rely.
  Reading reading;
  for (std::size_t part = 0; part < 2; ++part) {
    if (std::isfinite(converted.value[part])) {
      reading.value[part] = converted.value[part];
      reading.variance[part] = converted.variance[part] > 0 ? converted.variance[part] : kInfinity;
    }
  }
  return reading;
}

}  // namespace gridse::grid
