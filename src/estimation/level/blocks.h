#pragma once

// The linearization of a problem: the eliminated laterals, and the trunk's blocks in the order of level/partition.h.

#include "estimation/level/lateral_elimination.h"

namespace gridse::estimation {

// Each weight is 1 / sigma of a step in pu of voltage; 0 disables it. Either one selects the children's damped rows.
struct Damping {
  double difference_weight = 0;  // between the buses of one block of the trunk
  double injection_weight = 0;   // of the voltage that an unmeasured injection drops, rather than of its step

  [[nodiscard]] bool is_enabled() const { return difference_weight > 0 || injection_weight > 0; }
};

// Without damping, an unmeasured injection in a lateral drops a voltage with this standard deviation, in pu.
inline constexpr double kLateralInjectionSigma = 0.3;

struct Blocks {
  LateralElimination laterals;
  MatrixList<double> rows;
  std::vector<std::uint8_t> is_active;
};

// Overwrites `blocks`. Adds the row prior_weight * x = 0 for each unknown x that is not on the border.
void linearize_problem(const Problem& problem, const Partition& partition, Linearization linearization,
                       double prior_weight, Damping damping, Blocks& blocks);

}  // namespace gridse::estimation
