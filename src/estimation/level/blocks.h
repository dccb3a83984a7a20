#pragma once

// The rows of a problem's linearization. Block i is measurement i; the children's factors follow the measurements.

#include "estimation/level/problem.h"

namespace gridse::estimation {

// Each weight is 1 / sigma of a step in pu of voltage; 0 disables it. Either one selects the children's damped rows.
struct Damping {
  double difference_weight = 0;  // between the buses of one block
  double injection_weight = 0;   // of the voltage that an unmeasured injection drops, rather than of its step
};

struct Blocks {
  MatrixList<double> rows;
  std::vector<std::uint8_t> is_active;
};

// Overwrites `blocks`.
void linearize_problem(const Problem& problem, Linearization linearization, Damping damping, Blocks& blocks);

}  // namespace gridse::estimation
