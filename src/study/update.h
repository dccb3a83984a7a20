#pragma once

// The changes of a study: a topology change, whose loads and generators may also have p_specified and q_specified.

#include "grid/topology_change.h"
#include "power_flow/circuit.h"

namespace gridse::study {

struct PowerChange {
  grid::ElementLocation element;
  // Active and reactive, in the appliance's own direction, and by phase. A symmetric appliance has its total in the
  // first. An empty value stays as it was estimated.
  std::array<std::array<std::optional<double>, grid::kPhaseCount>, 2> powers;
};

struct Update {
  grid::TopologyChange change;
  std::vector<PowerChange> powers;
};

// Returns the update of a request's body, {"update": {...}}. An absent one is empty. Throws InputError.
std::string extract_update_json(std::string_view body);
// Throws InputError.
Update parse_update(std::string_view update_json, const grid::Network& network, const grid::ElementIndex& index);

// `powers` is by index into Circuit::loads.
void apply_power_change(const PowerChange& change, const power_flow::Circuit& circuit, std::vector<Complex>& powers);

}  // namespace gridse::study
