#include <fmt/format.h>

#include "cli/members.h"
#include "cli/site_check.h"
#include "cli/subcommand.h"
#include "node/config_file.h"
#include "node/layout_summary.h"
#include "node/reconfiguration.h"
#include "node/site.h"

namespace gridse::cli {
namespace {

struct ReconfigureArguments {
  std::filesystem::path site;
  node::ToleranceChange change;
  std::vector<std::string> replacements;
  bool is_offline = false;
};

void change_tolerance(const std::filesystem::path& site, const node::ToleranceChange& change) {
  node::ClusterConfig config = node::load_changeable_config(site);
  client::ClusterClient client(site / node::kClientFileName);
  const node::Members members = fetch_members(client);
  const std::vector<node::NodeConfig> new_nodes = node::plan_tolerance_change(change, members, config);
  for (const node::NodeConfig& node : new_nodes) {
    if (!members.contains(node.name) && (node.role == node::NodeRole::kStore || node.role == node::NodeRole::kWorker)) {
      register_node(client, node);
    }
    fmt::print("Added {} on {}, from port {}.\n", node.name, node.host, node.port);
  }
  node::save_tolerance_change(site, config, new_nodes);
  fmt::print(
      "Copy {} to each HOST and restart it, one machine at a time.\nThe cluster is ready once `gridse status` is "
      "healthy. {}\n",
      node::get_machine_directory(site, "HOST").string(), node::describe_tolerance(config));
}

void replace_hosts(const std::filesystem::path& site, const std::vector<std::string>& replacements) {
  node::replace_hosts(site, replacements);
  fmt::print(
      "The replaced machines must never start again.\nCopy {} to each remaining HOST and restart it. Then copy it to "
      "each new HOST and start it.\nClients need the new {}.\n",
      node::get_machine_directory(site, "HOST").string(), (site / node::kClientFileName).string());
}

void configure_reconfigure(CLI::App& command) {
  const auto arguments = std::make_shared<ReconfigureArguments>();
  command.add_option("site", arguments->site, "The output directory of `gridse init`")->required();
  auto* changes = command.add_option_group("Changes")->require_option(1, 2);
  auto* hosts = changes->add_option("--hosts", arguments->change.hosts, "Every host as HOST@SITE, separated by commas")
                    ->delimiter(',');
  auto* failures = changes
                       ->add_option("--tolerated-failures", arguments->change.tolerated_failures,
                                    "How many machines may fail together")
                       ->check(CLI::Range(std::size_t{1}, protocol::kMaxToleratedFailures));
  changes->add_option("--replace", arguments->replacements, "OLD=NEW for each destroyed host, separated by commas")
      ->delimiter(',')
      ->excludes(hosts, failures);
  command.add_flag("--offline", arguments->is_offline, "Do not compare the site's files with the cluster's settings");
  command.callback([arguments] {
    if (!arguments->is_offline) check_site_is_current(arguments->site);
    if (arguments->replacements.empty()) {
      change_tolerance(arguments->site, arguments->change);
    } else {
      replace_hosts(arguments->site, arguments->replacements);
    }
  });
}

const SubcommandRegistration kReconfigureCommand(
    "reconfigure", "Give a cluster sites, change its tolerated failures, or replace destroyed machines",
    configure_reconfigure);

}  // namespace
}  // namespace gridse::cli
