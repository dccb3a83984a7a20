#include "grid/planning/element_table.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>

#include "common/column_table.h"
#include "common/versioned_message.h"
#include "grid/planning/planning_model.pb.h"

namespace gridse::grid {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr std::size_t kRowsPerBlock = 64;

using WireFormat = google::protobuf::internal::WireFormatLite;

bool has_tap(Component component) {
  return component == Component::kTransformer || component == Component::kThreeWindingTransformer;
}

std::size_t count_statuses(Component component) {
  if (component == Component::kThreeWindingTransformer) {
    return kLegCount;
  }
  return is_branch(component) ? 2 : static_cast<std::size_t>(component != Component::kNode);
}

std::uint32_t encode_statuses(const ElementChange& state) {
  std::uint32_t bits = static_cast<std::uint32_t>(state.component) << kLegCount;
  for (std::size_t side = 0; side < state.statuses.size(); ++side) {
    bits |= state.statuses[side].value_or(false) ? 1U << side : 0;
  }
  return bits;
}

ElementChange decode_statuses(Id id, std::uint32_t bits) {
  ElementChange state{id, static_cast<Component>(bits >> kLegCount)};
  for (std::size_t side = 0; side < count_statuses(state.component); ++side) {
    state.statuses[side] = (bits & (1U << side)) != 0;
  }
  return state;
}

// Returns the index of `value` in `values`, to which it appends a new one.
template <typename Key, typename Value>
Index find_or_add_value(const Key& key, const Value& value, std::map<Key, Index>& indices, std::vector<Value>& values) {
  const auto [entry, is_new] = indices.try_emplace(key, values.size());
  if (is_new) {
    values.push_back(value);
  }
  return entry->second;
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
  // The sets of one area come first, so that their indices are short.
  for (Index area = 0; area < area_elements.size(); ++area) {
    find_or_add_value(std::vector{area}, std::vector{area}, set_indices, area_sets_);
  }
  google::protobuf::io::StringOutputStream sink(&rows_);
  google::protobuf::io::CodedOutputStream stream(&sink);
  std::vector<Index> areas;
  std::uint32_t previous_id = 0;
  for (std::size_t row_count = 0; const auto& [id, component, index] : model.elements) {
    if (row_count++ % kRowsPerBlock == 0) {
      blocks_.push_back({id, static_cast<std::uint32_t>(stream.ByteCount())});
      previous_id = id;
    }
    stream.WriteVarint32(id - std::exchange(previous_id, id));
    if (component == Component::kNode) {
      stream.WriteVarint32(encode_statuses({id, component}));
      continue;
    }
    const ElementChange state = model.graph.get_state({component, index});
    stream.WriteVarint32(encode_statuses(state));
    for (areas.clear(); next_pair != pairs.end() && next_pair->first == id; ++next_pair) {
      areas.push_back(next_pair->second);
    }
    stream.WriteVarint32(areas.size() == 1 ? areas.front() : find_or_add_value(areas, areas, set_indices, area_sets_));
    if (state.tap_pos) {
      const Network& nameplates = model.graph.nameplates;
      const TapRange range = component == Component::kTransformer
                                 ? get_tap_range(nameplates.transformers[index])
                                 : get_tap_range(nameplates.three_winding_transformers[index]);
      stream.WriteVarint32(WireFormat::ZigZagEncode32(*state.tap_pos));
      stream.WriteVarint32(find_or_add_value(std::pair(range.lowest, range.highest), range, range_indices, ranges_));
    }
  }
}

template <typename MaybeConstTable>
void ElementTable::map_columns(MaybeConstTable& table, auto& message) {
  ColumnTable("blocks", table.blocks_, message.block_first_id_size())
      .map_column(message.mutable_block_first_id(), &Block::first_id)
      .map_column(message.mutable_block_offset(), &Block::offset);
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

void ElementTable::visit_rows(std::size_t block, const auto& visit) const {
  const std::size_t end = block + 1 < blocks_.size() ? blocks_[block + 1].offset : rows_.size();
  const std::string_view bytes = std::string_view(rows_).substr(blocks_[block].offset, end - blocks_[block].offset);
  google::protobuf::io::CodedInputStream stream(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                                                static_cast<int>(bytes.size()));
  const auto read_number = [&stream] {
    std::uint32_t number = 0;
    if (!stream.ReadVarint32(&number)) {
      throw InputError("a row of the stored element table is malformed");
    }
    return number;
  };
  for (std::uint32_t id = blocks_[block].first_id; !stream.ExpectAtEnd();) {
    id += read_number();
    Row row{decode_statuses(static_cast<Id>(id), read_number())};
    row.area_set = row.state.component == Component::kNode ? 0 : read_number();
    if (has_tap(row.state.component)) {
      row.state.tap_pos = WireFormat::ZigZagDecode32(read_number());
      row.range = read_number();
    }
    if (!visit(row)) {
      return;
    }
  }
}

std::optional<ElementTable::Row> ElementTable::find_row(Id id) const {
  std::optional<Row> match;
  if (const auto next = std::ranges::upper_bound(blocks_, id, {}, &Block::first_id); next != blocks_.begin()) {
    visit_rows(next - blocks_.begin() - 1, [&](const Row& row) {
      if (row.state.id == id) {
        match = row;
      }
      return row.state.id < id;
    });
  }
  return match;
}

std::optional<ElementChange> ElementTable::find_state(Id id) const {
  const std::optional<Row> row = find_row(id);
  return row ? std::optional(row->state) : std::nullopt;
}

void ElementTable::visit_states(const std::function<void(const ElementChange&)>& visit) const {
  for (std::size_t block = 0; block < blocks_.size(); ++block) {
    visit_rows(block, [&visit](const Row& row) {
      visit(row.state);
      return true;
    });
  }
}

std::span<const Index> ElementTable::list_areas(Id id) const { return area_sets_.at(find_row(id).value().area_set); }

// The parser sees a network that has only the elements that it has looked up.
TopologyChange ElementTable::parse_change(std::string_view json) const {
  Network network;
  std::map<Id, ElementLocation> locations;
  const auto add_transformer = [this](const Row& row, auto& transformers) {
    const TapRange range = ranges_.at(row.range);
    transformers.emplace_back().tap_min = range.lowest;
    transformers.back().tap_max = range.highest;
    return static_cast<Index>(transformers.size() - 1);
  };
  return parse_topology_change(json, network, [&](Id id) -> std::optional<ElementLocation> {
    const auto row = find_row(id);
    if (!row) {
      return std::nullopt;
    }
    const Component component = row->state.component;
    const auto [entry, is_new] = locations.try_emplace(id, component, static_cast<Index>(locations.size()));
    if (is_new && has_tap(component)) {
      entry->second.index = component == Component::kTransformer
                                ? add_transformer(*row, network.transformers)
                                : add_transformer(*row, network.three_winding_transformers);
    }
    return entry->second;
  });
}

ElementChange ElementTable::remove_invalid_tap(ElementChange state) const {
  if (state.tap_pos && !ranges_.at(find_row(state.id).value().range).contains(*state.tap_pos)) {
    state.tap_pos.reset();
  }
  return state;
}

}  // namespace gridse::grid
