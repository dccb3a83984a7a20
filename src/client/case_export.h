#pragma once

// Exports one published snapshot as a power-grid-model (PGM) case.

#include "client/cluster_client.h"
#include "grid/components.h"
#include "grid/reading.h"

namespace gridse::client {

// The inverse of grid::compute_reading: returns the symmetric sensor at the terminal of `sensor` that delivers
// `reading`, whose first component must be usable.
grid::Sensor restore_sensor(grid::Sensor sensor, const grid::Reading& reading, double u_rated);

// Like ClusterClient::fetch_body.
using BodyFetcher = std::function<std::string(const std::string& target, std::string_view media_type)>;

// Writes the files of a case (docs/clients.md). `snapshot` is an ID or "latest". Returns the ID. Throws InputError if
// it was skipped.
std::int64_t export_case(const BodyFetcher& fetch_body, const std::string& snapshot,
                         const std::filesystem::path& output_directory);

}  // namespace gridse::client
