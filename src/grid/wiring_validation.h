#pragma once

#include "grid/network.h"
#include "grid/violation.h"

namespace gridse::grid {

// Checks that each wiring suits its element, and that the element has the parameters that the wiring needs.
void validate_wirings(const Network& network, const ElementIndex& index, ViolationList& violations);

}  // namespace gridse::grid
