#pragma once

// Divides the network into regions of up to 15 substations, each of which is generated and solved on its own.
//
// A line between two regions has a border node at its middle. Each region has its half of the line and its own
// generator at that node. The node's voltage follows from the seed, and each generator supplies what its half of the
// line takes:
//
//   region A  o--------o--------o  region B
//                      |
//                  G_A + G_B
//
// So the regions' power flows together are an exact power flow of the whole network (journal/distributed-replay.md).

#include "synthetic/generator/grid_builder.h"
#include "synthetic/generator/options.h"
#include "synthetic/numerics/random.h"

namespace gridse::synthetic {

inline constexpr Index kCuvaraNodeCount = 40'000;
inline constexpr Index kMinFeedersPerSubstation = 3;
inline constexpr double kSubstationSpacingKm = 20;

struct BorderNode {
  grid::Node node;
  std::string name;
  Position position;
  Complex nominal_voltage;  // per unit, relative to the sources' angle
  Index substation = 0;     // of this region, at which its half of the line starts
  Index other_region = 0;
};

struct Region {
  Index index = 0;
  Index region_count = 1;  // of the whole network
  std::uint64_t seed = 0;  // replaces GeneratorOptions::seed
  Random layout_random;
  IdSequence ids;
  std::vector<Substation> substations;  // without equipment
  // The region with the lower index owns a border node. The owned ones are first, the others ordered by other_region.
  std::vector<BorderNode> border_nodes;
  Index node_count = 0;  // without the border nodes
  Index feeder_count = 0;
  // The last border nodes, which an earlier region of the same part owns.
  Index duplicate_node_count = 0;
};

inline Index scale_count(Index count, double scale) { return static_cast<Index>(std::lround(count * scale)); }

// Returns the number of nodes of the whole network.
inline Index count_network_nodes(const GeneratorOptions& options) {
  return scale_count(kCuvaraNodeCount, options.scale);
}

// Returns the regions with a substation of `part`. Requires options.scale in [kMinScale, kMaxScale]. Throws InputError
// if the network has fewer substations than parts.
std::vector<Region> plan_regions(const GeneratorOptions& options, Part part = {});

}  // namespace gridse::synthetic
