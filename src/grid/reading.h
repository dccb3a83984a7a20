#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <limits>
#include <string_view>

namespace gridse::grid {

// In decreasing order of trust. The numeric values are stored.
enum class Origin : std::uint8_t {
  kMeasured,  // at the snapshot's time
  kHeld,      // measured earlier
  kPseudo,    // not measured, such as a load profile's value
};

inline constexpr std::array<std::string_view, 3> kOriginNames = {"measured", "held", "pseudo"};

constexpr std::string_view get_origin_name(Origin origin) { return kOriginNames.at(static_cast<std::size_t>(origin)); }

// What gridse has found out about a reading before the estimate. The numeric values are stored.
enum class Qualifier : std::uint8_t {
  kNone,
  kFrozen,       // the value repeats for longer than a working sensor's would (grid/freeze_detector.h)
  kSinglePhase,  // the voltage of one phase; its variance includes kUnbalanceVariance
  kUnbalanced,   // a voltage whose measured phases differ significantly
};

// Of a phase's voltage about the balanced one, where nothing measures the difference. Supply standards tolerate 2 to
// 3%.
inline constexpr double kUnbalanceVariance = 0.03 * 0.03;

// Whether a phase that is `deviation` pu from the balanced voltage, with that `variance`, shows a relevant unbalance.
// The errors of instrument transformers explain less than 0.01 pu.
constexpr bool is_unbalance_significant(double deviation, double variance) {
  return deviation * deviation > std::max(0.01 * 0.01, 4 * 4 * variance);
}

// What one sensor delivered for one snapshot: balanced, per unit, in the sensor's own sign convention.
//
//   sensor    value[0]   value[1]
//   voltage   magnitude  angle in rad
//   power     P          Q
//   current   real part  imaginary part
//   current   magnitude  NaN, if it has no angle
//
// A default-constructed Reading means that the sensor delivered nothing.
struct Reading {
  // NaN where not delivered.
  std::array<double, 2> value{std::numeric_limits<double>::quiet_NaN(), std::numeric_limits<double>::quiet_NaN()};
  // Positive. Infinite where the value was not delivered or the sensor is switched off.
  std::array<double, 2> variance{std::numeric_limits<double>::infinity(), std::numeric_limits<double>::infinity()};
  Origin origin = Origin::kMeasured;  // the least trusted of the sensor's values
  Qualifier qualifier = Qualifier::kNone;
  // The reactive power fell with `step`.
  bool is_step_reactive : 1 = false;
  // `step` is the sum of several falls, or a part of it has returned.
  bool is_step_compound : 1 = false;
  // A working sensor may repeat the measured value (grid/freeze_detector.h). It is not stored.
  bool has_deadband : 1 = false;
  // Use get_origin and set_origins. GCC 12 cannot initialize an aggregate with a bit field of an enumeration.
  std::uint8_t first_origin : 2 = static_cast<std::uint8_t>(Origin::kPseudo);
  std::uint8_t second_origin : 2 = static_cast<std::uint8_t>(Origin::kPseudo);
  // An earlier value[0] minus its successor, if that fall has not been undone (grid/step_detector.h). A sensor that
  // delivered nothing can have one.
  float step = 0;

  [[nodiscard]] bool is_usable(std::size_t component) const { return std::isfinite(variance[component]); }
  [[nodiscard]] bool is_measured() const { return origin == Origin::kMeasured && (is_usable(0) || is_usable(1)); }
  [[nodiscard]] Origin get_origin(std::size_t component) const {
    return std::min(origin, static_cast<Origin>(component == 0 ? first_origin : second_origin));
  }
  // Of value[0] and value[1]. They have an effect if they are more trusted than `origin`.
  void set_origins(Origin first, Origin second) {
    first_origin = static_cast<std::uint8_t>(first);
    second_origin = static_cast<std::uint8_t>(second);
  }
  [[nodiscard]] bool has_mixed_origins() const { return get_origin(0) != origin || get_origin(1) != origin; }

  // Returns what the sensor itself has delivered, with the most trusted origin of that.
  [[nodiscard]] Reading omit_pseudo_components() const {
    if (!has_mixed_origins()) return *this;
    Reading reading{.origin = std::min(get_origin(0), get_origin(1)), .has_deadband = has_deadband};
    for (std::size_t component = 0; component < 2; ++component) {
      if (get_origin(component) == Origin::kPseudo) continue;
      reading.value[component] = value[component];
      reading.variance[component] = variance[component];
    }
    return reading;
  }

  // A frozen value counts as not delivered.
  void drop_if_frozen() {
    if (qualifier == Qualifier::kFrozen) variance.fill(std::numeric_limits<double>::infinity());
  }
};

}  // namespace gridse::grid
