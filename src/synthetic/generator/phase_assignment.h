#pragma once

#include "synthetic/generator/grid_builder.h"

namespace gridse::synthetic {

// Makes the preset unbalanced. Its medium-voltage grid has three wires, so loads there lie between phases, and lightly
// loaded overhead laterals have two phases. Lightly loaded low-voltage cables have one phase, and so have most
// households and small generators. No lateral that a tie can supply or that supplies a tie loses a phase.
void assign_phases(std::uint64_t seed, GridBuilder& builder);

// Replaces the symmetric sensors of a three-phase network by asymmetric ones of the same relative accuracy.
void convert_sensors_to_phases(grid::Network& network);

}  // namespace gridse::synthetic
