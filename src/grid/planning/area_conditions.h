#pragma once

// What the plans of one area depend on besides its part of the model: the states of its own elements, and for each
// closed tie whether the rest of the network supplies it and holds the angle reference. The latter follows from a
// summary of each area, whose size is that of its ties (journal/planning-per-area.md).

#include <span>

#include "grid/topology_change.h"

namespace gridse::grid {

// A connected part of one area that has a closed tie, with the vertices at the far ends. All lists of IDs are
// ascending.
struct TieIsland {
  struct Source {
    Index rank = 0;  // its index in Network::sources
    Id vertex_id = 0;

    auto operator<=>(const Source&) const = default;
  };

  // The vertices of the area that have a closed tie, and all that belong to other areas.
  std::vector<Id> inner_ids;
  std::vector<Id> outer_ids;
  // The first connected one in the area.
  std::optional<Source> source;
};

// Ascending by `inner_ids`.
using TieConnectivity = std::vector<TieIsland>;

// Both lists are ascending, and name only the outer vertices of the area's TieConnectivity.
struct TieSupply {
  // Those whose TieIsland is de-energized or holds the angle reference.
  std::vector<Id> unsupplied_ids;
  // Those that are the angle reference.
  std::vector<Id> reference_ids;

  bool operator==(const TieSupply&) const = default;
};

// Both the argument and the result are by area.
std::vector<TieSupply> resolve_tie_supplies(std::span<const TieConnectivity> areas);

// Equal values have equal bytes, and an empty value has none. Decoding throws InputError for malformed bytes.
std::string encode_connectivity(const TieConnectivity& connectivity);
TieConnectivity decode_connectivity(std::string_view bytes);
std::string encode_supply(const TieSupply& supply);
TieSupply decode_supply(std::string_view bytes);
// `states` is ascending by ID, and sets all statuses of its elements. The decoded ones lack `component`, and set three
// statuses each.
std::string encode_states(const TopologyChange& states);
TopologyChange decode_states(std::string_view bytes);

}  // namespace gridse::grid
