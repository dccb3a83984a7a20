#include "cli/subcommand.h"
#include "offline/power_flow_command.h"

namespace gridse::cli {
namespace {

void configure_power_flow(CLI::App& command) {
  const auto options = std::make_shared<offline::PowerFlowOptions>();
  command.add_option("network", options->network_path, "Network, as a power-grid-model input dataset")->required();
  command.add_option("--output", options->output_path, "Path of the sym_output or asym_output dataset to write")
      ->required();
  command.add_flag("--three-phase", options->is_three_phase, "Solve per phase, as if gridse.three_phase were true");
  command.callback([options] { offline::run_power_flow(*options); });
}

const SubcommandRegistration kPowerFlowCommand("power-flow", "Solve a network at its specified powers",
                                               configure_power_flow);

}  // namespace
}  // namespace gridse::cli
