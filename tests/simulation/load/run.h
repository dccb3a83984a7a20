#pragma once

// Measures how the busiest nodes' load grows with the number of areas (docs/simulator.md#load).

#include <cstdint>
#include <span>

namespace gridse::simulation {

// Prints one table per phase, with one column per entry of `area_counts`. Throws Violation unless every snapshot is
// published without a stale zone, and equals its recomputation.
void print_load(std::span<const int> area_counts, std::uint64_t seed);

}  // namespace gridse::simulation
