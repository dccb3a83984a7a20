#pragma once

// What a calibration adds to a plan. docs/calibration.md#how-a-calibration-changes-the-rows defines each value.

#include <array>

#include "grid/types.h"

namespace gridse::grid {

struct BranchCorrection {
  // Relative to the model's series impedance and ratio.
  std::complex<float> impedance_error;
  float ratio_error = 0;
  // The actual tap position minus the reported one.
  std::int8_t tap_offset = 0;

  bool operator==(const BranchCorrection&) const = default;
};

struct SensorCorrection {
  // The relative gain error, and as its imaginary part the phase error.
  std::complex<float> bias;
  // The actual variance over the stated one.
  float variance_factor = 1;
  // `bias` has been fitted, so the tolerance calibrated_instrument applies.
  bool has_bias = false;
  // Every reading is rejected.
  bool is_faulty = false;

  bool operator==(const SensorCorrection&) const = default;
};

// The prior of an appliance from its meter data, in fractions of its specified power, which is then that of the hour.
struct ApplianceProfile {
  float level = 1;
  float spread = 0;

  bool operator==(const ApplianceProfile&) const = default;
};

// Identifies a row of the estimator: by its sensor, else by its appliance or branch.
struct RowKey {
  Id id = 0;
  std::uint8_t leg = 0;  // 0 to 2 in a three-winding transformer
  // In a per-phase plan, from 1: the phase of a sensor, the leg of an appliance, or the wire of a branch.
  std::uint8_t conductor = 0;

  auto operator<=>(const RowKey&) const = default;
};

// An error of a row that readings showed before they were lost (docs/alarms.md#lost-readings).
struct KeptCause {
  RowKey key;
  // Adds to that of both components of the row, per unit.
  std::array<float, 2> variance{};
  // It also applies to a measured reading, which otherwise replaces the cause.
  bool is_sensor_fault = false;

  bool operator==(const KeptCause&) const = default;
};

}  // namespace gridse::grid
