#include "synthetic/generator/dataset_writer.h"

#include <fmt/format.h>

#include <boost/range/algorithm_ext/push_back.hpp>
#include <nlohmann/json.hpp>

#include "common/file_io.h"
#include "common/parallel_for.h"
#include "grid/network_json.h"
#include "synthetic/generator/dataset_union.h"
#include "synthetic/generator/region_generator.h"

namespace gridse::synthetic {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kErrorListVersion = 1;

// A network file cannot label a reading, so it has only the measured ones.
grid::Network make_input_network(grid::Network network, const Conditions& conditions,
                                 const GeneratedSnapshot& snapshot) {
  // The estimator takes priors from the specified powers, so an inexact model must not hold the true ones.
  if (conditions.effects == 0) store_operating_point(snapshot.truth.operating_point, network);
  for (grid::Sensor& sensor : network.sensors) {
    for (grid::SensorValues& phase : sensor.phases) phase.measured = {};
  }
  const grid::ElementIndex index(network);
  for (const grid::SensorUpdate& update : snapshot.scenario.sensors) {
    if (update.origin != grid::Origin::kMeasured) continue;
    for (std::size_t phase = 0;
         grid::SensorValues & values : network.sensors[index.get_element(update.id).index].phases) {
      values.measured = update.phases[phase++].measured;
    }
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

std::string format_truth(const grid::Network& network, const power_flow::Circuit& circuit, const TrueState& truth) {
  const auto format_node = [&](Index node) {
    bool is_energized = false;
    std::array<std::string, grid::kPhaseCount> magnitudes{"null", "null", "null"};
    std::array<std::string, grid::kPhaseCount> angles = magnitudes;
    for (Index phase = 0, conductor = node * circuit.phase_count; phase < circuit.phase_count; ++phase, ++conductor) {
      if (!circuit.is_present[conductor]) continue;
      is_energized = is_energized || circuit.is_energized[conductor];
      magnitudes[phase] = fmt::to_string(quantize_value(compute_magnitude(truth.voltages[conductor]), 1e11));
      angles[phase] = fmt::to_string(quantize_value(compute_angle(truth.voltages[conductor]), 1e11));
    }
    const Id id = network.nodes[node].id;
    return network.is_three_phase ? fmt::format("[{},{:d},[{}],[{}]]", id, is_energized, fmt::join(magnitudes, ","),
                                                fmt::join(angles, ","))
                                  : fmt::format("[{},{:d},{},{}]", id, is_energized, magnitudes[0], angles[0]);
  };
  return fmt::format(R"({{"node":{}}})", format_rows(network.nodes.size(), format_node));
}

constexpr std::string_view kPowerFlowAttributes = R"({"source":["id","u_ref_angle"],)"
                                                  R"("sym_load":["id","p_specified","q_specified"],)"
                                                  R"("sym_gen":["id","p_specified","q_specified"]})";

// `nominal_network` has the specified powers and the source angles of no snapshot.
std::string format_power_flow_update(const grid::Network& nominal_network, const TrueState& truth) {
  grid::Network network = copy_equipment(nominal_network);
  store_operating_point(truth.operating_point, network);
  Json update = Json::parse(grid::format_topology_change(truth.topology));
  for (const grid::Source& source : network.sources) update["source"].push_back({source.id, source.u_ref_angle});
  const auto convert_power = [](const std::optional<double>& power) { return power ? Json(*power) : Json(); };
  const auto convert_phases = [&](const auto& powers) {
    return Json{convert_power(powers[0]), convert_power(powers[1]), convert_power(powers[2])};
  };
  grid::visit_equipment(network, [&]<typename Element>(grid::Component component,
                                                       const std::vector<Element>& elements) {
    const std::string name(grid::get_component_name(component));
    for ([[maybe_unused]] const Element& element : elements) {
      if constexpr (std::is_same_v<Element, grid::SymLoadOrGenerator>) {
        update[name].push_back({element.id, convert_power(element.p_specified), convert_power(element.q_specified)});
      } else if constexpr (std::is_same_v<Element, grid::AsymLoadOrGenerator>) {
        update[name].push_back({{"id", element.id},
                                {"p_specified", convert_phases(element.p_specified)},
                                {"q_specified", convert_phases(element.q_specified)}});
      }
    }
  });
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
                                           {"normalized_error", quantize_value(error.normalized_error, 100)},
                                           {"persistent", error.is_persistent}});
    if (error.phase) description["gross_errors"].back()["phase"] = *error.phase;
  }
  if (const auto& switching = errors.unreported_switching) {
    description["unreported_switching"] = {{"id", switching->id},
                                           {"component", grid::get_component_name(switching->component)},
                                           {"max_magnitude_change_pu", switching->max_magnitude_change_pu},
                                           {"max_phasor_change_pu", switching->max_phasor_change_pu}};
  }
  return description;
}

Json describe_scope(const PartScope& scope) {
  Json description{{"border_bus_ids", scope.border_node_ids}};
  for (const SubstationScope& substation : scope.substations) {
    for (const Id id : substation.feeder_ids) description["feeder_ids"].push_back(id);
    for (const std::string& stream : substation.streams) description["streams"].push_back(stream);
  }
  return description;
}

void remove_duplicate_nodes(const Region& region, grid::Network& network) {
  network.nodes.resize(network.nodes.size() - region.duplicate_node_count);
  for (const BorderNode& duplicate : std::span(region.border_nodes).last(region.duplicate_node_count)) {
    network.names.erase(duplicate.node.id);
    network.coordinates.erase(duplicate.node.id);
  }
}

struct RegionOutput {
  std::optional<RegionGenerator> generator;
  std::map<std::string_view, std::string> datasets;  // by file name
  std::vector<InjectedErrors> errors;                // by snapshot index
};

void generate_region_output(const GeneratorOptions& generator_options, const Region& region,
                            const DatasetOptions& options, RegionOutput& output) {
  RegionGenerator& generator = output.generator.emplace(generator_options, region);
  const GeneratedSnapshot first_snapshot = generator.generate_snapshot(0);
  grid::Network network =
      make_input_network(generator.get_grid().network, generator_options.conditions, first_snapshot);
  remove_duplicate_nodes(region, network);
  output.datasets["input.json"] = grid::format_network(network);
  if (options.snapshot_count == 0) return;

  std::vector<grid::Scenario> scenarios;
  std::vector<std::string> truths;
  std::vector<std::string> power_flow_updates;
  for (Index index = 0; index < options.snapshot_count; ++index) {
    GeneratedSnapshot snapshot =
        generator.generate_snapshot(options.first_snapshot_index + (std::uint64_t{index} * options.snapshot_step));
    scenarios.push_back(std::move(snapshot.scenario));
    truths.push_back(format_truth(network, generator.get_circuit(), snapshot.truth));
    output.errors.push_back(std::move(snapshot.errors));
    if (options.include_power_flow_updates) {
      power_flow_updates.push_back(format_power_flow_update(generator.get_grid().network, snapshot.truth));
    }
  }
  output.datasets["updates.json"] = grid::format_scenarios(scenarios);
  output.datasets["truth.json"] =
      format_batch(network.is_three_phase ? "asym_output" : "sym_output", kTruthAttributes, truths);
  if (options.include_power_flow_updates) {
    output.datasets["power_flow_updates.json"] = format_batch("update", kPowerFlowAttributes, power_flow_updates);
    grid::Network true_network = generator.get_true_equipment().network;
    store_operating_point(first_snapshot.truth.operating_point, true_network);
    remove_duplicate_nodes(region, true_network);
    output.datasets["true_network.json"] = grid::format_network(true_network);
  }
}

class DatasetWriter {
 public:
  explicit DatasetWriter(const DatasetOptions& options) : options_(options), errors_(options.snapshot_count) {
    std::filesystem::create_directories(options.output_directory);
  }

  void add_region(const Region& region, RegionOutput& output) {
    const RegionGrid& grid = output.generator.value().get_grid();
    size_.node_count += grid.network.nodes.size() - region.duplicate_node_count;
    size_.sensor_count += grid.network.sensors.size();
    size_.stream_count += grid.network.streams.size();
    scope_.add_region(grid);
    boost::push_back(wrong_element_ids_, output.generator.value().get_true_equipment().wrong_element_ids);
    for (auto& [name, json] : output.datasets) {
      files_.try_emplace(name, options_.output_directory / name).first->second.add_dataset(std::move(json));
    }
    for (Index index = 0; index < errors_.size(); ++index) errors_[index].append_errors(output.errors[index]);
  }

  NetworkSize write_files() {
    for (auto& [name, file] : files_) file.write_file();
    if (options_.part) write_document("scope.json", describe_scope(scope_));
    Json error_list{{"version", kErrorListVersion}, {"wrong_element_ids", wrong_element_ids_}};
    for (const InjectedErrors& errors : errors_) error_list["snapshots"].push_back(describe_errors(errors));
    if (!errors_.empty()) write_document("errors.json", error_list);
    return size_;
  }

 private:
  void write_document(std::string_view name, const Json& document) const {
    write_file_atomically(options_.output_directory / name, document.dump(1) + "\n");
  }

  const DatasetOptions& options_;
  std::map<std::string_view, DatasetUnion> files_;
  std::vector<InjectedErrors> errors_;  // by snapshot index
  std::vector<Id> wrong_element_ids_;
  PartScope scope_;
  NetworkSize size_;
};

}  // namespace

NetworkSize write_dataset(const GeneratorOptions& generator_options, const DatasetOptions& options) {
  const std::vector<Region> regions = plan_regions(generator_options, options.part.value_or(Part{}));
  DatasetWriter writer(options);
  for (std::size_t first = 0; first < regions.size(); first += options.thread_count) {
    std::vector<RegionOutput> outputs(std::min<std::size_t>(options.thread_count, regions.size() - first));
    visit_in_parallel(outputs.size(), options.thread_count, [&](std::size_t index) {
      generate_region_output(generator_options, regions[first + index], options, outputs[index]);
    });
    for (std::size_t index = 0; index < outputs.size(); ++index)
      writer.add_region(regions[first + index], outputs[index]);
  }
  return writer.write_files();
}

}  // namespace gridse::synthetic
