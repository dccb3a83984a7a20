#pragma once

// What a calibration adds to a plan. docs/calibration.md#how-a-calibration-changes-the-rows defines each value.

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

}  // namespace gridse::grid
