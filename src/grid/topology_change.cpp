#include "grid/topology_change.h"

#include <algorithm>

#include "common/input_error.h"
#include "grid/json/dataset_reader.h"
#include "grid/json/dataset_writer.h"
#include "grid/validation.h"

namespace gridse::grid {
namespace {

// A live change is stricter than a PGM update, which clamps tap_pos and may set nothing.
void validate_live_change(const ElementChange& change, const Network& network, ElementLocation location,
                          ViolationList& violations) {
  if (change.g1 || change.b1) {
    violations.add(change.component, change.id, change.g1 ? "g1" : "b1",
                   "a topology change sets only statuses and tap_pos");
  }
  // An invalid attribute is also left empty, and is already reported.
  if (change == ElementChange{change.id, change.component} && violations.get_violations().empty()) {
    violations.add(change.component, change.id, "", "sets neither a status nor tap_pos");
  }
  if (const std::optional<TapRange> range = find_violated_tap_range(change, network, location)) {
    violations.add(change.component, change.id, "tap_pos",
                   fmt::format("expected {} to {}, got {}", range->lowest, range->highest, change.tap_pos.value_or(0)));
  }
}

// Swaps each value that `change` gives with the element's, which turns `change` into its inverse.
template <typename Element>
void swap_attributes(ElementChange& change, Element& element) {
  const auto swap_if_given = [](auto& member, auto& value) {
    if (value) {
      std::swap(member, *value);
    }
  };
  if constexpr (requires { element.sides; }) {
    for (std::size_t side = 0; side < element.sides.size(); ++side) {
      swap_if_given(element.sides[side].status, change.statuses[side]);
    }
  } else if constexpr (requires { element.from_status; }) {
    swap_if_given(element.from_status, change.statuses[0]);
    swap_if_given(element.to_status, change.statuses[1]);
  } else if constexpr (requires { element.status; }) {
    swap_if_given(element.status, change.statuses[0]);
  }
  if constexpr (requires { element.tap_pos; }) {
    if (change.tap_pos) {
      change.tap_pos = std::exchange(element.tap_pos, change.tap_pos).value_or(element.tap_nom);
    }
  }
  if constexpr (std::is_same_v<Element, Shunt>) {
    swap_if_given(element.g1, change.g1);
    swap_if_given(element.b1, change.b1);
  }
}

void swap_sensor_status(ElementChange& change, std::set<Id>& excluded_sensors) {
  if (std::optional<bool>& status = change.statuses[0]; status.has_value()) {
    const bool was_excluded = excluded_sensors.erase(change.id) > 0;
    if (!std::exchange(*status, !was_excluded)) {
      excluded_sensors.insert(change.id);
    }
  }
}

}  // namespace

void merge_tap_positions(const TopologyChange& source, TopologyChange& target) {
  boost::unordered_flat_map<Id, std::size_t> indices;
  for (const ElementChange& element : target) {
    indices.emplace(element.id, indices.size());
  }
  for (const ElementChange& element : source) {
    if (const auto index = indices.find(element.id); index == indices.end()) {
      target.push_back(element);
    } else {
      target[index->second].tap_pos = element.tap_pos;
    }
  }
}

std::optional<TapRange> find_violated_tap_range(const ElementChange& change, const Network& network,
                                                ElementLocation location) {
  const auto find_range = [&change](const auto& transformer) {
    const TapRange range = get_tap_range(transformer);
    return change.tap_pos && !range.contains(*change.tap_pos) ? std::optional(range) : std::nullopt;
  };
  switch (location.component) {
    case Component::kTransformer:
      return find_range(network.transformers[location.index]);
    case Component::kThreeWindingTransformer:
      return find_range(network.three_winding_transformers[location.index]);
    default:
      return std::nullopt;
  }
}

TopologyChange parse_topology_change(std::string_view json, const Network& network, const ElementIndex& index) {
  return parse_topology_change(json, network, std::bind_front(&ElementIndex::find_element, &index));
}

TopologyChange parse_topology_change(std::string_view json, const Network& network, const ElementFinder& find_element) {
  const JsonDocument document(json);
  ViolationList violations;
  UpdateTargetValidator targets(violations);
  TopologyChange change;
  read_components(document.get_root(), {}, UnknownKeys::kReject, violations, [&](ElementReader& reader) {
    if (reader.get_component() == Component::kNode) {
      violations.add(get_component_name(reader.get_component()), "",
                     "has no status or tap_pos for a topology change to set");
      return;
    }
    reader.read_elements<ElementChange>([&](const ElementChange& element) {
      const std::optional<ElementLocation> location = find_element(element.id);
      if (targets.validate_target(element.component, element.id, location) && location) {
        validate_live_change(element, network, *location, violations);
        change.push_back(element);
      }
    });
  });
  violations.throw_if_any();
  if (change.empty()) {
    throw InputError("update: expected at least one element, got none");
  }
  return change;
}

std::string format_topology_change(const TopologyChange& change) {
  TopologyChange sorted_change = change;
  std::ranges::sort(sorted_change, {}, &ElementChange::id);
  return format_components([&](const ElementSink& sink) { emit_elements(sorted_change, sink); });
}

std::optional<std::string> normalize_topology_change(std::string_view json) {
  const JsonDocument document(json);
  ViolationList violations;
  TopologyChange change;
  read_components(document.get_root(), {}, UnknownKeys::kReject, violations, [&change](ElementReader& reader) {
    reader.read_elements<ElementChange>([&change](const ElementChange& element) { change.push_back(element); });
  });
  if (!violations.get_violations().empty()) {
    return std::nullopt;
  }
  return format_components([&change](const ElementSink& sink) { emit_elements(change, sink); });
}

TopologyChange apply_topology_change(const TopologyChange& change, const ElementIndex& index, Network& network) {
  ViolationList violations;
  UpdateTargetValidator targets(violations);
  for (const ElementChange& element : change) {
    targets.validate_target(element.component, element.id, index.find_element(element.id));
  }
  violations.throw_if_any();
  TopologyChange inverse = change;
  for (ElementChange& element_change : inverse) {
    if (is_sensor(element_change.component)) {
      swap_sensor_status(element_change, network.excluded_sensors);
    }
    visit_element(network, index.get_element(element_change.id),
                  [&](auto& element) { swap_attributes(element_change, element); });
  }
  return inverse;
}

Network apply_normal_states(Network network) {
  if (const std::string json = std::exchange(network.normal_states_json, {}); !json.empty()) {
    const ElementIndex index(network);
    apply_topology_change(parse_topology_change(json, network, index), index, network);
  }
  return network;
}

}  // namespace gridse::grid
