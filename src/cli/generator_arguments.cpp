#include "cli/generator_arguments.h"

#include <fmt/format.h>

#include "grid/network_json.h"

namespace gridse::cli {

CLI::Validator make_range_validator(double minimum, double maximum) {
  const std::string range = fmt::format("[{}, {}]", minimum, maximum);
  const auto validate_text = [=](const std::string& text) {
    const double value = std::strtod(text.c_str(), nullptr);
    return value >= minimum && value <= maximum ? std::string() : fmt::format("{} is not in {}", text, range);
  };
  return {validate_text, range};
}

namespace {

CLI::Option* add_conditions_option(CLI::App& command, synthetic::Conditions& conditions) {
  const std::map<std::string, synthetic::EffectMask> masks = synthetic::list_named_effects();
  return command
      .add_option("--conditions",
                  "Errors of the model and the sensors: clean, field, harsh, or a comma-separated list of effects")
      ->type_name("TEXT")
      ->delimiter(',')
      ->take_all()
      ->check(CLI::IsMember(masks))
      ->each([&conditions, masks](const std::string& name) { conditions.effects |= masks.at(name); })
      ->default_str("clean");
}

}  // namespace

CLI::App* add_generator_options(CLI::App& command, synthetic::GeneratorOptions& options) {
  using synthetic::Loading;
  using synthetic::Meshing;
  using synthetic::Metering;
  const auto add_fraction_option = [&](const char* name, double& target, const char* description) {
    return command.add_option(name, target, description)->check(make_range_validator(0, 1));
  };

  CLI::App* origin = command.add_option_group("Simulated network");
  CLI::Option* preset =
      origin->add_option("--preset", "The synthetic network")->type_name("TEXT")->check(CLI::IsMember({"cuvara"}));
  const auto load_network = [&options, network = std::make_shared<grid::Network>()](const std::string& path) {
    *network = grid::load_network(path);
    options.network = network.get();
  };
  origin->add_option_function<std::string>("--network", load_network, "A network file; it gets sensors if it has none")
      ->excludes(preset);
  for (CLI::Option* option : {
           command.add_option("--seed", options.seed, "Seed of all random numbers")->capture_default_str(),
           command.add_flag("--three-phase", options.is_three_phase,
                            "Simulate per phase; the preset becomes unbalanced"),
           command.add_option("--scale", options.scale, "Network size relative to 40,000 buses")
               ->check(make_range_validator(synthetic::kMinScale, synthetic::kMaxScale))
               ->capture_default_str(),
           add_choice_option(command, "--metering", options.metering,
                             {{"dense", Metering::kDense}, {"sparse", Metering::kSparse}},
                             "sparse: 30% sigma on injections, and few other sensors"),
           add_choice_option(command, "--meshing", options.meshing,
                             {{"normal", Meshing::kNormal}, {"dense", Meshing::kDense}, {"urban", Meshing::kUrban}},
                             "Closed ties per feeder: about 0.2 (normal), 2 (dense) or 4 (urban)"),
           add_choice_option(command, "--loading", options.loading,
                             {{"normal", Loading::kNormal}, {"extreme", Loading::kExtreme}},
                             "extreme: voltages span 0.85 to 1.1 pu"),
           add_conditions_option(command, options.conditions),
           command
               .add_option("--severity", options.conditions.severity,
                           "Multiplies the tolerances and rates of --conditions")
               ->check(make_range_validator(0, synthetic::kMaxSeverity))
               ->needs("--conditions")
               ->capture_default_str(),
           add_fraction_option("--gross-errors", options.gross_error_fraction,
                               "Fraction of sensors with a gross error in each snapshot"),
           add_fraction_option("--sensor-dropout", options.sensor_dropout_fraction,
                               "Fraction of sensors that deliver nothing in each snapshot"),
           add_fraction_option("--stream-dropout", options.stream_dropout_fraction,
                               "Fraction of streams that deliver nothing in each snapshot"),
           command.add_option("--switch-every", options.switching_interval,
                              "Snapshots between switching events (default 0: none)"),
           command.add_option("--switch-events", options.switching_event_count, "Events at each of those times")
               ->check(CLI::PositiveNumber)
               ->needs("--switch-every")
               ->capture_default_str(),
           command
               .add_option("--burst-at", options.burst_snapshot_index, "Index of a snapshot with more switching events")
               ->needs("--switch-every"),
           command.add_option("--burst-events", options.burst_event_count, "The number of those events")
               ->needs("--burst-at"),
           command.add_option("--unreported-switch-every", options.unreported_switching_interval,
                              "Snapshots between wrongly reported switch states (default 0: none)"),
       }) {
    option->group("Generator");
  }
  for (const char* name : {"--scale", "--meshing", "--loading"}) command.get_option(name)->needs(preset);
  command.get_option("--burst-at")->needs("--burst-events");
  return origin;
}

CLI::Option* add_part_option(CLI::App& command, std::optional<synthetic::Part>& part) {
  const auto store_part = [&part](const std::string& text) {
    std::istringstream stream(text);
    char separator = 0;
    part.emplace();
    if (!(stream >> part->index >> separator >> part->count) || !stream.eof() || separator != '/' ||
        part->index >= part->count) {
      throw CLI::ValidationError(fmt::format("expected INDEX/COUNT with 0 <= INDEX < COUNT, got {}", text));
    }
  };
  return command.add_option("--part", "Only one of COUNT equal sets of substations, numbered from 0")
      ->type_name("INDEX/COUNT")
      ->each(store_part)
      ->needs("--preset")
      ->group("Generator");
}

}  // namespace gridse::cli
