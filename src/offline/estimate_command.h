#pragma once

#include <filesystem>

#include "offline/snapshot_estimator.h"

namespace gridse::offline {

struct EstimateOptions {
  std::filesystem::path network_path;
  // Without it, the network file's own readings are the one snapshot.
  std::optional<std::filesystem::path> updates_path;
  std::optional<std::filesystem::path> calibration_path;
  std::filesystem::path output_path;
  // Reuses the network file's readings where a scenario gives none.
  bool keep_unlisted_values = false;
  bool is_three_phase = false;  // as if the network set gridse.three_phase
  SolverOptions solver;
};

// Writes a PGM sym_output or asym_output dataset (docs/file-formats.md). On any error it throws and leaves output_path
// unchanged.
void run_estimate(const EstimateOptions& options);

}  // namespace gridse::offline
