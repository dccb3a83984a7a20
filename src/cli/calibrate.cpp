#include <fmt/core.h>

#include "cli/solver_options.h"
#include "common/file_io.h"
#include "offline/calibrate_command.h"

namespace gridse::cli {
namespace {

void configure_calibrate(CLI::App& command) {
  const auto options = std::make_shared<offline::CalibrateOptions>();
  command.add_option("network", options->network_path, "Network, as a power-grid-model input dataset")->required();
  command.add_option("--updates", options->updates_path, "Snapshots in the order of time, as an update dataset")
      ->required();
  command.add_option("--output", options->output_path, "Path of the calibration to write")->required();
  command.add_option("--findings", options->findings_path, "Also write the findings to this CSV file");
  command.add_option("--corrected-network", options->corrected_network_path,
                     "Also write the network with its corrections to this file");
  add_solver_options(command, options->solver);
  command.callback([options] {
    const bool writes_descriptor = is_open_descriptor(options->output_path) ||
                                   is_open_descriptor(options->findings_path.value_or("")) ||
                                   is_open_descriptor(options->corrected_network_path.value_or(""));
    fmt::print(writes_descriptor ? stderr : stdout, "{}\n", offline::run_calibrate(*options));
  });
}

const SubcommandRegistration kCalibrateCommand("calibrate", "Learn model and sensor errors from snapshots in files",
                                               configure_calibrate);

}  // namespace
}  // namespace gridse::cli
