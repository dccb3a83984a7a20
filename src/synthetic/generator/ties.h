#pragma once

#include "synthetic/generator/power_flow.h"
#include "synthetic/generator/regions.h"

namespace gridse::synthetic {

struct Tie {
  Index line = 0;
  Index from_node = 0;
  Index to_node = 0;
};

struct TiePattern {
  int round_count;  // a round has one tie per feeder and two per pair of neighboring substations
  Index closed_count_per_seven;

  // A fixed pattern gives even the smallest network open and closed ties of both kinds.
  [[nodiscard]] bool is_closed(Index tie) const { return tie % 7 < closed_count_per_seven; }
};

inline TiePattern get_tie_pattern(Meshing meshing) {
  constexpr std::array<TiePattern, 3> kPatterns{{{1, 1}, {3, 4}, {4, 5}}};  // by Meshing
  return kPatterns.at(static_cast<std::size_t>(meshing));
}

// Returns a point that is equally far from two substations, to the left of the line between them if `side` is 1, and to
// the right if it is -1.
Position draw_boundary_position(Position first, Position second, double side, Random& random);

// Adds open and closed ties between adjacent feeders of each substation, and between neighboring substations.
std::vector<Tie> add_ties(const GeneratorOptions& options, GridBuilder& builder);

// Adds the border nodes, each with this region's half of its line and this region's generator.
std::vector<BorderGenerator> connect_border_nodes(std::span<const BorderNode> border_nodes, GridBuilder& builder);

}  // namespace gridse::synthetic
