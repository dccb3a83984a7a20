#pragma once

#include "power_flow/circuit.h"

namespace gridse::conductors {

// Returns a flag for each conductor of `circuit`, which is that of `network`. It is set if a source, a winding or a
// shunt other than a capacitor ties the conductor's galvanic network to ground.
std::vector<bool> find_grounded_conductors(const grid::Network& network, const grid::ElementIndex& index,
                                           const power_flow::Circuit& circuit);

}  // namespace gridse::conductors
