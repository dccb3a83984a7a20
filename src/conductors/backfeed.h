#pragma once

// Finds the conductors that no source reaches, but whose voltage is not 0. An open phase gets one through the loads and
// coils between it and the other phases, or through its capacitance if little ties it to ground.

#include "power_flow/circuit.h"

namespace gridse::conductors {

// A leg of an appliance.
struct LegPath {
  std::array<Index, 2> conductors{};
  double admittance = 0;  // its magnitude in pu, at the specified power; 0 if that is unknown
  bool is_shunt = false;
};

// The closed parts of a circuit that its SupplyTracer lacks. An index can be power_flow::kGroundIndex.
struct Connections {
  std::vector<std::array<Index, 2>> wires;
  std::vector<LegPath> legs;
  // By conductor: the capacitive susceptance to ground of the line whose pin it is, in pu.
  std::span<const float> susceptances;
  std::vector<Index> neutrals;
  // The de-energized phases that run beside an energized one.
  std::vector<Index> exposed_conductors;
};

// `is_energized` and the result have a flag for each conductor of the circuit.
std::vector<bool> find_backfed_conductors(const power_flow::SupplyTracer& tracer, const std::vector<bool>& is_energized,
                                          const Connections& connections);

}  // namespace gridse::conductors
