#pragma once

// Exports one published snapshot as a power-grid-model (PGM) case.

#include "client/cluster_client.h"
#include "grid/components.h"
#include "grid/reading.h"

namespace gridse::client {

// The inverse of grid::compute_reading: returns the symmetric sensor at the terminal of `sensor` that delivers
// `reading`, whose first component must be usable.
grid::Sensor restore_sensor(grid::Sensor sensor, const grid::Reading& reading, double u_rated);

// Writes input.json, with the snapshot's topology and the sensors that delivered, and sym_output.json, with the
// published node voltages. `snapshot` is an ID or "latest". Returns the ID. Throws InputError if it was skipped.
std::int64_t export_case(ClusterClient& client, const std::string& snapshot,
                         const std::filesystem::path& output_directory);

}  // namespace gridse::client
