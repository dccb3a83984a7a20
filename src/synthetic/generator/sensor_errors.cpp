#include "synthetic/generator/sensor_errors.h"

#include <algorithm>

namespace gridse::synthetic {
namespace {

using grid::Quantity;

Quantity get_quantity(const grid::Sensor& sensor) { return grid::get_quantity(sensor.component); }
bool has_two_values(const grid::Sensor& sensor) { return sensor.phases[0].measured[1].has_value(); }

// Whether its errors are those of a magnitude and an angle, and not of a real and an imaginary part.
bool is_polar(const grid::Sensor& sensor) {
  return get_quantity(sensor) == Quantity::kVoltage || !has_two_values(sensor);
}

Complex multiply_parts(Complex first, Complex second) {
  return {first.real() * second.real(), first.imag() * second.imag()};
}

double compute_cosine_squared(Complex phasor) {
  return phasor == 0.0 ? 1 : phasor.real() * phasor.real() / std::norm(phasor);
}

// PGM's second-order conversion of polar sigmas to the sigmas of the real and imaginary parts.
Complex compute_current_sigmas(const grid::Sensor& sensor, double magnitude_squared, double cosine_squared) {
  const auto [magnitude_sigma, angle_sigma] = sensor.phases[0].component_sigma;
  const double magnitude_variance = magnitude_sigma.value() * magnitude_sigma.value();
  const double angle_variance = angle_sigma.value() * angle_sigma.value();
  const double radial = magnitude_variance + magnitude_squared * angle_variance * angle_variance / 2;
  const double tangential = (magnitude_squared + magnitude_variance) * angle_variance;
  return {std::sqrt(radial * cosine_squared + tangential * (1 - cosine_squared)),
          std::sqrt(tangential * cosine_squared + radial * (1 - cosine_squared))};
}

// Returns the sigmas of the sensor's two independent errors, as the real and imaginary parts.
Complex compute_sigmas(const grid::Sensor& sensor, double u_rated, Complex value) {
  const auto& [measured, sigma, component_sigma] = sensor.phases[0];
  if (get_quantity(sensor) == Quantity::kVoltage) return {sigma.value(), sigma.value() / u_rated};
  if (is_polar(sensor)) return {component_sigma[0].value(), 1};
  if (get_quantity(sensor) == Quantity::kCurrent) {
    return compute_current_sigmas(sensor, std::norm(value), compute_cosine_squared(value));
  }
  if (sigma) return Complex(*sigma, *sigma) / std::numbers::sqrt2;
  return {component_sigma[0].value(), component_sigma[1].value()};
}

// PGM derives a current's sigmas from the reading, whose angle is far from the true one if the current is small. So
// this solves reading = current + sigmas(reading) * normalized_errors, by bisection on the reading's squared cosine.
// The sigmas depend only weakly on the reading's magnitude, which a fixed-point iteration finds.
Complex add_current_errors(const grid::Sensor& sensor, Complex current, Complex normalized_errors) {
  constexpr int kBisectionCount = 32;
  constexpr int kMagnitudeIterationCount = 4;
  Complex reading = current;
  double lower = 0;
  double upper = 1;
  for (int bisection = 0; bisection < kBisectionCount; ++bisection) {
    const double middle = (lower + upper) / 2;
    for (int iteration = 0; iteration < kMagnitudeIterationCount; ++iteration) {
      reading = current + multiply_parts(compute_current_sigmas(sensor, std::norm(reading), middle), normalized_errors);
    }
    (compute_cosine_squared(reading) > middle ? lower : upper) = middle;
  }
  return reading;
}

Complex add_normalized_errors(const grid::Sensor& sensor, double u_rated, Complex value, Complex normalized_errors) {
  if (get_quantity(sensor) == Quantity::kCurrent && !is_polar(sensor))
    return add_current_errors(sensor, value, normalized_errors);
  const Complex errors = multiply_parts(compute_sigmas(sensor, u_rated, value), normalized_errors);
  if (get_quantity(sensor) == Quantity::kPower) return value + errors;
  const double magnitude = compute_magnitude(value) + errors.real();
  return has_two_values(sensor) ? magnitude * make_unit_phasor(compute_angle(value) + errors.imag()) : magnitude;
}

// Returns the steps per SI unit of the sensor's two values, or std::nullopt for a phasor unit.
std::optional<std::array<double, 2>> get_meter_steps(const grid::Sensor& sensor, double u_rated) {
  const bool is_low_voltage = u_rated < 1e3;
  if (get_quantity(sensor) == Quantity::kVoltage) {
    if (has_two_values(sensor)) return std::nullopt;
    return std::array{is_low_voltage ? 10 : 0.1, 1.0};
  }
  if (get_quantity(sensor) == Quantity::kCurrent) {
    if (sensor.angle_measurement_type == grid::AngleType::kGlobal) return std::nullopt;
    return std::array{10.0, 1e3};
  }
  const bool is_flow = sensor.measured_terminal_type == grid::TerminalType::kBranchFrom ||
                       sensor.measured_terminal_type == grid::TerminalType::kBranchTo;
  const double resolution = (is_flow ? 100 : 1) * (is_low_voltage ? 1 : 10);
  return std::array{1 / resolution, 1 / resolution};
}

// Adds the kinds that need a sign or an angle to `kinds`, and draws one.
GrossErrorKind draw_applicable_kind(const grid::Sensor& sensor, std::vector<GrossErrorKind> kinds, Random& random) {
  if (has_two_values(sensor)) {
    kinds.push_back(GrossErrorKind::kReversedSign);
    if (get_quantity(sensor) != Quantity::kPower) kinds.push_back(GrossErrorKind::kClockOffset);
  }
  return random.draw_element(kinds);
}

}  // namespace

Complex add_noise(const grid::Sensor& sensor, double u_rated, Complex true_value, Random& random) {
  return add_normalized_errors(sensor, u_rated, true_value, random.draw_normal_pair());
}

double compute_normalized_error(const grid::Sensor& sensor, double u_rated, Complex true_value, Complex value) {
  Complex errors = value - true_value;
  if (is_polar(sensor)) {
    errors = {compute_magnitude(value) - compute_magnitude(true_value),
              has_two_values(sensor) ? wrap_angle(compute_angle(value) - compute_angle(true_value)) : 0};
  }
  const Complex sigmas = compute_sigmas(sensor, u_rated, value);
  return std::max(std::abs(errors.real()) / sigmas.real(), std::abs(errors.imag()) / sigmas.imag());
}

grid::SensorValues convert_to_attributes(const grid::Sensor& sensor, Complex value) {
  if (get_quantity(sensor) == Quantity::kPower) {
    return {.measured = {quantize_value(value.real(), 100), quantize_value(value.imag(), 100)}};
  }
  grid::SensorValues values{.measured = {quantize_value(compute_magnitude(value), 1e4)}};
  if (has_two_values(sensor)) values.measured[1] = quantize_value(compute_angle(value), 1e7);
  return values;
}

void round_to_meter_resolution(const grid::Sensor& sensor, double u_rated, grid::SensorValues& values) {
  const std::optional<std::array<double, 2>> steps = get_meter_steps(sensor, u_rated);
  for (std::size_t part = 0; steps && part < values.measured.size(); ++part) {
    std::optional<double>& value = values.measured[part];
    // The second rounding removes the error of dividing by an inexact step count such as 0.1.
    if (value) value = quantize_value(quantize_value(*value, (*steps)[part]), 1e3);
  }
}

std::string_view get_gross_error_name(GrossErrorKind kind) {
  constexpr std::array kNames{"spike",  "reversed_sign", "ratio_sqrt3", "ratio_1000", "zero",
                              "frozen", "clock_offset",  "gain",        "scale"};
  return kNames.at(static_cast<std::size_t>(kind));
}

GrossErrorKind draw_gross_error_kind(const grid::Sensor& sensor, Random& random) {
  using enum GrossErrorKind;
  return draw_applicable_kind(sensor, {kSpike, kRatioSqrt3, kRatio1000, kZero, kFrozen}, random);
}

GrossErrorKind draw_persistent_fault_kind(const grid::Sensor& sensor, Random& random) {
  using enum GrossErrorKind;
  return draw_applicable_kind(sensor, {kGain, kRatioSqrt3, kScale, kZero, kFrozen}, random);
}

Complex add_gross_error(GrossErrorKind kind, const grid::Sensor& sensor, double u_rated, Complex value,
                        Complex frozen_value, Random& random) {
  const double sign = random.draw_sign();
  switch (kind) {
    case GrossErrorKind::kSpike: {
      const Complex direction = is_polar(sensor) ? sign : random.draw_unit_phasor();
      return add_normalized_errors(sensor, u_rated, value, direction * random.draw_uniform(10, 50));
    }
    case GrossErrorKind::kReversedSign:
      return -value;
    case GrossErrorKind::kRatioSqrt3:
      return sign > 0 ? value * std::numbers::sqrt3 : value / std::numbers::sqrt3;
    case GrossErrorKind::kRatio1000:
      return sign > 0 ? value * 1e3 : value / 1e3;
    case GrossErrorKind::kFrozen:
      return frozen_value;
    case GrossErrorKind::kClockOffset:  // 0.1 to 3 ms at 50 Hz
      return value * make_unit_phasor(sign * random.draw_uniform(0.03, 1));
    case GrossErrorKind::kGain:
      return value *
             compute_exp(sign * random.draw_uniform(0.03, get_quantity(sensor) == Quantity::kVoltage ? 0.08 : 1));
    case GrossErrorKind::kScale:
      return value * compute_exp(sign * random.draw_uniform(0, 3 * std::numbers::ln10));
    case GrossErrorKind::kZero:
      break;
  }
  return 0;
}

}  // namespace gridse::synthetic
