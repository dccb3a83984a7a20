#pragma once

#include <filesystem>

#include "offline/snapshot_estimator.h"

namespace gridse::offline {

struct CalibrateOptions {
  std::filesystem::path network_path;
  std::filesystem::path updates_path;
  std::filesystem::path output_path;
  std::optional<std::filesystem::path> findings_path;
  std::optional<std::filesystem::path> corrected_network_path;
  SolverOptions solver;
};

// Estimates the snapshots in order, and calibrates between them as a cluster does. Returns a one-line summary.
std::string run_calibrate(const CalibrateOptions& options);

}  // namespace gridse::offline
