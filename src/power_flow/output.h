#pragma once

#include <functional>
#include <string>

#include "common/json_writer.h"
#include "power_flow/solver.h"
#include "power_flow/terminal_flows.h"

namespace gridse::power_flow {

// Writes the members of a scenario: one array per component of the equipment. `write_members` adds to each element.
// All that depends on a NaN of `state` is written as null.
void write_equipment(const grid::Network& network, const grid::ElementIndex& index, const Circuit& circuit,
                     const CircuitState& state, JsonWriter& writer,
                     const std::function<void(grid::ElementLocation, Id)>& write_members);

// Returns a PGM sym_output dataset of the equipment, or an asym_output dataset if the circuit is per phase.
std::string format_output(const grid::Network& network, const grid::ElementIndex& index, const Solver& solver,
                          const Inputs& inputs, std::span<const Complex> voltages);

}  // namespace gridse::power_flow
