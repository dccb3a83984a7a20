#include "grid/model_transition.h"

#include <algorithm>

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

StreamSensors list_stream_sensors(const SensorCatalog& catalog) {
  StreamSensors sensors;
  for (const SensorCatalog::Entry& entry : catalog.get_entries()) {
    sensors[catalog.get_stream_names()[entry.stream]].emplace_back(entry.sensor.id, entry.sensor.component);
  }
  return sensors;
}

}  // namespace

TopologyChange compute_retained_states(const Network& current, const Network& next) {
  TopologyChange retained;
  visit_element_pairs(current, next, [&](Component component, const auto* current_element, const auto* next_element) {
    if (current_element == nullptr || next_element == nullptr) {
      return;
    }
    ElementChange change{next_element->id, component, get_statuses(*current_element, current),
                         find_retained_tap(*current_element, *next_element)};
    const auto next_statuses = get_statuses(*next_element, next);
    for (std::size_t side = 0; side < next_statuses.size(); ++side) {
      if (change.statuses[side] == next_statuses[side]) {
        change.statuses[side].reset();
      }
    }
    if (change != ElementChange{change.id, component}) {
      retained.push_back(change);
    }
  });
  return retained;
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
