#pragma once

#include "grid/components.h"

namespace gridse::grid {

// Returns the line that stands for `line` in a balanced calculation. The neutral is eliminated by Kron
// reduction, and the positive sequence is that of the admittance matrices. The impedance is not finite if a matrix is
// singular or the neutral's entries are incomplete, and c1 is NaN if the capacitances are incomplete.
Line compute_balanced_line(const AsymLine& line);

}  // namespace gridse::grid
