#pragma once

// What one part of a generated network is responsible for. The scopes of all parts partition the network.

#include <set>

#include "synthetic/generator/grid_generator.h"

namespace gridse::synthetic {

struct SubstationScope {
  Id id = 0;                   // of the busbar
  std::vector<Id> feeder_ids;  // as the planner assigns them (docs/zones.md), with the substation's own
  std::vector<std::string> streams;
};

struct PartScope {
  std::vector<SubstationScope> substations;
  // The lines and transformers whose switching it reports: those of each region whose first substation it has.
  std::set<Id> switched_ids;
  // The nodes that its regions share with others.
  std::set<Id> border_node_ids;

  void add_region(const RegionGrid& grid);
};

}  // namespace gridse::synthetic
