#pragma once

// Gives the elements of a balanced network other IDs, as a converter does.

#include <fmt/format.h>

#include <functional>

#include "grid/network.h"

namespace gridse::grid {

// The external ID of each element is its present ID.
inline Network add_external_ids(Network network) {
  const auto label_elements = [&network](const auto& elements) {
    for (const auto& element : elements) network.external_ids[element.id] = fmt::to_string(element.id);
  };
  visit_equipment(network, [&](Component, const auto& elements) { label_elements(elements); });
  label_elements(network.sensors);
  return network;
}

inline Network renumber_network(Network network, const std::function<Id(Id)>& get_new_id) {
  const auto renumber_id = [&get_new_id](Id& id) { id = get_new_id(id); };
  visit_equipment(network, [&](Component, auto& elements) {
    for (auto& element : elements) {
      renumber_id(element.id);
      if constexpr (requires { element.sides; }) {
        for (auto& side : element.sides) renumber_id(side.node);
      } else if constexpr (requires { element.from_node; }) {
        renumber_id(element.from_node);
        renumber_id(element.to_node);
      } else if constexpr (requires { element.node; }) {
        renumber_id(element.node);
      }
    }
  });
  for (Sensor& sensor : network.sensors) {
    renumber_id(sensor.id);
    renumber_id(sensor.measured_object);
  }
  for (auto& [name, sensor_ids] : network.streams) std::ranges::for_each(sensor_ids, renumber_id);
  const auto renumber_keys = [&get_new_id](auto& values) {
    for (const auto& [id, value] : std::exchange(values, {})) values[get_new_id(id)] = value;
  };
  renumber_keys(network.names);
  renumber_keys(network.external_ids);
  renumber_keys(network.coordinates);
  return network;
}

}  // namespace gridse::grid
