#pragma once

// Copies the results of zones to the conductors and ports of the network's circuit.

#include "study/base_case.h"

namespace gridse::study {

// Reverses the status of each shunt that the readings or the calibration contradict.
void apply_shunt_statuses(std::span<const EstimatedZone> zones, const grid::ElementIndex& index,
                          grid::Network& network);

// Moves each tap that the readings or the calibration contradict, and sets `tap_offsets`.
void apply_tap_offsets(std::span<const EstimatedZone> zones, const grid::ElementIndex& index, BaseCase& base);

// Sets `state`, with NaN for all that the estimate leaves open, and the members from `buses` on. It includes the flows
// and angles that are not published because they rest on priors.
void set_estimated_state(std::span<const EstimatedZone> zones, const grid::ElementIndex& index, BaseCase& base);

}  // namespace gridse::study
