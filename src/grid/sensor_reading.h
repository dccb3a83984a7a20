#pragma once

#include "grid/components.h"
#include "grid/reading.h"

namespace gridse::grid {

// Converts the SI values of a validated sensor by PGM's rules for a balanced calculation. `u_rated` is the rated
// voltage of the node at the measured terminal. A sensor without measured values yields Reading{}.
Reading compute_reading(const Sensor& sensor, double u_rated);

}  // namespace gridse::grid
