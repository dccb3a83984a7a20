#include "cli/aggregate_options.h"
#include "cli/subcommand.h"
#include "common/input_error.h"
#include "node/layout.h"
#include "node/local_cluster.h"

namespace gridse::cli {
namespace {

// Adds an option that is passed on unchanged, by appending it to `arguments`.
CLI::Option* add_forwarded_option(CLI::App& command, const std::string& name, std::vector<std::string>& arguments,
                                  const std::string& description) {
  const auto append = [name, &arguments](const std::string& value) { arguments.push_back(name + "=" + value); };
  return command.add_option(name, description)->type_name("VALUE")->each(append)->needs("--demo")->group("Demo");
}

void configure_up(CLI::App& command) {
  const auto options = std::make_shared<node::LocalClusterOptions>();
  const auto demo = std::make_shared<node::DemoOptions>(node::DemoOptions{.preset_arguments = {"--preset", "cuvara"}});
  auto* demo_flag = command.add_flag("--demo")->description("Generate the Cuvara preset and stream its measurements");
  command.add_option("--network", options->network_path, "The network, as PGM JSON; optional when resuming")
      ->excludes(demo_flag);
  command.add_flag("--three-phase", options->is_three_phase, "Estimate per phase, as if gridse.three_phase were true");
  command.add_option("--telemetry", options->telemetry_path, "Phasor units, MQTT brokers and the point map, as TOML")
      ->excludes(demo_flag);
  command.add_option("--data-dir", options->directory, "Default: gridse-data, or gridse-demo with --demo");
  command.add_option("--workers", options->worker_count, "The number of worker processes")
      ->check(CLI::Range(1, 1000))
      ->default_str(std::to_string(node::kDefaultLocalWorkerCount));
  command.add_option("--base-port", options->base_port, "The first port, which is the first gateway's")
      ->check(CLI::Range(1, 65535))
      ->default_str(std::to_string(node::kDefaultBasePort));
  command.add_option("--area-size", options->area_size, "Buses per area of a new cluster. Default: 40000")
      ->check(CLI::PositiveNumber);
  command.add_option("--period-ms", options->period_ms, "The time between snapshots")
      ->check(CLI::Range(node::kMinPeriodMs, node::kMaxPeriodMs))
      ->default_str(std::to_string(protocol::kDefaultPeriod.count()));
  command
      .add_option("--retention", options->retention,
                  std::string("How long estimates are kept, such as 12h or 90d. Default: forever, or with --demo ") +
                      node::kDemoRetention)
      ->each(node::parse_retention);
  add_aggregate_options(command, options->aggregates);
  command.add_flag("--pin-threads", options->should_pin_threads,
                   "Give each node of a new cluster its own CPU, if there are two per node");
  command
      .add_flag("--await-restore", options->should_await_restore,
                "Create a cluster that stays empty until `gridse backup restore`")
      ->excludes(demo_flag);
  add_forwarded_option(command, "--scale", demo->preset_arguments, "The network's size relative to the preset");
  add_forwarded_option(command, "--seed", demo->preset_arguments, "The generator's seed");
  add_forwarded_option(command, "--snapshots", demo->replay_arguments, "Stop after this many snapshots");
  add_forwarded_option(command, "--summary", demo->replay_arguments, "Write the replayer's summary to this JSON file");
  add_forwarded_option(command, "--switch-every", demo->replay_arguments, "Snapshots between switching operations")
      ->default_str("5");
  add_forwarded_option(command, "--conditions", demo->replay_arguments, "Errors of the model and the sensors")
      ->default_str("field");
  add_forwarded_option(command, "--severity", demo->replay_arguments,
                       "Multiplies the tolerances and rates of --conditions");
  command.callback([=, &command] {
    if (*demo_flag) {
      for (const char* name : {"--switch-every", "--conditions"}) {
        if (command.count(name) == 0) {
          demo->replay_arguments.insert(demo->replay_arguments.end(),
                                        {name, command.get_option(name)->get_default_str()});
        }
      }
      if (options->is_three_phase) demo->preset_arguments.emplace_back("--three-phase");
      options->demo = *demo;
    } else if (options->is_three_phase && !options->network_path) {
      throw InputError("--three-phase requires --network or --demo; a resumed cluster keeps the mode of its model");
    }
    if (options->directory.empty()) {
      options->directory = options->demo ? "gridse-demo" : "gridse-data";
    }
    node::run_local_cluster(*options);
  });
}

const SubcommandRegistration kUpCommand("up", "Run a whole cluster on this machine", configure_up);

}  // namespace
}  // namespace gridse::cli
