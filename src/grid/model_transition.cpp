#include "grid/model_transition.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/input_error.h"

namespace gridse::grid {
namespace {

template <typename Element>
std::array<std::optional<bool>, 3> get_statuses(const Element& element, const Network& network) {
  if constexpr (std::is_same_v<Element, Sensor>) {
    return {!network.excluded_sensors.contains(element.id)};
  } else if constexpr (requires { element.sides; }) {
    return {element.sides[0].status, element.sides[1].status, element.sides[2].status};
  } else if constexpr (requires { element.from_status; }) {
    return {element.from_status, element.to_status};
  } else if constexpr (requires { element.status; }) {
    return {element.status};
  } else {
    return {};
  }
}

struct State {
  ElementChange values;
  TapRange tap_range;
};

template <typename Element>
State get_state(Component component, const Element& element, const Network& network) {
  State state{{element.id, component, get_statuses(element, network)}};
  if constexpr (requires { element.tap_pos; }) {
    state.values.tap_pos = element.tap_pos.value_or(element.tap_nom);
    state.tap_range = get_tap_range(element);
  }
  return state;
}

State get_state(const Network& network, ElementLocation location) {
  if (is_sensor(location.component)) {
    return get_state(location.component, network.sensors[location.index], network);
  }
  State state;
  visit_element(network, location,
                [&](const auto& element) { state = get_state(location.component, element, network); });
  return state;
}

// Returns what `next` would retain from `current`, unless it has those states already.
std::optional<ElementChange> find_retained_state(const State& current, const MappedElement& predecessor,
                                                 const State& next) {
  ElementChange change = transfer_state(current.values, predecessor, next.values);
  for (std::size_t side = 0; side < change.statuses.size(); ++side) {
    if (change.statuses[side] == next.values.statuses[side]) {
      change.statuses[side].reset();
    }
  }
  if (change.tap_pos && (change.tap_pos == next.values.tap_pos || !next.tap_range.contains(*change.tap_pos))) {
    change.tap_pos.reset();
  }
  return change == ElementChange{change.id, change.component} ? std::nullopt : std::optional(change);
}

std::string describe_element(const Network& network, Component component, Id id) {
  const auto name = network.names.find(id);
  return fmt::format("{} {}{}", get_component_name(component), id,
                     name == network.names.end() ? "" : fmt::format(" ({:?})", name->second));
}

}  // namespace

ElementChange transfer_state(const ElementChange& state, const MappedElement& predecessor,
                             const ElementChange& target) {
  ElementChange result{
      .id = target.id, .component = target.component, .tap_pos = target.tap_pos ? state.tap_pos : std::nullopt};
  for (std::size_t side = 0; side < result.statuses.size(); ++side) {
    result.statuses[side] = state.statuses.at(predecessor.sides[side]);
  }
  return result;
}

TopologyChange compute_retained_states(const Network& current, const Network& next, const Renumbering& renumbering) {
  const ElementIndex current_index(current);
  TopologyChange retained;
  const auto retain_state = [&](Component component, const auto& element) {
    const std::optional<MappedElement> predecessor = find_predecessor(renumbering, element.id);
    const auto location = predecessor ? current_index.find_element(predecessor->id) : std::nullopt;
    if (!predecessor || !location || get_component_family(location->component) != get_component_family(component)) {
      return;
    }
    if (const auto change =
            find_retained_state(get_state(current, *location), *predecessor, get_state(component, element, next))) {
      retained.push_back(*change);
    }
  };
  visit_equipment(next, [&](Component component, const auto& elements) {
    for (const auto& element : elements) retain_state(component, element);
  });
  for (const Sensor& sensor : next.sensors) retain_state(sensor.component, sensor);
  return retained;
}

void check_ambiguous_states(const Network& current, const Network& next,
                            std::span<const ElementMatching::AmbiguousPair> pairs) {
  constexpr std::size_t kListedPairLimit = 10;
  if (pairs.empty()) {
    return;
  }
  const ElementIndex current_index(current);
  const ElementIndex next_index(next);
  std::vector<std::string> descriptions;
  for (const auto& [current_id, next_id] : pairs) {
    const ElementLocation location = next_index.get_element(next_id);
    const ElementLocation current_location = current_index.get_element(current_id);
    if (find_retained_state(get_state(current, current_location), {current_id}, get_state(next, location))) {
      descriptions.push_back(fmt::format("the active {} and the new {}",
                                         describe_element(current, current_location.component, current_id),
                                         describe_element(next, location.component, next_id)));
    }
  }
  if (!descriptions.empty()) {
    throw InputError(
        "a switch state or tap could move to another element, because the IDs, names and terminals disagree on whether "
        "{} pairs with different states are one element: {}. Give the file the current states of those elements, or "
        "identify them by gridse.external_ids in both models; to add those to the active model, activate its file "
        "with them first",
        descriptions.size(),
        fmt::join(std::span(descriptions).first(std::min(descriptions.size(), kListedPairLimit)), "; "));
  }
}

StreamSensors list_stream_sensors(const SensorCatalog& catalog) {
  StreamSensors sensors;
  for (const SensorCatalog::Entry& entry : catalog.get_entries()) {
    sensors[catalog.get_stream_names()[entry.stream]].emplace_back(entry.sensor.id, entry.sensor.component);
  }
  return sensors;
}

std::map<std::string, std::vector<Id>> find_changed_streams(const SensorCatalog& current, const SensorCatalog& next,
                                                            const ElementMapping& mapping) {
  return find_changed_streams(list_stream_sensors(current), list_stream_sensors(next), mapping);
}

std::map<std::string, std::vector<Id>> find_changed_streams(const StreamSensors& current, StreamSensors next,
                                                            const ElementMapping& mapping) {
  std::map<std::string, std::vector<Id>> changed_streams;
  for (const auto& [name, current_sensors] : current) {
    auto& next_sensors = next[name];
    const auto is_preserved = [&mapping](const auto& sensor) { return mapping.preserves_element(sensor.first); };
    if (current_sensors == next_sensors && std::ranges::all_of(current_sensors, is_preserved)) {
      continue;
    }
    std::ranges::sort(next_sensors);
    std::vector<Id>& removed_ids = changed_streams[name];
    for (const auto& [id, component] : current_sensors) {
      if (const std::optional<Id> next_id = mapping.find_successor_id(id);
          !next_id || !std::ranges::binary_search(next_sensors, std::pair(*next_id, component))) {
        removed_ids.push_back(id);
      }
    }
    std::ranges::sort(removed_ids);
  }
  return changed_streams;
}

}  // namespace gridse::grid
