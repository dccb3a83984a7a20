#include "grid/element_mapping.h"

#include <algorithm>
#include <limits>

namespace gridse::grid {
namespace {

std::optional<std::int64_t> get_offset(const RenumberedRange& range) {
  return range.first_previous_id ? std::optional(std::int64_t{*range.first_previous_id} - range.first_id)
                                 : std::nullopt;
}

RenumberedRange make_range(std::int64_t first_id, std::int64_t last_id, std::optional<std::int64_t> offset,
                           SideOrder sides = kSameSides) {
  RenumberedRange range{static_cast<Id>(first_id), static_cast<Id>(last_id)};
  if (offset) {
    range.first_previous_id = static_cast<Id>(first_id + *offset);
    range.sides = sides;
  }
  return range;
}

// Calls visit(range, is_listed) for ascending ranges that cover the IDs from `first_id` to `last_id`.
void visit_pieces(const Renumbering& ranges, std::int64_t first_id, std::int64_t last_id, const auto& visit) {
  auto range = std::ranges::lower_bound(ranges, first_id, {}, &RenumberedRange::last_id);
  while (first_id <= last_id) {
    const bool is_listed = range != ranges.end() && range->first_id <= first_id;
    std::int64_t end_id = last_id;
    if (range != ranges.end()) {
      end_id = std::min(last_id, is_listed ? range->last_id : std::int64_t{range->first_id} - 1);
    }
    visit(is_listed ? make_range(first_id, end_id, get_offset(*range), range->sides) : make_range(first_id, end_id, 0),
          is_listed);
    range += is_listed ? 1 : 0;
    first_id = end_id + 1;
  }
}

Renumbering invert_renumbering(const Renumbering& renumbering) {
  Renumbering moved;
  for (const RenumberedRange& range : renumbering) {
    if (const std::optional<std::int64_t> offset = get_offset(range)) {
      SideOrder sides{};
      for (std::size_t side = 0; side < sides.size(); ++side) sides.at(range.sides.at(side)) = side;
      moved.push_back(make_range(range.first_id + *offset, range.last_id + *offset, -*offset, sides));
    }
  }
  std::ranges::sort(moved, {}, &RenumberedRange::first_id);
  Renumbering pieces = moved;
  for (const RenumberedRange& range : renumbering) {
    visit_pieces(moved, range.first_id, range.last_id, [&pieces](const RenumberedRange& piece, bool is_listed) {
      if (!is_listed) pieces.push_back({piece.first_id, piece.last_id});
    });
  }
  std::ranges::sort(pieces, {}, &RenumberedRange::first_id);
  Renumbering inverse;
  for (const RenumberedRange& piece : pieces) append_range(piece, inverse);
  return inverse;
}

}  // namespace

void append_range(const RenumberedRange& range, Renumbering& renumbering) {
  if (get_offset(range) == 0 && range.sides == kSameSides) {
    return;
  }
  if (!renumbering.empty() && renumbering.back().last_id + 1 == range.first_id &&
      get_offset(renumbering.back()) == get_offset(range) && renumbering.back().sides == range.sides) {
    renumbering.back().last_id = range.last_id;
  } else {
    renumbering.push_back(range);
  }
}

std::optional<MappedElement> find_predecessor(const Renumbering& renumbering, Id id) {
  const auto range = std::ranges::lower_bound(renumbering, id, {}, &RenumberedRange::last_id);
  if (range == renumbering.end() || id < range->first_id) {
    return MappedElement{id};
  }
  const std::optional<std::int64_t> offset = get_offset(*range);
  return offset ? std::optional(MappedElement{static_cast<Id>(id + *offset), range->sides}) : std::nullopt;
}

Component get_component_family(Component component) {
  switch (component) {
    case Component::kAsymLine:
    case Component::kLink:
    case Component::kGenericBranch:
    case Component::kTransformer:
      return Component::kLine;
    case Component::kAsymLoad:
      return Component::kSymLoad;
    case Component::kAsymGenerator:
      return Component::kSymGenerator;
    case Component::kAsymVoltageSensor:
      return Component::kSymVoltageSensor;
    case Component::kAsymPowerSensor:
      return Component::kSymPowerSensor;
    case Component::kAsymCurrentSensor:
      return Component::kSymCurrentSensor;
    default:
      return component;
  }
}

ElementMapping::ElementMapping(const Renumbering& renumbering, bool has_declared_feeders)
    : forward_(invert_renumbering(renumbering)),
      backward_(invert_renumbering(forward_)),
      has_declared_feeders_(has_declared_feeders) {}

std::optional<MappedElement> ElementMapping::find_successor(Id previous_id) const {
  return grid::find_predecessor(forward_, previous_id);
}

std::optional<MappedElement> ElementMapping::find_predecessor(Id id) const {
  return grid::find_predecessor(backward_, id);
}

std::optional<Id> ElementMapping::find_successor_id(Id previous_id) const {
  const std::optional<MappedElement> successor = find_successor(previous_id);
  return successor ? std::optional(successor->id) : std::nullopt;
}

ElementMapping ElementMapping::append_mapping(const ElementMapping& next) const {
  Renumbering combined;
  const auto append_pieces = [&](const RenumberedRange& later, bool /*is_listed*/) {
    const std::optional<std::int64_t> shift = get_offset(later);
    if (!shift) {
      append_range(later, combined);
      return;
    }
    visit_pieces(backward_, later.first_id + *shift, later.last_id + *shift, [&](const RenumberedRange& earlier, bool) {
      const std::optional<std::int64_t> offset = get_offset(earlier);
      SideOrder sides{};
      std::ranges::transform(later.sides, sides.begin(), [&](std::uint8_t side) { return earlier.sides.at(side); });
      append_range(make_range(earlier.first_id - *shift, earlier.last_id - *shift,
                              offset ? std::optional(*offset + *shift) : std::nullopt, sides),
                   combined);
    });
  };
  visit_pieces(next.backward_, std::numeric_limits<Id>::min(), std::numeric_limits<Id>::max(), append_pieces);
  return ElementMapping(combined, has_declared_feeders_ || next.has_declared_feeders_);
}

}  // namespace gridse::grid
