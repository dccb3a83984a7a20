#pragma once

// The telemetry of a generated network: one concentrator per substation, with a PMU per bus that has phasors, and one
// broker with a topic per remaining stream and one for the switches and taps that the generator operates.

#include <filesystem>

#include "synthetic/generator/grid_generator.h"

namespace gridse::replay {

inline constexpr int kDefaultTelemetryPort = 7600;

// Writes telemetry.toml and points.csv. The broker has `base_port` on loopback, and the concentrators the next ports.
void write_telemetry_files(const synthetic::SyntheticGrid& grid, int base_port,
                           const std::filesystem::path& output_directory);

}  // namespace gridse::replay
