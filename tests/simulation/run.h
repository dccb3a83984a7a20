#pragma once

// One simulated run. Its result is a pure function of the seed and of the code.

#include <optional>

#include "simulation/run_log.h"

namespace gridse::simulation {

struct RunResult {
  std::optional<Violation> violation;
  std::string trace;
  Counters counters;
};

// Returns the name of the seed's FaultMode without running it.
std::string_view get_seed_mode(std::uint64_t seed);

// Thread-safe. `traces_messages` changes only the trace.
RunResult run_seed(std::uint64_t seed, bool traces_messages, bool has_many_areas);

}  // namespace gridse::simulation
