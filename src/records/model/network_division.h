#pragma once

// Divides a network model into areas. The result is a pure function of the arguments.

#include "cluster/schema/records.pb.h"
#include "grid/planning/network_plan.h"
#include "grid/sensor_catalog.h"

namespace gridse::protocol {

struct NetworkDivision {
  // Its areas lack the references to `catalogs`.
  Directory directory;
  // One encoded grid::SensorCatalog per area.
  std::vector<std::string> catalogs;
};

// `plan` is that of the network file's states. Areas have nearly equal numbers of buses, as close to `area_size` as
// whole substations allow. A stream belongs to the area that has most of its sensors.
NetworkDivision divide_network(const grid::NetworkPlan& plan, const grid::SensorCatalog& catalog, Index area_size,
                               unsigned thread_count = 1);

}  // namespace gridse::protocol
