#pragma once

// The errors of a symmetric sensor. A measured value is one complex number in SI units: the line-to-line voltage
// phasor, P + jQ, or the current phasor.

#include <string_view>

#include "grid/components.h"
#include "synthetic/numerics/random.h"

namespace gridse::synthetic {

// Adds Gaussian noise with exactly the variances that PGM derives from the sensor's sigmas: independent in magnitude
// and angle for a voltage, and in the real and imaginary parts for a power or a current.
Complex add_noise(const grid::Sensor& sensor, double u_rated, Complex true_value, Random& random);

// Returns the larger error of the sensor's one or two values, in standard deviations.
double compute_normalized_error(const grid::Sensor& sensor, double u_rated, Complex true_value, Complex value);

// Returns the sensor's measured attributes, rounded to well below its sigmas.
grid::SensorValues convert_to_attributes(const grid::Sensor& sensor, Complex value);

// Rounds the result of convert_to_attributes to the resolution of a meter or an RTU. That of a phasor unit is
// unchanged.
void round_to_meter_resolution(const grid::Sensor& sensor, double u_rated, grid::SensorValues& values);

enum class GrossErrorKind : std::uint8_t {
  kSpike,
  kReversedSign,
  kRatioSqrt3,
  kRatio1000,
  kZero,
  kFrozen,
  kClockOffset,
  kGain,
  kScale,
};

std::string_view get_gross_error_name(GrossErrorKind kind);

// Both draw uniformly from the kinds that can affect `sensor`.
GrossErrorKind draw_gross_error_kind(const grid::Sensor& sensor, Random& random);
GrossErrorKind draw_persistent_fault_kind(const grid::Sensor& sensor, Random& random);

// `frozen_value` is what the sensor read at another operating point.
Complex add_gross_error(GrossErrorKind kind, const grid::Sensor& sensor, double u_rated, Complex value,
                        Complex frozen_value, Random& random);

}  // namespace gridse::synthetic
