#pragma once

// Finds the conductors that no source reaches, but whose voltage is not 0. An open phase gets one through the loads and
// coils between it and the other phases, or through its capacitance if nothing ties it to ground.

#include "power_flow/circuit.h"

namespace gridse::conductors {

// The closed parts of a circuit that its SupplyTracer lacks. An index can be power_flow::kGroundIndex.
struct Connections {
  std::vector<std::array<Index, 2>> wires;
  std::vector<std::array<Index, 2>> legs;  // of the appliances
  // Those that a shunt joins to ground.
  std::vector<Index> shunted_conductors;
  std::vector<Index> neutrals;
  // The de-energized phases that run beside an energized one.
  std::vector<Index> exposed_conductors;
};

// `is_energized` and the result have a flag for each conductor of the circuit.
std::vector<bool> find_backfed_conductors(const power_flow::SupplyTracer& tracer, const std::vector<bool>& is_energized,
                                          const Connections& connections);

}  // namespace gridse::conductors
