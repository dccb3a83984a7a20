#pragma once

// What a new network model inherits from the one that it replaces. Both networks are validated. An element exists in
// both if it has the same ID and component.

#include <utility>

#include "grid/sensor_catalog.h"
#include "grid/topology_change.h"

namespace gridse::grid {

// Calls visit(Component, const Element* in_current, const Element* in_next) for each element of either network. The
// pointer is null for the network that lacks it.
template <typename Visitor>
void visit_element_pairs(const Network& current, const Network& next, Visitor visit) {
  const auto visit_lists = [&]<typename Element>(const std::vector<Element>& current_list,
                                                 const std::vector<Element>& next_list, auto get_component) {
    boost::unordered_flat_map<std::pair<Id, Component>, const Element*> unmatched;
    for (const Element& element : next_list) {
      unmatched.emplace(std::pair(element.id, get_component(element)), &element);
    }
    for (const Element& element : current_list) {
      visit(get_component(element), &element, std::exchange(unmatched[{element.id, get_component(element)}], nullptr));
    }
    for (const Element& element : next_list) {
      if (unmatched.at({element.id, get_component(element)}) != nullptr) {
        visit(get_component(element), static_cast<const Element*>(nullptr), &element);
      }
    }
  };
  visit_equipment(current, [&]<typename List>(Component component, const List& current_list) {
    visit_equipment(next, [&]<typename NextList>(Component next_component, const NextList& next_list) {
      if constexpr (std::is_same_v<List, NextList>) {
        if (next_component == component) {
          visit_lists(current_list, next_list, [component](const auto&) { return component; });
        }
      }
    });
  });
  visit_lists(current.sensors, next.sensors, [](const Sensor& sensor) { return sensor.component; });
}

// Returns the change that gives each element of `next` the statuses and the tap position that it has in `current`. A
// position outside the new tap range is not retained.
TopologyChange compute_retained_states(const Network& current, const Network& next);

// The streams of `current` that `next` lacks, or in which it has other sensors or another order, each with the
// ascending IDs of the sensors that it has lost.
std::map<std::string, std::vector<Id>> find_changed_streams(const SensorCatalog& current, const SensorCatalog& next);

// By stream name, in the order of the sensor indices.
using StreamSensors = std::map<std::string, std::vector<std::pair<Id, Component>>>;
std::map<std::string, std::vector<Id>> find_changed_streams(StreamSensors current, StreamSensors next);

}  // namespace gridse::grid
