#pragma once

#include "calibration/calibration.h"
#include "grid/network.h"

namespace gridse::calibration {

// Returns `network` with the corrections that power-grid-model's attributes can express (docs/calibration.md#files).
grid::Network correct_network(const Calibration& calibration, grid::Network network);

}  // namespace gridse::calibration
