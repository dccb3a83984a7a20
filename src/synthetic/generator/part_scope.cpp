#include "synthetic/generator/part_scope.h"

namespace gridse::synthetic {

void PartScope::add_region(const RegionGrid& grid) {
  const grid::Network& network = grid.network;
  for (const Substation& substation : grid.substations) {
    if (!substation.is_in_part) continue;
    const Id id = network.nodes[substation.busbar].id;
    substations.push_back({id, {id}, {substation.streams.begin(), substation.streams.end()}});
    for (const Feeder& feeder : substation.feeders) substations.back().feeder_ids.push_back(feeder.head_line_id);
  }
  for (const BorderGenerator& border : grid.border_generators) {
    border_node_ids.insert(network.sym_generators[border.generator].node);
  }
  if (!grid.substations.front().is_in_part) return;
  for (const SwitchingOperation& operation : grid.switching_operations) {
    for (const grid::ElementChange& change : operation) switched_ids.insert(change.id);
  }
}

}  // namespace gridse::synthetic
