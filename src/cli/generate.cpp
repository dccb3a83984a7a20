#include <fmt/format.h>

#include "cli/generator_arguments.h"
#include "cli/subcommand.h"
#include "synthetic/generator/dataset_writer.h"
#include "synthetic/telemetry/telemetry_files.h"

namespace gridse::cli {
namespace {

void configure_generate(CLI::App& command) {
  const auto generator_options = std::make_shared<synthetic::GeneratorOptions>();
  const auto options = std::make_shared<synthetic::DatasetOptions>();
  command.add_option("--output", options->output_directory, "Output directory")->required();
  command.add_option("--snapshots", options->snapshot_count, "Number of snapshots; 0 writes only input.json")
      ->capture_default_str();
  command.add_flag("--power-flow-updates", options->include_power_flow_updates,
                   "Also write each snapshot's true powers and switch states");
  CLI::Option* telemetry = command.add_flag("--telemetry")->description("Also write telemetry.toml and its point map");
  const CLI::Option* telemetry_port =
      command.add_option("--telemetry-port", "The broker's port; the concentrators get the next ones")
          ->check(CLI::Range(1, 65535))
          ->default_val(synthetic::kDefaultTelemetryPort)
          ->needs(telemetry);
  add_generator_options(command, *generator_options)->required();
  command.callback([=] {
    synthetic::SnapshotGenerator generator(*generator_options);
    synthetic::write_dataset(generator, *options);
    if (*telemetry) {
      synthetic::write_telemetry_files(generator.get_grid(), telemetry_port->as<int>(), options->output_directory);
    }
    const grid::Network& network = generator.get_network();
    fmt::print(stderr, "Wrote a network of {} buses, {} sensors and {} streams to {}\n", network.nodes.size(),
               network.sensors.size(), network.streams.size(), options->output_directory.string());
  });
}

const SubcommandRegistration kRegistration("generate", "Write a synthetic network, its snapshots and their truth",
                                           configure_generate);

}  // namespace
}  // namespace gridse::cli
