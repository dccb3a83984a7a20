#include "grid/planning/area_conditions.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>

#include "common/disjoint_sets.h"
#include "common/versioned_message.h"
#include "grid/planning/planning_model.pb.h"

namespace gridse::grid {
namespace {

constexpr std::uint32_t kTapFlag = 1U << 3U;

template <typename Message>
Message parse_message(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw InputError("{} of {} bytes is malformed", message.GetTypeName(), bytes.size());
  }
  return message;
}

// Returns the first source of the whole island that each of `islands` is a part of.
std::vector<std::optional<TieIsland::Source>> find_first_sources(std::span<const TieIsland* const> islands) {
  DisjointSets joined(islands.size());
  boost::unordered_flat_map<Id, Index> islands_by_vertex;
  for (Index index = 0; index < islands.size(); ++index) {
    for (const std::vector<Id>* ids : {&islands[index]->inner_ids, &islands[index]->outer_ids}) {
      for (const Id id : *ids) {
        joined.merge_sets(islands_by_vertex.try_emplace(id, index).first->second, index);
      }
    }
  }
  std::vector<std::optional<TieIsland::Source>> sources(islands.size());
  for (Index index = 0; index < islands.size(); ++index) {
    if (auto& first = sources[joined.find_root(index)]; islands[index]->source) {
      first = first ? std::min(first, islands[index]->source) : islands[index]->source;
    }
  }
  for (Index index = 0; index < islands.size(); ++index) {
    sources[index] = sources[joined.find_root(index)];
  }
  return sources;
}

}  // namespace

std::vector<TieSupply> resolve_tie_supplies(std::span<const TieConnectivity> areas) {
  std::vector<const TieIsland*> islands;
  for (const TieConnectivity& area : areas) {
    std::ranges::transform(area, std::back_inserter(islands), [](const TieIsland& island) { return &island; });
  }
  const std::vector<std::optional<TieIsland::Source>> sources = find_first_sources(islands);
  std::vector<TieSupply> supplies;
  for (auto next_source = sources.begin(); const TieConnectivity& area : areas) {
    TieSupply& supply = supplies.emplace_back();
    for (const TieIsland& island : area) {
      const std::optional<TieIsland::Source>& source = *next_source++;
      const bool has_outer_reference = source && std::ranges::binary_search(island.outer_ids, source->vertex_id);
      if (has_outer_reference) {
        supply.reference_ids.push_back(source->vertex_id);
      }
      if (has_outer_reference || source == island.source) {
        std::ranges::copy(island.outer_ids, std::back_inserter(supply.unsupplied_ids));
      }
    }
    std::ranges::sort(supply.unsupplied_ids);
    std::ranges::sort(supply.reference_ids);
  }
  return supplies;
}

std::string encode_connectivity(const TieConnectivity& connectivity) {
  stored::TieConnectivity message;
  for (const TieIsland& island : connectivity) {
    stored::TieConnectivity::Island& entry = *message.add_islands();
    entry.mutable_inner_ids()->Assign(island.inner_ids.begin(), island.inner_ids.end());
    entry.mutable_outer_ids()->Assign(island.outer_ids.begin(), island.outer_ids.end());
    if (island.source) {
      entry.set_source_rank(island.source->rank);
      entry.set_source_vertex_id(island.source->vertex_id);
    }
  }
  return message.SerializeAsString();
}

TieConnectivity decode_connectivity(std::string_view bytes) {
  const auto message = parse_message<stored::TieConnectivity>(bytes);
  TieConnectivity connectivity;
  for (const stored::TieConnectivity::Island& entry : message.islands()) {
    connectivity.push_back(
        {{entry.inner_ids().begin(), entry.inner_ids().end()}, {entry.outer_ids().begin(), entry.outer_ids().end()}});
    if (entry.has_source_rank()) {
      connectivity.back().source = {entry.source_rank(), entry.source_vertex_id()};
    }
  }
  return connectivity;
}

std::string encode_supply(const TieSupply& supply) {
  stored::TieSupply message;
  message.mutable_unsupplied_ids()->Assign(supply.unsupplied_ids.begin(), supply.unsupplied_ids.end());
  message.mutable_reference_ids()->Assign(supply.reference_ids.begin(), supply.reference_ids.end());
  return message.SerializeAsString();
}

TieSupply decode_supply(std::string_view bytes) {
  const auto message = parse_message<stored::TieSupply>(bytes);
  return {{message.unsupplied_ids().begin(), message.unsupplied_ids().end()},
          {message.reference_ids().begin(), message.reference_ids().end()}};
}

std::string encode_states(const TopologyChange& states) {
  stored::ElementStates message;
  for (std::uint32_t previous_id = 0; const ElementChange& state : states) {
    message.add_id_deltas(state.id - std::exchange(previous_id, state.id));
    std::uint32_t flags = state.tap_pos ? kTapFlag : 0;
    for (std::size_t side = 0; side < state.statuses.size(); ++side) {
      flags |= state.statuses[side].value_or(false) ? 1U << side : 0;
    }
    message.add_flags(flags);
    if (state.tap_pos) {
      message.add_tap_positions(*state.tap_pos);
    }
  }
  return message.SerializeAsString();
}

TopologyChange decode_states(std::string_view bytes) {
  const auto message = parse_message<stored::ElementStates>(bytes);
  TopologyChange states;
  int tap_count = 0;
  for (std::uint32_t id = 0; const std::uint32_t delta : message.id_deltas()) {
    const std::uint32_t flags =
        message.flags(static_cast<int>(check_stored_index("state", states.size(), message.flags_size())));
    ElementChange& state = states.emplace_back(ElementChange{static_cast<Id>(id += delta)});
    for (std::size_t side = 0; side < state.statuses.size(); ++side) {
      state.statuses[side] = (flags & (1U << side)) != 0;
    }
    if ((flags & kTapFlag) != 0) {
      check_stored_index("tap", tap_count, message.tap_positions_size());
      state.tap_pos = message.tap_positions(tap_count++);
    }
  }
  return states;
}

}  // namespace gridse::grid
