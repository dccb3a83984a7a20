#pragma once

// What a new network model inherits from the one that it replaces. Both networks are validated. An element exists in
// both if its predecessor under the Renumbering exists.

#include <span>
#include <utility>

#include "grid/element_matching.h"
#include "grid/sensor_catalog.h"
#include "grid/topology_change.h"

namespace gridse::grid {

// Calls visit(Component, const Element* in_current, const Element* in_next) for each element of either network. The
// pointer is null for the network that lacks it. An element that has changed its component is visited once for each.
template <typename Visitor>
void visit_element_pairs(const Network& current, const Network& next, const Renumbering& renumbering, Visitor visit) {
  const auto visit_lists = [&]<typename Element>(const std::vector<Element>& current_list,
                                                 const std::vector<Element>& next_list, auto get_component) {
    boost::unordered_flat_map<std::pair<Id, Component>, const Element*> successors;
    for (const Element& element : next_list) {
      if (const std::optional<MappedElement> predecessor = find_predecessor(renumbering, element.id)) {
        successors.emplace(std::pair(predecessor->id, get_component(element)), &element);
      }
    }
    std::vector<bool> is_paired(next_list.size());
    for (const Element& element : current_list) {
      const Element* successor = successors[{element.id, get_component(element)}];
      if (successor != nullptr) {
        is_paired[successor - next_list.data()] = true;
      }
      visit(get_component(element), &element, successor);
    }
    for (const Element& element : next_list) {
      if (!is_paired[&element - next_list.data()]) {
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

// Returns `state`, which is that of `predecessor`, for the element of `target`. It keeps only attributes that `target`
// has.
ElementChange transfer_state(const ElementChange& state, const MappedElement& predecessor, const ElementChange& target);

// Returns the change that gives each element of `next` the statuses and the tap position that it has in `current`. A
// position outside the new tap range is not retained.
TopologyChange compute_retained_states(const Network& current, const Network& next,
                                       const Renumbering& renumbering = {});

// Throws InputError if the states that `next` gets depend on whether one of `pairs` is a single element.
void check_ambiguous_states(const Network& current, const Network& next,
                            std::span<const ElementMatching::AmbiguousPair> pairs);

// The streams of `current` that `next` lacks, or in which it has other sensors, IDs or another order. Each has the
// ascending IDs in `current` of the sensors that it has lost.
std::map<std::string, std::vector<Id>> find_changed_streams(const SensorCatalog& current, const SensorCatalog& next,
                                                            const ElementMapping& mapping = {});

// By stream name, in the order of the sensor indices.
using StreamSensors = std::map<std::string, std::vector<std::pair<Id, Component>>>;
StreamSensors list_stream_sensors(const SensorCatalog& catalog);
std::map<std::string, std::vector<Id>> find_changed_streams(const StreamSensors& current, StreamSensors next,
                                                            const ElementMapping& mapping);

}  // namespace gridse::grid
