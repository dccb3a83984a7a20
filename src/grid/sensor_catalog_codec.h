#pragma once

#include <span>

#include "grid/sensor_catalog.h"

namespace gridse::grid {

// Encodes the catalog of a network that has only the sensors of `streams`, which are ascending.
std::string encode_sensor_catalog(const SensorCatalog& catalog, std::span<const Index> streams);

// Throws InputError if `bytes` is malformed or has a newer format.
SensorCatalog decode_sensor_catalog(std::string_view bytes);

}  // namespace gridse::grid
