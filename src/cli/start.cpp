#include "cli/subcommand.h"
#include "node/deployment.h"

namespace gridse::cli {
namespace {

void configure_start(CLI::App& command) {
  const auto* directory =
      command.add_option("directory", "This machine's copy of machines/HOST from `gridse init`")->required();
  command.callback([=] { node::run_machine(directory->as<std::string>()); });
}

const SubcommandRegistration kStartCommand("start", "Start and supervise the nodes of one machine", configure_start);

}  // namespace
}  // namespace gridse::cli
