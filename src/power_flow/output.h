#pragma once

#include <string>

#include "power_flow/solver.h"

namespace gridse::power_flow {

// Returns a PGM sym_output dataset of the equipment, or an asym_output dataset if the circuit is per phase.
std::string format_output(const grid::Network& network, const grid::ElementIndex& index, const Solver& solver,
                          const Inputs& inputs, std::span<const Complex> voltages);

}  // namespace gridse::power_flow
