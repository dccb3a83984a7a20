#pragma once

#include <filesystem>
#include <optional>

#include "grid/types.h"
#include "synthetic/generator/options.h"

namespace gridse::synthetic {

struct DatasetOptions {
  std::filesystem::path output_directory;
  Index snapshot_count = 1;
  Index first_snapshot_index = 0;
  Index snapshot_step = 1;
  bool include_power_flow_updates = false;
  std::optional<Part> part;
  unsigned thread_count = 1;
};

struct NetworkSize {
  std::size_t node_count = 0;
  std::size_t sensor_count = 0;
  std::size_t stream_count = 0;
};

// Writes input.json, which holds snapshot 0, and for a part scope.json. Unless snapshot_count is 0, also writes
// updates.json, truth.json, errors.json and, on request, power_flow_updates.json (docs/simulation.md). Holds
// thread_count regions in memory at a time.
NetworkSize write_dataset(const GeneratorOptions& generator_options, const DatasetOptions& options);

}  // namespace gridse::synthetic
