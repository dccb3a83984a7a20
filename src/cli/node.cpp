#include "node/node.h"

#include "cli/subcommand.h"

namespace gridse::cli {
namespace {

void configure_node(CLI::App& command) {
  const auto* config =
      command.add_option("--config", "The cluster's configuration file")->type_name("CLUSTER.toml")->required();
  const auto* name = command.add_option("--name", "The node's name in that file")->type_name("NAME")->required();
  command.callback([=] { node::run_node(config->as<std::string>(), name->as<std::string>()); });
}

const SubcommandRegistration kNodeCommand("node", "Run one node of a cluster", configure_node);

}  // namespace
}  // namespace gridse::cli
