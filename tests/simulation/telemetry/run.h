#pragma once

#include "simulation/run.h"

namespace gridse::simulation {

// Runs two gateways' telemetry, the topology writers and the stores under the seed's faults
// (tests/simulation/README.md). Thread-safe.
RunResult run_telemetry_seed(std::uint64_t seed);

}  // namespace gridse::simulation
