#pragma once

// The stored form of a per-phase zone's couplings (planning/feeder_plan.proto).

#include "grid/couplings.h"
#include "grid/plan.h"
#include "grid/planning/feeder_plan.pb.h"

namespace gridse::grid {

void encode_couplings(const ZoneCouplings& couplings, stored::ZoneCouplings& message);

// Restores every bit. Throws InputError if a table or an index does not fit `zone`.
ZoneCouplings decode_couplings(stored::ZoneCouplings& message, const ZonePlan& zone);

}  // namespace gridse::grid
