#include <fmt/format.h>

#include "cli/members.h"
#include "cli/subcommand.h"
#include "client/cluster_client.h"
#include "node/config_file.h"
#include "node/expansion.h"
#include "node/site.h"

namespace gridse::cli {
namespace {

void run_add(const node::ExpansionOptions& options) {
  client::ClusterClient client(options.site / node::kClientFileName);
  node::add_machines(options, fetch_members(client), [&client](const node::NodeConfig& node) {
    register_node(client, node);
    fmt::print("Added {} on {}.\n", node.name, node.host);
  });
  fmt::print("Copy {} to each new HOST and run `gridse start` on that copy.\n",
             node::get_machine_directory(options.site, "HOST").string());
}

void configure_add(CLI::App& command) {
  const auto options = std::make_shared<node::ExpansionOptions>();
  command.add_option("site", options->site, "The output directory of `gridse init`")->required();
  command.add_option("--hosts", options->hosts, "Each as HOST or HOST@SITE, separated by commas")
      ->delimiter(',')
      ->required();
  auto* roles = command.add_option_group("Roles", "What each new host runs")->require_option(1, 2);
  roles->add_flag_callback("--store", [options] { options->roles.push_back(node::NodeRole::kStore); }, "A store");
  roles->add_flag_callback("--worker", [options] { options->roles.push_back(node::NodeRole::kWorker); }, "A worker");
  command.add_option("--base-port", options->base_port, "The first port on each new host")
      ->check(CLI::Range(1, 65534))
      ->capture_default_str();
  command.callback([options] { run_add(*options); });
}

const SubcommandRegistration kAddCommand("add", "Add machines with a worker or a store to a running cluster",
                                         configure_add);

}  // namespace
}  // namespace gridse::cli
