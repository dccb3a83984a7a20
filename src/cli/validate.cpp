#include "cli/solver_options.h"
#include "offline/validate_command.h"

namespace gridse::cli {
namespace {

void configure_validate(CLI::App& command) {
  const auto options = std::make_shared<offline::ValidateOptions>();
  command.add_option("network", options->network_path, "Network, as a power-grid-model input dataset")->required();
  add_solver_options(command, options->solver);
  command.callback([options] { offline::run_validate(*options); });
}

const SubcommandRegistration kValidateCommand("validate", "List a network's errors, zones and observability",
                                              configure_validate);

}  // namespace
}  // namespace gridse::cli
