#pragma once

#include <filesystem>

#include "synthetic/generator/snapshot_generator.h"

namespace gridse::synthetic {

struct DatasetOptions {
  std::filesystem::path output_directory;
  Index snapshot_count = 1;
  bool include_power_flow_updates = false;
};

// Writes input.json, which holds snapshot 0. Unless snapshot_count is 0, also writes updates.json, truth.json,
// errors.json and, on request, power_flow_updates.json (docs/simulation.md).
void write_dataset(SnapshotGenerator& generator, const DatasetOptions& options);

}  // namespace gridse::synthetic
