#pragma once

#include "calibration/calibration.h"
#include "grid/network.h"

namespace gridse::calibration {

inline constexpr std::string_view kPerPhaseNetworkMessage =
    "a per-phase network has no corrected form, because its calibration is by wire";

// Returns `network` with the corrections that power-grid-model's attributes can express (docs/calibration.md#files).
// `resistance` is the tolerance of that name, which all lines share.
grid::Network correct_network(const Calibration& calibration, grid::Network network, double resistance);

}  // namespace gridse::calibration
