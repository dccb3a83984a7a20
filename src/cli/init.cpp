#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <sstream>

#include "cli/aggregate_options.h"
#include "cli/subcommand.h"
#include "cluster/round_trip.h"
#include "common/file_io.h"
#include "node/config_file.h"
#include "node/deployment.h"
#include "node/layout_summary.h"
#include "node/site.h"

namespace gridse::cli {
namespace {

std::vector<std::string> read_hosts(const std::string& path) {
  std::vector<std::string> hosts;
  std::istringstream lines(read_file(path));
  for (std::string line; std::getline(lines, line);) {
    if (std::string host = boost::algorithm::trim_copy(line.substr(0, line.find('#'))); !host.empty()) {
      hosts.push_back(std::move(host));
    }
  }
  return hosts;
}

void run_init(const node::DeploymentOptions& options) {
  const auto [config, bus_count] = node::create_deployment(options);
  fmt::print("Created a cluster of {} machines, with TLS {}:\n", node::list_hosts(config).size(),
             config.tls ? "on" : "off");
  for (const auto& [role, name] : node::kRoleNames) {
    if (const auto count = std::ranges::count(config.nodes, role, &node::NodeConfig::role); count > 0) {
      fmt::print("{:>6} {} nodes\n", count, name);
    }
  }
  fmt::print("{}\n", node::describe_tolerance(config));
  for (const protocol::NodeDescription& witness : node::parse_hosts(options.layout.witness_hosts)) {
    if (const std::optional<std::string> size = node::describe_store_size(config, witness.machine, bus_count)) {
      fmt::print("The witness {} holds a store, which needs {}.\n", witness.machine, *size);
    }
  }
  fmt::print("Copy {} to each HOST and run `gridse start` on that copy.\nClients use {}.\n",
             node::get_machine_directory(options.output_directory, "HOST").string(),
             (options.output_directory / node::kClientFileName).string());
}

void configure_init(CLI::App& command) {
  const auto options = std::make_shared<node::DeploymentOptions>();
  auto* hosts =
      command.add_option_group("Hosts", "DNS names or IP addresses, each as HOST or HOST@SITE")->require_option(1);
  hosts->add_option("--hosts", options->layout.hosts, "Separated by commas")->delimiter(',');
  const auto* hosts_file = hosts->add_option("--hosts-file", "One per line; # starts a comment")->type_name("FILE");
  command
      .add_option("--witness", options->layout.witness_hosts,
                  "One or two further hosts that run a consensus node, and a store if the layout needs it")
      ->delimiter(',');
  command
      .add_option("--tolerated-failures", options->layout.tolerated_failures,
                  "How many machines may fail together: 1 or 2")
      ->capture_default_str();
  command
      .add_option("--round-trip-ms", options->round_trip_ms,
                  "The longest between two hosts. Default: 40 with sites, else 0")
      ->check(CLI::Range(std::int64_t{0}, protocol::kMaxRoundTrip.count()));
  command.add_flag("--disks-never-restored", options->are_disks_never_restored,
                   "Declare that no disk is ever restored from a copy, so that two of three machines can start alone");
  command.add_option("--network", options->network_path, "The network, as PGM JSON")->required();
  command.add_flag("--three-phase", options->is_three_phase, "Estimate per phase, as if gridse.three_phase were true");
  command.add_option("--telemetry", options->telemetry_path, "Phasor units, MQTT brokers and the point map, as TOML");
  command.add_option("--output", options->output_directory, "A new or empty directory")->required();
  command.add_option("--retention", options->retention, "How long estimates are kept, such as 12h or 90d, or forever")
      ->required();
  add_aggregate_options(command, options->aggregates);
  command.add_flag("--await-restore", options->should_await_restore,
                   "Create a cluster that stays empty until `gridse backup restore`");
  command.add_option("--base-port", options->layout.base_port, "The first port on each host")
      ->check(CLI::Range(1, 65535))
      ->capture_default_str();
  command.add_option("--area-size", options->area_size, "Buses per area of a new cluster. Default: 40000")
      ->check(CLI::PositiveNumber);
  command.add_option("--period-ms", options->period_ms, "The time between snapshots")
      ->check(CLI::Range(node::kMinPeriodMs, node::kMaxPeriodMs))
      ->capture_default_str();
  command.add_option("--gateways", options->layout.gateway_count, "Default: chosen for the hosts and the network");
  command.add_option("--stores", options->layout.store_count, "Default: chosen for the hosts and the network");
  command.add_option("--workers", options->layout.worker_count, "Default: chosen for the hosts and the network");
  const auto* tls_flag =
      command.add_flag("--tls,!--no-tls")->description("Mutual TLS and HTTPS. Default: on, except on loopback");
  command.callback([=] {
    if (*hosts_file) {
      options->layout.hosts = read_hosts(hosts_file->as<std::string>());
    }
    if (*tls_flag) {
      options->use_tls = tls_flag->as<bool>();
    }
    run_init(*options);
  });
}

const SubcommandRegistration kInitCommand("init",
                                          "Create the configuration, certificates and token for a list of hosts",
                                          configure_init);

}  // namespace
}  // namespace gridse::cli
