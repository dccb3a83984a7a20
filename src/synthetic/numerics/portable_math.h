#pragma once

// Elementary functions that return the same bits on every machine.
//
// glibc selects its log, exp, sin and atan2 by CPU feature, and the variants differ in the last bit. These use only
// operations that IEEE 754 rounds exactly. Their relative error is about 1e-15 for arguments of moderate size.

#include <cmath>

#include "power_flow/complex_math.h"

namespace gridse::synthetic {

// Requires x > 0.
double compute_log(double x);
double compute_exp(double x);
// Returns exp(j * angle).
Complex make_unit_phasor(double angle);
// Returns the argument in [-pi, pi], and 0 for 0.
double compute_angle(Complex phasor);
// Returns the equivalent angle in [-pi, pi].
double wrap_angle(double angle);

using power_flow::compute_magnitude;

// Returns the nearest multiple of 1 / steps_per_unit. With a power of ten, the result prints as a short decimal.
inline double quantize_value(double value, double steps_per_unit) {
  return std::rint(value * steps_per_unit) / steps_per_unit;
}

}  // namespace gridse::synthetic
