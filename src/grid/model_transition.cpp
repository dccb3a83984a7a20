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

template <typename Element>
std::optional<int> find_retained_tap(const Element& current, const Element& next) {
  if constexpr (requires { current.tap_pos; }) {
    const int position = current.tap_pos.value_or(current.tap_nom);
    if (position != next.tap_pos.value_or(next.tap_nom) && get_tap_range(next).contains(position)) {
      return position;
    }
  }
  return std::nullopt;
}

// Returns what `next_element` would retain from `current_element`, unless it has those states already.
template <typename Element>
std::optional<ElementChange> find_retained_state(Component component, const Element& current_element,
                                                 const Network& current, const Element& next_element,
                                                 const Network& next, bool is_reversed) {
  ElementChange change{next_element.id, component, get_statuses(current_element, current),
                       find_retained_tap(current_element, next_element)};
  if (is_reversed) {
    std::swap(change.statuses[0], change.statuses[1]);
  }
  const auto next_statuses = get_statuses(next_element, next);
  for (std::size_t side = 0; side < next_statuses.size(); ++side) {
    if (change.statuses[side] == next_statuses[side]) {
      change.statuses[side].reset();
    }
  }
  return change == ElementChange{change.id, component} ? std::nullopt : std::optional(change);
}

// Both locations have the same component.
bool have_different_states(const Network& current, ElementLocation current_location, const Network& next,
                           ElementLocation next_location) {
  const auto differ = [&](const auto& current_element, const auto& next_element) {
    return find_retained_state(next_location.component, current_element, current, next_element, next, false)
        .has_value();
  };
  if (is_sensor(next_location.component)) {
    return differ(current.sensors[current_location.index], next.sensors[next_location.index]);
  }
  bool are_different = false;
  visit_element(current, current_location, [&]<typename Current>(const Current& current_element) {
    visit_element(next, next_location, [&]<typename Next>(const Next& next_element) {
      if constexpr (std::is_same_v<Current, Next>) {
        are_different = differ(current_element, next_element);
      }
    });
  });
  return are_different;
}

std::string describe_element(const Network& network, Component component, Id id) {
  const auto name = network.names.find(id);
  return fmt::format("{} {}{}", get_component_name(component), id,
                     name == network.names.end() ? "" : fmt::format(" ({:?})", name->second));
}

}  // namespace

TopologyChange compute_retained_states(const Network& current, const Network& next, const Renumbering& renumbering) {
  TopologyChange retained;
  const auto retain_state = [&](Component component, const auto* current_element, const auto* next_element) {
    if (current_element == nullptr || next_element == nullptr) {
      return;
    }
    const bool is_reversed = find_predecessor(renumbering, next_element->id).value().is_reversed;
    if (const auto change =
            find_retained_state(component, *current_element, current, *next_element, next, is_reversed)) {
      retained.push_back(*change);
    }
  };
  visit_element_pairs(current, next, renumbering, retain_state);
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
    if (have_different_states(current, current_index.get_element(current_id), next, location)) {
      descriptions.push_back(fmt::format("the active {} and the new {}",
                                         describe_element(current, location.component, current_id),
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

std::map<std::string, std::vector<Id>> find_changed_streams(const SensorCatalog& current, const SensorCatalog& next) {
  return find_changed_streams(list_stream_sensors(current), list_stream_sensors(next));
}

std::map<std::string, std::vector<Id>> find_changed_streams(StreamSensors current, StreamSensors next) {
  std::map<std::string, std::vector<Id>> changed_streams;
  for (auto& [name, current_sensors] : current) {
    auto& next_sensors = next[name];
    if (current_sensors == next_sensors) {
      continue;
    }
    std::ranges::sort(current_sensors);
    std::ranges::sort(next_sensors);
    std::vector<Id>& removed_ids = changed_streams[name];
    for (const auto& sensor : current_sensors) {
      if (!std::ranges::binary_search(next_sensors, sensor)) {
        removed_ids.push_back(sensor.first);
      }
    }
  }
  return changed_streams;
}

}  // namespace gridse::grid
