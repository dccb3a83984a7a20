#pragma once

// `gridse points`. Both commands throw InputError for an invalid file.

#include <filesystem>

namespace gridse::telemetry {

// Prints how each row of the point map is read.
void print_point_map(const std::filesystem::path& network_path, bool is_three_phase,
                     const std::filesystem::path& point_map_path);

struct DryRunOptions {
  std::filesystem::path network_path;
  std::filesystem::path config_path;
  std::filesystem::path draft_path;  // for the rows of the unmapped values; may be empty
  bool is_three_phase = false;
  int snapshot_count = 3;
  int period_ms = 2000;
};

// Listens to the sources and prints the findings. Returns false if a source is not connected, a mapped point is silent,
// a reading is suspect or the files need an edit.
bool run_dry_run(const DryRunOptions& options);

}  // namespace gridse::telemetry
