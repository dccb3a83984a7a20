#pragma once

// Observability depends on which sensors deliver, and hardly on their values. For a model whose sensors have no values,
// it is determined from the readings of the unloaded network.

#include "grid/planning/network_plan.h"
#include "grid/sensor_catalog.h"

namespace gridse::offline {

bool has_measured_value(const grid::Sensor& sensor);
bool has_sigma(const grid::Sensor& sensor);

// Returns one reading per sensor index: no power or current, and the voltages that the transformer ratios give. A
// voltage sensor has an angle only if the network gives it one. Any other has the parts for which the network gives a
// value, else a sigma. A sensor without any sigma gets a typical one.
std::vector<grid::Reading> compute_no_load_readings(const grid::SensorCatalog& catalog, const grid::NetworkPlan& plan);

}  // namespace gridse::offline
