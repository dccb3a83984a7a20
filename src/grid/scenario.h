#pragma once

// Reads and writes PGM update datasets, in which each scenario is one snapshot.

#include <filesystem>

#include "grid/frame.h"
#include "grid/topology_change.h"

namespace gridse::grid {

// By area of a cluster: the IDs of its substations.
using AreaSubstations = std::vector<std::vector<Id>>;

// Relative to the network file, not to the previous scenario.
struct Scenario {
  std::vector<SensorUpdate> sensors;  // parsing orders them by sensor index
  TopologyChange topology_change;
  AreaSubstations areas;  // the root key `gridse.areas`

  bool operator==(const Scenario&) const = default;
};

// Both return one scenario for a dataset that is not a batch, and throw an InputError that lists the violations.
// Updatable attributes that play no part in estimation, such as p_specified, are ignored.
std::vector<Scenario> parse_scenarios(std::string_view json, const Network& network);
std::vector<Scenario> load_scenarios(const std::filesystem::path& path, const Network& network,
                                     unsigned thread_count = 1);

// Returns a batch update dataset. Requires that each sensor has one origin in all scenarios, and that their areas are
// equal.
std::string format_scenarios(std::span<const Scenario> scenarios);

}  // namespace gridse::grid
