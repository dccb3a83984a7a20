#pragma once

// A network whose ordinary power flow reproduces an estimate, for other programs.

#include "study/base_case.h"

namespace gridse::study {

// Returns the network of a balanced base case with the estimated powers and source voltages. The estimated errors of
// the branches become those of their impedances and ratios. Throws StudyError if it is per phase.
grid::Network fit_network(const BaseCase& base, const grid::ElementIndex& index);

}  // namespace gridse::study
