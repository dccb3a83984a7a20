#include "grid/planning/element_table.h"

#include <algorithm>

#include "common/column_table.h"
#include "common/versioned_message.h"
#include "grid/planning/planning_model.pb.h"

namespace gridse::grid {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr unsigned kComponentBits = 5;
static_assert(kComponentCount <= 1U << kComponentBits);

bool has_tap(Component component) {
  return component == Component::kTransformer || component == Component::kThreeWindingTransformer;
}

std::size_t count_statuses(Component component) {
  if (component == Component::kThreeWindingTransformer) {
    return kLegCount;
  }
  return is_branch(component) ? 2 : static_cast<std::size_t>(component != Component::kNode);
}

char encode_row(const ElementChange& state) {
  auto row = static_cast<unsigned>(state.component);
  for (std::size_t side = 0; side < state.statuses.size(); ++side) {
    row |= state.statuses[side].value_or(false) ? 1U << (kComponentBits + side) : 0;
  }
  return static_cast<char>(row);
}

Component decode_component(char row) {
  return static_cast<Component>(static_cast<unsigned char>(row) & ((1U << kComponentBits) - 1));
}

// Returns pairs of an element's ID and an area, ascending.
std::vector<std::pair<Id, Index>> merge_area_elements(std::span<const std::vector<Id>> area_elements) {
  std::vector<std::pair<Id, Index>> pairs;
  if (area_elements.size() > 1) {
    const auto middle = static_cast<Index>(area_elements.size() / 2);
    pairs = merge_area_elements(area_elements.first(middle));
    const std::ptrdiff_t first_count = std::ssize(pairs);
    for (const auto& [id, area] : merge_area_elements(area_elements.subspan(middle))) {
      pairs.emplace_back(id, middle + area);
    }
    std::ranges::inplace_merge(pairs, pairs.begin() + first_count);
  } else {
    std::ranges::transform(area_elements.front(), std::back_inserter(pairs), [](Id id) { return std::pair(id, 0U); });
  }
  return pairs;
}

}  // namespace

ElementTable::ElementTable(const PlanningModel& model, std::span<const std::vector<Id>> area_elements) {
  const std::vector<std::pair<Id, Index>> pairs = merge_area_elements(area_elements);
  auto next_pair = pairs.begin();
  std::map<std::vector<Index>, Index> set_indices;
  std::map<std::pair<int, int>, Index> range_indices;
  std::vector<Index> areas;
  for (const auto& [id, component, index] : model.elements) {
    // A node keeps the areas of its predecessor, so that it does not end a segment.
    if (component != Component::kNode) {
      for (areas.clear(); next_pair != pairs.end() && next_pair->first == id; ++next_pair) {
        areas.push_back(next_pair->second);
      }
    }
    if (segments_.empty() || area_sets_[segments_.back().area_set] != areas ||
        std::int64_t{id} - segments_.back().first_id != std::ssize(rows_) - segments_.back().first_row) {
      const auto [entry, is_new] = set_indices.try_emplace(areas, area_sets_.size());
      if (is_new) {
        area_sets_.push_back(areas);
      }
      segments_.push_back({id, static_cast<Index>(rows_.size()), entry->second});
    }
    const ElementChange state =
        component == Component::kNode ? ElementChange{id, component} : model.graph.get_state({component, index});
    rows_.push_back(encode_row(state));
    if (state.tap_pos) {
      const Network& nameplates = model.graph.nameplates;
      const TapRange range = component == Component::kTransformer
                                 ? get_tap_range(nameplates.transformers[index])
                                 : get_tap_range(nameplates.three_winding_transformers[index]);
      const auto [entry, is_new] = range_indices.try_emplace({range.lowest, range.highest}, ranges_.size());
      if (is_new) {
        ranges_.push_back(range);
      }
      taps_.push_back({id, *state.tap_pos, entry->second});
    }
  }
}

template <typename MaybeConstTable>
void ElementTable::map_columns(MaybeConstTable& table, auto& message) {
  ColumnTable("segments", table.segments_, message.segment_first_id_size())
      .map_column(message.mutable_segment_first_id(), &Segment::first_id)
      .map_column(message.mutable_segment_first_row(), &Segment::first_row)
      .map_column(message.mutable_segment_area_set(), &Segment::area_set);
  ColumnTable("taps", table.taps_, message.tap_id_size())
      .map_column(message.mutable_tap_id(), &Tap::id)
      .map_column(message.mutable_tap_position(), &Tap::position)
      .map_column(message.mutable_tap_range(), &Tap::range);
  ColumnTable("ranges", table.ranges_, message.range_lowest_size())
      .map_column(message.mutable_range_lowest(), &TapRange::lowest)
      .map_column(message.mutable_range_highest(), &TapRange::highest);
}

ElementTable::ElementTable(std::string_view bytes) {
  auto message = parse_versioned_message<stored::ElementTable>(bytes, kFormatVersion);
  rows_ = std::move(*message.mutable_rows());
  map_columns(*this, message);
  for (const stored::ElementTable::AreaSet& set : message.area_sets()) {
    area_sets_.emplace_back(set.areas().begin(), set.areas().end());
  }
}

std::string ElementTable::encode_table() const {
  stored::ElementTable message;
  message.set_format_version(kFormatVersion);
  message.set_rows(rows_);
  map_columns(*this, message);
  for (const std::vector<Index>& areas : area_sets_) {
    message.add_area_sets()->mutable_areas()->Assign(areas.begin(), areas.end());
  }
  return message.SerializeAsString();
}

std::optional<std::pair<const ElementTable::Segment*, Index>> ElementTable::find_row(Id id) const {
  const auto next = std::ranges::upper_bound(segments_, id, {}, &Segment::first_id);
  if (next == segments_.begin()) {
    return std::nullopt;
  }
  const Segment& segment = *std::prev(next);
  const std::int64_t row = segment.first_row + (std::int64_t{id} - segment.first_id);
  if (row >= (next == segments_.end() ? std::ssize(rows_) : next->first_row)) {
    return std::nullopt;
  }
  return std::pair(&segment, static_cast<Index>(row));
}

const ElementTable::Tap& ElementTable::get_tap(Id id) const {
  return *std::ranges::lower_bound(taps_, id, {}, &Tap::id);
}

ElementChange ElementTable::decode_row(Id id, Index row) const {
  ElementChange state{id, decode_component(rows_[row])};
  for (std::size_t side = 0; side < count_statuses(state.component); ++side) {
    state.statuses[side] = (static_cast<unsigned char>(rows_[row]) & (1U << (kComponentBits + side))) != 0;
  }
  if (has_tap(state.component)) {
    state.tap_pos = get_tap(id).position;
  }
  return state;
}

std::optional<ElementChange> ElementTable::find_state(Id id) const {
  const auto row = find_row(id);
  return row ? std::optional(decode_row(id, row->second)) : std::nullopt;
}

void ElementTable::visit_states(const std::function<void(const ElementChange&)>& visit) const {
  for (auto segment = segments_.begin(); segment != segments_.end(); ++segment) {
    const std::size_t end_row = std::next(segment) == segments_.end() ? rows_.size() : std::next(segment)->first_row;
    for (Index row = segment->first_row; row < end_row; ++row) {
      visit(decode_row(static_cast<Id>(segment->first_id + std::int64_t{row - segment->first_row}), row));
    }
  }
}

std::span<const Index> ElementTable::list_areas(Id id) const {
  return area_sets_.at(find_row(id).value().first->area_set);
}

// The parser sees a network that has only the elements that it has looked up.
TopologyChange ElementTable::parse_change(std::string_view json) const {
  Network network;
  std::map<Id, ElementLocation> locations;
  const auto add_transformer = [this](Id id, auto& transformers) {
    const TapRange range = ranges_.at(get_tap(id).range);
    transformers.emplace_back().tap_min = range.lowest;
    transformers.back().tap_max = range.highest;
    return static_cast<Index>(transformers.size() - 1);
  };
  return parse_topology_change(json, network, [&](Id id) -> std::optional<ElementLocation> {
    const auto row = find_row(id);
    if (!row) {
      return std::nullopt;
    }
    const Component component = decode_component(rows_[row->second]);
    const auto [entry, is_new] = locations.try_emplace(id, component, static_cast<Index>(locations.size()));
    if (is_new && has_tap(component)) {
      entry->second.index = component == Component::kTransformer
                                ? add_transformer(id, network.transformers)
                                : add_transformer(id, network.three_winding_transformers);
    }
    return entry->second;
  });
}

ElementChange ElementTable::remove_invalid_tap(ElementChange state) const {
  if (state.tap_pos && !ranges_.at(get_tap(state.id).range).contains(*state.tap_pos)) {
    state.tap_pos.reset();
  }
  return state;
}

}  // namespace gridse::grid
