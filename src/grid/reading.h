#pragma once

#include <array>
#include <cmath>
#include <limits>

namespace gridse::grid {

// What one sensor delivered for one snapshot: balanced, per unit, in the sensor's own sign convention.
//
//   sensor    value[0]   value[1]
//   voltage   magnitude  angle in rad
//   power     P          Q
//   current   real part  imaginary part
//
// A default-constructed Reading means that the sensor delivered nothing.
struct Reading {
  // NaN where not delivered.
  std::array<double, 2> value{std::numeric_limits<double>::quiet_NaN(), std::numeric_limits<double>::quiet_NaN()};
  // Positive. Infinite where the value was not delivered or the sensor is switched off.
  std::array<double, 2> variance{std::numeric_limits<double>::infinity(), std::numeric_limits<double>::infinity()};

  [[nodiscard]] bool is_usable(std::size_t component) const { return std::isfinite(variance[component]); }
};

}  // namespace gridse::grid
