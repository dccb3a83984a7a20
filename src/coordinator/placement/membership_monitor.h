#pragma once

// Completes the membership changes that operators start.
//
//   joining  -> active    a worker is in the placement; a store answers
//   draining -> removed   a worker has left the placement; every active store has all copies that belong on it

#include "coordinator/coordinator_context.h"

namespace gridse::protocol {

// Called once per kProbeTimeout.
void complete_membership_changes(CoordinatorContext& context);

}  // namespace gridse::protocol
