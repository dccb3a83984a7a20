#include "grid/network.h"

namespace gridse::grid {

ElementIndex::ElementIndex(const Network& network) {
  std::size_t element_count = network.sensors.size();
  visit_equipment(network, [&](Component, const auto& elements) { element_count += elements.size(); });
  locations_.reserve(element_count);

  visit_equipment(network, [&](Component component, const auto& elements) {
    for (Index index = 0; index < elements.size(); ++index) {
      locations_.try_emplace(elements[index].id, ElementLocation{component, index});
    }
  });
  for (Index index = 0; index < network.sensors.size(); ++index) {
    locations_.try_emplace(network.sensors[index].id, ElementLocation{network.sensors[index].component, index});
  }
}

}  // namespace gridse::grid
