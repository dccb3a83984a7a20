#pragma once

// Copies the result of a per-phase zone to the conductors and ports of the network's circuit.

#include "estimation/result.h"
#include "grid/plan.h"
#include "power_flow/terminal_flows.h"

namespace gridse::study {

struct PhaseStateBuilder {
  // Sets the voltages of the zone's own conductors. They are NaN where it has none.
  void add_voltages(const grid::ZonePlan& plan, const estimation::ZoneResult& result) const;
  // Requires the voltages of all zones. It leaves the currents of a zone that is not fresh unchanged.
  void add_currents(const grid::ZonePlan& plan, const estimation::ZoneResult& result) const;

  const power_flow::Circuit& circuit;
  const grid::ElementIndex& index;
  power_flow::CircuitState& state;
  std::vector<estimation::BusEstimate>& buses;  // by conductor
};

}  // namespace gridse::study
