#include <fmt/format.h>

#include "cli/generator_arguments.h"
#include "cli/subcommand.h"
#include "synthetic/generator/dataset_writer.h"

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
  add_generator_options(command, *generator_options)->required();
  command.callback([generator_options, options] {
    synthetic::SnapshotGenerator generator(*generator_options);
    synthetic::write_dataset(generator, *options);
    const grid::Network& network = generator.get_network();
    fmt::print(stderr, "Wrote a network of {} buses, {} sensors and {} streams to {}\n", network.nodes.size(),
               network.sensors.size(), network.streams.size(), options->output_directory.string());
  });
}

const SubcommandRegistration kRegistration("generate", "Write a synthetic network, its snapshots and their truth",
                                           configure_generate);

}  // namespace
}  // namespace gridse::cli
