#include <fmt/format.h>

#include <thread>

#include "cli/generator_arguments.h"
#include "cli/subcommand.h"
#include "replay/telemetry/telemetry_files.h"
#include "synthetic/generator/dataset_writer.h"

namespace gridse::cli {
namespace {

constexpr unsigned kMaxDefaultThreadCount = 8;

void configure_generate(CLI::App& command) {
  const auto generator_options = std::make_shared<synthetic::GeneratorOptions>();
  const auto options = std::make_shared<synthetic::DatasetOptions>();
  command.add_option("--output", options->output_directory, "Output directory")->required();
  command.add_option("--snapshots", options->snapshot_count, "Number of snapshots; 0 writes only input.json")
      ->capture_default_str();
  command.add_option("--first-snapshot", options->first_snapshot_index, "Index of the first snapshot")
      ->check(CLI::Range(0, 1'000'000));
  command.add_option("--snapshot-step", options->snapshot_step, "Write every Nth snapshot; 30 is a minute")
      ->check(CLI::Range(1, 10'000));
  command.add_option("--load-factor", generator_options->load_factor, "Multiplies the true power of every load")
      ->check(make_range_validator(0, 2));
  command.add_flag("--power-flow-updates", options->include_power_flow_updates,
                   "Also write each snapshot's true powers and switch states");
  options->thread_count = std::clamp(std::thread::hardware_concurrency(), 1U, kMaxDefaultThreadCount);
  command.add_option("--threads", options->thread_count, "Number of regions generated at a time")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  CLI::Option* telemetry = command.add_flag("--telemetry")->description("Also write telemetry.toml and its point map");
  const CLI::Option* telemetry_port =
      command.add_option("--telemetry-port", "The broker's port; the concentrators get the next ones")
          ->check(CLI::Range(1, 65535))
          ->default_val(replay::kDefaultTelemetryPort)
          ->needs(telemetry);
  add_generator_options(command, *generator_options)->require_option(1);
  telemetry->needs("--preset");
  add_part_option(command, options->part)->excludes(telemetry);
  command.callback([=] {
    const synthetic::NetworkSize size = synthetic::write_dataset(*generator_options, *options);
    if (*telemetry) {
      replay::write_telemetry_files(synthetic::generate_grid(*generator_options), telemetry_port->as<int>(),
                                    options->output_directory);
    }
    fmt::print(stderr, "Wrote a network of {} buses, {} sensors and {} streams to {}\n", size.node_count,
               size.sensor_count, size.stream_count, options->output_directory.string());
  });
}

const SubcommandRegistration kGenerateCommand("generate", "Write a synthetic network, its snapshots and their truth",
                                              configure_generate);

}  // namespace
}  // namespace gridse::cli
