#pragma once

#include "grid/network.h"
#include "grid/violation.h"

namespace gridse::grid {

// Checks the members of `network` that come from the root key `gridse`.
void validate_extension(const Network& network, const ElementIndex& index, ViolationList& violations);

}  // namespace gridse::grid
