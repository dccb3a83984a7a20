#pragma once

// The currents of a solved circuit.

#include "power_flow/solver.h"

namespace gridse::power_flow {

// Returns the current into each port of the circuit. Links that form a loop share a current as equal impedances do.
std::vector<Complex> compute_port_currents(const Solver& solver, const Inputs& inputs,
                                           std::span<const Complex> voltages);

}  // namespace gridse::power_flow
