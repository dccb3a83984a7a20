#pragma once

#include "grid/couplings.h"

namespace gridse::grid {

// Whether two conductors of a node are the halves of a center-tapped winding, and not two phases.
inline bool are_opposite_phases(const PlanConductor& first, const PlanConductor& second) {
  // The sum of two phases has the magnitude of one.
  return std::abs(first.no_load_voltage + second.no_load_voltage) < std::abs(first.no_load_voltage) / 2;
}

}  // namespace gridse::grid
