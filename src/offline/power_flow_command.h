#pragma once

#include <filesystem>

namespace gridse::offline {

struct PowerFlowOptions {
  std::filesystem::path network_path;
  std::filesystem::path output_path;
  bool is_three_phase = false;  // even if the network does not ask for it
};

// Writes a PGM sym_output or asym_output dataset. Throws std::runtime_error if the power flow does not converge.
void run_power_flow(const PowerFlowOptions& options);

}  // namespace gridse::offline
