#pragma once

// The currents of a solved circuit.

#include "power_flow/solver.h"

namespace gridse::power_flow {

// Sets the currents of the links' ports, which must be 0, to what the other elements draw from their conductors. Links
// that form a loop share a current as equal impedances do.
void add_tie_currents(const Circuit& circuit, std::vector<Complex>& currents);

// Returns the current into each port of the circuit.
std::vector<Complex> compute_port_currents(const Solver& solver, const Inputs& inputs,
                                           std::span<const Complex> voltages);

}  // namespace gridse::power_flow
