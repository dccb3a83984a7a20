#pragma once

#include "simulation/context.h"

namespace gridse::simulation {

// After the recovery, each feeder must have a worker left if any `tolerated_failures` machines or one site failed.
// This check shares no code with the placement.
void check_twins(Context& context);

}  // namespace gridse::simulation
