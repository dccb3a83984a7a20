#pragma once

// Unlike std::abs and complex division, these use only operations that IEEE 754 rounds exactly, so that they return the
// same bits on every machine.

#include <cmath>

#include "grid/types.h"

namespace gridse::power_flow {

inline double compute_magnitude(Complex phasor) { return std::sqrt(std::norm(phasor)); }
inline Complex compute_reciprocal(Complex value) { return std::conj(value) / std::norm(value); }
// Returns 0 at a voltage of 0.
inline Complex convert_to_current(Complex power, Complex voltage) {
  return voltage == 0.0 ? 0 : std::conj(power * compute_reciprocal(voltage));
}

}  // namespace gridse::power_flow
