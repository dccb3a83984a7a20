#pragma once

#include "grid/network.h"
#include "grid/violation.h"

namespace gridse::grid {

// Checks that each wiring suits its element, and that the element has the parameters that the wiring needs.
void validate_wirings(const Network& network, const ElementIndex& index, ViolationList& violations);

// Throws InputError if `network` needs per-phase calculations.
void require_balanced_network(const Network& network, std::string_view user);

}  // namespace gridse::grid
