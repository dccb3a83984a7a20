#pragma once

// Copies the results of zones to the conductors and ports of the network's circuit.

#include "study/base_case.h"

namespace gridse::study {

// Reverses the status of each shunt that the readings or the calibration contradict.
void apply_shunt_statuses(std::span<const EstimatedZone> zones, const grid::ElementIndex& index,
                          grid::Network& network);

// Sets `state`, with NaN for all that the estimate leaves open, and the members that follow `inputs`.
void set_estimated_state(std::span<const EstimatedZone> zones, const grid::ElementIndex& index, BaseCase& base);

}  // namespace gridse::study
