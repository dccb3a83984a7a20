#include "cli/subcommand.h"
#include "client/telemetry_commands.h"
#include "node/logging.h"
#include "telemetry/dry_run/commands.h"

namespace gridse::cli {
namespace {

constexpr const char* kThreePhaseHelp = "As if the network's gridse.three_phase were true";

void configure_list(CLI::App& command) {
  const CLI::Option* network = command.add_option("network", "The network, as PGM JSON")->required();
  const CLI::Option* points = command.add_option("points", "The point map, as CSV")->required();
  const CLI::Option* three_phase = command.add_flag("--three-phase", kThreePhaseHelp);
  command.callback([=] {
    telemetry::print_point_map(network->as<std::string>(), three_phase->as<bool>(), points->as<std::string>());
  });
}

void configure_check(CLI::App& command) {
  const auto options = std::make_shared<telemetry::DryRunOptions>();
  command.add_option("network", options->network_path, "The network, as PGM JSON")->required();
  command.add_option("--telemetry", options->config_path, "The sources and the point map, as TOML")->required();
  command.add_option("--snapshots", options->snapshot_count, "How long to listen; 0 checks only the files")
      ->check(CLI::Range(0, 100))
      ->capture_default_str();
  command.add_flag("--three-phase", options->is_three_phase, kThreePhaseHelp);
  command.add_option("--draft", options->draft_path, "Write a row for each unmapped value to this new CSV file");
  command.add_option("--period-ms", options->period_ms, "The time between snapshots")
      ->check(CLI::Range(10, 3'600'000))
      ->capture_default_str();
  command.footer(
      "Exits with 1 if a source is not connected, a point is silent, a sensor is suspect or the files need an edit.");
  command.callback([options] {
    node::configure_logging();
    if (!telemetry::run_dry_run(*options)) throw CLI::RuntimeError(1);
  });
}

void configure_activate(CLI::App& command) {
  const auto options = std::make_shared<client::TelemetryActivationOptions>();
  command.add_option("telemetry", options->config_path, "The sources and the point map, as TOML")->required();
  command.add_option("--cluster", options->cluster_file, "The cluster's cluster.json")->required();
  command.add_flag("--dry-run", options->is_dry_run, "Only validate the files against the active model");
  command.add_flag("--replace-only", options->replaces_only)->group("");  // for `gridse up`
  command.footer("Credentials are not activated. Each gateway reads them from its own telemetry.toml.");
  command.callback([options] { client::activate_telemetry(*options); });
}

void configure_files_export(CLI::App& command) {
  const CLI::Option* cluster = command.add_option("--cluster", "The cluster's cluster.json")->required();
  const CLI::Option* output = command.add_option("--output", "An empty or new directory")->required();
  const auto version = std::make_shared<std::optional<std::int64_t>>();
  command.add_option("--topology-version", *version, "By default the newest");
  command.callback([=] { client::export_telemetry(cluster->as<std::string>(), *version, output->as<std::string>()); });
}

void configure_points(CLI::App& command) {
  command.require_subcommand(1);
  configure_list(*command.add_subcommand("list", "Show how each row of a point map is read"));
  configure_check(*command.add_subcommand("check", "Dry run: list unmapped points and likely ratio or sign errors"));
  configure_activate(*command.add_subcommand("activate", "Replace the telemetry files of a running cluster"));
  configure_files_export(*command.add_subcommand("export", "Write the activated telemetry files"));
}

const SubcommandRegistration kPointsCommand("points", "Check and activate the telemetry files", configure_points);

}  // namespace
}  // namespace gridse::cli
