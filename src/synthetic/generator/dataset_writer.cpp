#include "synthetic/generator/dataset_writer.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/file_io.h"
#include "grid/network_json.h"

namespace gridse::synthetic {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kErrorListVersion = 1;

grid::Network make_input_network(grid::Network network, const GeneratedSnapshot& snapshot) {
  store_operating_point(snapshot.truth.operating_point, network);
  for (grid::Sensor& sensor : network.sensors) sensor.phases[0].measured = {};
  const grid::ElementIndex index(network);
  for (const grid::SensorUpdate& update : snapshot.scenario.sensors) {
    network.sensors[index.get_element(update.id).index].phases[0].measured = update.phases[0].measured;
  }
  return network;
}

std::string format_batch(std::string_view type, std::string_view attributes, std::span<const std::string> scenarios) {
  return fmt::format(R"({{"version":"1.0","type":"{}","is_batch":true,"attributes":{},"data":[{}]}})"
                     "\n",
                     type, attributes, fmt::join(scenarios, ",\n"));
}

template <typename RowFormatter>
std::string format_rows(std::size_t row_count, RowFormatter format_row) {
  std::string text;
  for (Index row = 0; row < row_count; ++row) text += (row == 0 ? "\n" : ",\n") + format_row(row);
  return "[" + text + "]";
}

constexpr std::string_view kTruthAttributes = R"({"node":["id","energized","u_pu","u_angle"]})";

std::string format_truth(const grid::Network& network, const TrueState& truth) {
  return fmt::format(R"({{"node":{}}})", format_rows(network.nodes.size(), [&](Index node) {
                       const Complex voltage = truth.voltages[node];
                       return fmt::format("[{},{:d},{},{}]", network.nodes[node].id, voltage != 0.0,
                                          quantize_value(compute_magnitude(voltage), 1e11),
                                          quantize_value(compute_angle(voltage), 1e11));
                     }));
}

constexpr std::string_view kPowerFlowAttributes = R"({"source":["id","u_ref_angle"],)"
                                                  R"("sym_load":["id","p_specified","q_specified"],)"
                                                  R"("sym_gen":["id","p_specified","q_specified"]})";

std::string format_power_flow_update(const grid::Network& network, const TrueState& truth) {
  Json update = Json::parse(grid::format_topology_change(truth.topology));
  for (const grid::Source& source : network.sources) {
    update["source"].push_back({source.id, truth.operating_point.source_angle});
  }
  const auto add_powers = [&](const char* component, const auto& appliances, const std::vector<Complex>& powers) {
    for (Index index = 0; index < powers.size(); ++index) {
      update[component].push_back({appliances[index].id, powers[index].real(), powers[index].imag()});
    }
  };
  add_powers("sym_load", network.sym_loads, truth.operating_point.load_powers);
  add_powers("sym_gen", network.sym_generators, truth.operating_point.generator_powers);
  return update.dump();
}

Json describe_errors(const InjectedErrors& errors) {
  Json description{{"gross_errors", Json::array()},
                   {"dropped_sensor_ids", errors.dropped_sensor_ids},
                   {"dropped_streams", errors.dropped_streams},
                   {"unreported_switching", nullptr}};
  for (const GrossError& error : errors.gross_errors) {
    description["gross_errors"].push_back({{"sensor_id", error.sensor_id},
                                           {"kind", get_gross_error_name(error.kind)},
                                           {"normalized_error", quantize_value(error.normalized_error, 100)}});
  }
  if (const auto& switching = errors.unreported_switching) {
    description["unreported_switching"] = {{"id", switching->id},
                                           {"component", grid::get_component_name(switching->component)},
                                           {"max_magnitude_change_pu", switching->max_magnitude_change_pu},
                                           {"max_phasor_change_pu", switching->max_phasor_change_pu}};
  }
  return description;
}

}  // namespace

void write_dataset(SnapshotGenerator& generator, const DatasetOptions& options) {
  const grid::Network& network = generator.get_network();
  const std::filesystem::path& directory = options.output_directory;
  std::filesystem::create_directories(directory);
  write_file_atomically(directory / "input.json",
                        grid::format_network(make_input_network(network, generator.generate_snapshot(0))));
  if (options.snapshot_count == 0) return;

  std::vector<grid::Scenario> scenarios;
  std::vector<std::string> truths;
  std::vector<std::string> power_flow_updates;
  Json errors{{"version", kErrorListVersion}};
  for (Index index = 0; index < options.snapshot_count; ++index) {
    GeneratedSnapshot snapshot = generator.generate_snapshot(index);
    scenarios.push_back(std::move(snapshot.scenario));
    truths.push_back(format_truth(network, snapshot.truth));
    errors["snapshots"].push_back(describe_errors(snapshot.errors));
    if (options.include_power_flow_updates) {
      power_flow_updates.push_back(format_power_flow_update(network, snapshot.truth));
    }
  }
  write_file_atomically(directory / "updates.json", grid::format_scenarios(scenarios));
  write_file_atomically(directory / "truth.json", format_batch("sym_output", kTruthAttributes, truths));
  write_file_atomically(directory / "errors.json", errors.dump(1) + "\n");
  if (options.include_power_flow_updates) {
    write_file_atomically(directory / "power_flow_updates.json",
                          format_batch("update", kPowerFlowAttributes, power_flow_updates));
  }
}

}  // namespace gridse::synthetic
