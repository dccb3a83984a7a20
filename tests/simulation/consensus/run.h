#pragma once

#include "simulation/run.h"

namespace gridse::simulation {

// Runs three to five consensus members under the seed's faults (tests/simulation/README.md). Thread-safe.
RunResult run_consensus_seed(std::uint64_t seed);

}  // namespace gridse::simulation
