#pragma once

#include <filesystem>

#include "offline/snapshot_estimator.h"

namespace gridse::offline {

struct ValidateOptions {
  std::filesystem::path network_path;
  SolverOptions solver;
};

// Prints the network's warnings, zones and observability to standard output. For an invalid network it throws an
// InputError that lists every violation.
void run_validate(const ValidateOptions& options);

}  // namespace gridse::offline
