#pragma once

#include <thread>

#include "cli/subcommand.h"
#include "offline/snapshot_estimator.h"

namespace gridse::cli {

// Adds the options that `estimate` and `validate` share.
inline void add_solver_options(CLI::App& command, offline::SolverOptions& options) {
  constexpr int kMaxThreadCount = 1024;
  options.thread_count = std::max(1U, std::thread::hardware_concurrency());
  command.add_option("--threads", options.thread_count, "Number of solver threads")
      ->check(CLI::Range(1, kMaxThreadCount))
      ->capture_default_str();
  command.add_option("--zone-size", options.planner.target_zone_size, "Mean number of buses in an automatic zone")
      ->check(CLI::Range(1, std::numeric_limits<int>::max()))
      ->capture_default_str();
}

}  // namespace gridse::cli
