#pragma once

// How far a real grid and its sensors are from their model. docs/estimator.md says where each value enters.

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace gridse::grid {

// The numeric values are stored. Append only: a shorter stored list continues with the starting values.
enum class Tolerance : std::uint8_t {
  // The relative error that the resistances of all lines share, such as that of their temperature.
  kResistance,
  // Relative standard deviations.
  kImpedance,
  kRatio,
  kInstrument,
  kHeldVoltage,
  kHeldPower,
  kCommonLoad,
  kCommonGeneration,
  // Probabilities.
  kSensorFault,
  kTapFault,
  kShuntFault,
  // What remains of kImpedance, kRatio and kInstrument in an element with a calibration.
  kCalibratedImpedance,
  kCalibratedRatio,
  kCalibratedInstrument,
};

constexpr bool is_probability(Tolerance tolerance) {
  return tolerance >= Tolerance::kSensorFault && tolerance <= Tolerance::kShuntFault;
}

struct ToleranceDefinition {
  std::string_view name;
  double starting_value;
  double maximum;
  double minimum = 0;
};

// By Tolerance.
inline constexpr auto kToleranceDefinitions = std::to_array<ToleranceDefinition>({
    {"resistance", 0, 0.5, -0.5},
    {"impedance", 0.12, 1},
    {"ratio", 0.003, 0.05},
    {"instrument", 0.003, 0.05},
    {"held_voltage", 0.01, 0.1},
    {"held_power", 0.2, 2},
    {"common_load", 0.25, 2},
    {"common_generation", 0.25, 2},
    {"sensor_fault", 0.01, 0.25},
    // Above 1 / 36, a wrong step that no reading shows is within 6 standard deviations.
    {"tap_fault", 0.03, 0.25},
    {"shunt_fault", 0.01, 0.25},
    {"calibrated_impedance", 0.12, 1},
    {"calibrated_ratio", 0.003, 0.05},
    {"calibrated_instrument", 0.003, 0.05},
});
inline constexpr std::size_t kToleranceCount = kToleranceDefinitions.size();

// Starts with the starting values.
struct Tolerances {
  std::array<double, kToleranceCount> values = [] {
    std::array<double, kToleranceCount> starting_values{};
    for (std::size_t index = 0; index < kToleranceCount; ++index) {
      starting_values[index] = kToleranceDefinitions[index].starting_value;
    }
    return starting_values;
  }();

  double operator[](Tolerance tolerance) const { return values[static_cast<std::size_t>(tolerance)]; }
  bool operator==(const Tolerances&) const = default;
};

// The values that a network's root key gridse.tolerances gives, by Tolerance. The others are learned.
using FixedTolerances = std::array<std::optional<double>, kToleranceCount>;

// Returns `tolerances` with the values of `fixed`.
inline Tolerances apply_fixed_tolerances(const FixedTolerances& fixed, Tolerances tolerances = {}) {
  for (std::size_t index = 0; index < kToleranceCount; ++index) {
    tolerances.values[index] = fixed[index].value_or(tolerances.values[index]);
  }
  return tolerances;
}

}  // namespace gridse::grid
