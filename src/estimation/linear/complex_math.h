#pragma once

// Functions of complex numbers that give the same bits on every CPU, unlike the C library's.

#include <cmath>
#include <span>

#include "grid/types.h"

namespace gridse::estimation {

constexpr double square(double value) { return value * value; }

// Without the overflow protection of std::abs and std::norm, which costs ten times as much.
inline double compute_squared_magnitude(Complex value) { return square(value.real()) + square(value.imag()); }
inline double compute_magnitude(Complex value) { return std::sqrt(compute_squared_magnitude(value)); }

// Returns the number of magnitude 1 with the angle of `value`.
inline Complex normalize(Complex value) {
  const double magnitude = compute_magnitude(value);
  return magnitude > 0 ? value / magnitude : 1;
}

// std::arg to within 5e-16 rad, in a third of its time.
double compute_angle(Complex value);
// Returns exp(j angle).
Complex create_rotor(double angle);
// Returns the equivalent angle between -pi and pi.
double wrap_angle(double angle);
// std::log and std::exp to within 1e-9. The logarithm of a negative number is NaN.
double compute_logarithm(double value);
double compute_exponential(double exponent);
// Returns the logarithm of the sum of the two exponentials.
double add_logarithms(double first, double second);
// Returns the rotor with the median angle, or 1 if there is none.
Complex compute_median_rotor(std::span<const Complex> rotors);

}  // namespace gridse::estimation
