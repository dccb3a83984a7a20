#pragma once

#include "synthetic/generator/power_flow.h"
#include "synthetic/generator/regions.h"
#include "synthetic/generator/switching.h"

namespace gridse::synthetic {

struct SyntheticGrid {
  // Holds the nominal powers, and sensors with placeholder values.
  grid::Network network;
  std::vector<SwitchingOperation> switching_operations;
};

// A valid network by itself. Its last nodes are Region::border_nodes.
struct RegionGrid : SyntheticGrid {
  std::vector<Substation> substations;
  std::vector<BorderGenerator> border_generators;
};

RegionGrid generate_region_grid(GeneratorOptions options, const Region& region);

// Adds the grid of `region` to that of the earlier regions of its part.
void append_region_grid(const Region& region, const SyntheticGrid& region_grid, SyntheticGrid& grid);

// Returns the whole network. Requires options.scale in [kMinScale, kMaxScale].
SyntheticGrid generate_grid(const GeneratorOptions& options);

}  // namespace gridse::synthetic
