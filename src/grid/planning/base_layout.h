#pragma once

// The feeders and zones of the network as loaded. Switching never changes the base layout; it splits base zones and
// transfers parts of base feeders (feeder_assignment.h). That is what keeps IDs stable and replanning local.

#include "grid/planning/network_graph.h"
#include "grid/planning/network_plan.h"

namespace gridse::grid {

// An automatic feeder with more vertices than this and than the target zone size is split.
inline constexpr Index kMaxFeederSize = 5000;
// A substation keeps this many feeders, the largest. Its own zones own the buses of the others.
inline constexpr Index kMaxSubstationFeederCount = 100;

struct FeederLabel {
  Id id = 0;
  FeederKind kind = FeederKind::kFeeder;
  Id substation_id = 0;

  auto operator<=>(const FeederLabel&) const = default;
};

struct BaseAssignment {
  FeederLabel feeder;
  Id zone_id = 0;
  // The vertex is the far end of its feeder's head branch, which leaves the busbar. If it is pinned, the supply enters
  // its feeder there, through a branch whose ID is not the feeder's.
  bool is_feeder_head = false;
  // The vertex stays in its base feeder under all statuses.
  bool is_pinned = false;
};

struct BaseLayout {
  // Whether the edge is a tie between two areas. Both ends of a tie are always border buses: no section is transferred
  // across it, and a link is not merged.
  [[nodiscard]] bool is_area_tie(const Edge& edge) const {
    return !areas.empty() && areas[edge.vertices[0]] != areas[edge.vertices[1]];
  }

  // Sets `areas` from the area of each substation, by its ID. Any other substation is in area 0.
  void assign_areas(const std::map<Id, Index>& substation_areas);

  std::vector<BaseAssignment> vertices;
  // By vertex; empty if the network is one area.
  std::vector<Index> areas;
  // The zones are those of the network file, and switching does not split them.
  bool has_fixed_zones = false;
};

// `graph` must hold the states of `network`. Throws InputError if `target_zone_size` is 0.
BaseLayout draw_base_layout(const Network& network, const NetworkGraph& graph, Index target_zone_size);

}  // namespace gridse::grid
