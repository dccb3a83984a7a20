#include "synthetic/generator/grid_generator.h"

#include <algorithm>
#include <boost/range/algorithm_ext/push_back.hpp>

#include "grid/wiring.h"
#include "synthetic/generator/given_network.h"
#include "synthetic/generator/metering.h"
#include "synthetic/generator/model_errors.h"
#include "synthetic/generator/phase_assignment.h"
#include "synthetic/generator/region_layout.h"
#include "synthetic/numerics/portable_math.h"

namespace gridse::synthetic {
namespace {

// Takes one low-voltage grid in 300 out of service. A network with fewer has none that is de-energized.
void disconnect_spare_transformers(grid::Network& network) {
  constexpr Index kInterval = 300;
  Index count = 0;
  for (grid::Transformer& transformer : network.transformers) {
    if (transformer.u2 != kLowVoltage) continue;
    transformer.from_status = ++count % kInterval != 0;
  }
}

// Scales all loads and all generators so that the voltages span 0.85 to 1.1 pu.
void calibrate_extreme_loading(std::span<const BorderGenerator> border_generators, grid::Network& network) {
  constexpr double kTargetMinimum = 0.85;
  constexpr double kTargetMaximum = 1.1;
  constexpr double kTolerance = 0.002;
  constexpr int kMaxIterationCount = 60;
  // Relative change of a factor per pu of voltage error: small enough to approach the targets from the inside.
  constexpr double kGain = 2.5;

  const grid::ElementIndex index(network);
  const PowerFlow power_flow(network, index, border_generators);
  double load_factor = 1;
  double generation_factor = 1;
  for (int iteration = 0; iteration < kMaxIterationCount; ++iteration) {
    double minimum = 1;
    double maximum = 1;
    for (const Complex voltage :
         power_flow.compute_voltages(scale_specified_powers(network, load_factor, generation_factor))) {
      if (voltage == 0.0) continue;
      minimum = std::min(minimum, compute_magnitude(voltage));
      maximum = std::max(maximum, compute_magnitude(voltage));
    }
    if (std::max(std::abs(minimum - kTargetMinimum), std::abs(maximum - kTargetMaximum)) < kTolerance) break;
    load_factor *= 1 + kGain * (minimum - kTargetMinimum);
    generation_factor *= 1 + kGain * (kTargetMaximum - maximum);
  }
  store_operating_point(scale_specified_powers(network, load_factor, generation_factor), network);
}

// A tie between two regions is switched in the one that does not own its border node, which so stays energized.
void add_border_operations(const Region& region, RegionGrid& grid) {
  std::vector<SwitchingOperation>& operations = grid.switching_operations;
  for (std::size_t index = 0; index < region.border_nodes.size(); ++index) {
    const BorderNode& border = region.border_nodes[index];
    if (border.node.u_rated != kMediumVoltage || border.other_region > region.index) continue;
    operations.insert(operations.begin(),
                      {make_line_change(grid.network.lines[grid.border_generators[index].line], false)});
  }
}

}  // namespace

RegionGrid generate_region_grid(GeneratorOptions options, const Region& region) {
  if (options.network) return prepare_given_network(options);
  options.seed = region.seed;
  GridBuilder builder(region.ids, region.substations);
  add_region(region, builder);
  disconnect_spare_transformers(builder.get_network());
  RegionGrid grid;
  grid.switching_operations = plan_switching_operations(options.seed, add_ties(options, builder), builder);
  grid.border_generators = connect_border_nodes(region.border_nodes, builder);
  if (options.loading == Loading::kExtreme) calibrate_extreme_loading(grid.border_generators, builder.get_network());
  add_sensors(options, builder);
  if (options.conditions.has_effect(Effect::kCapacitors)) add_feeder_capacitors(options.seed, builder);
  if (options.is_three_phase) {
    assign_phases(options.seed, builder);
    convert_sensors_to_phases(builder.get_network());
  }
  grid.network = std::move(builder.get_network());
  grid.substations = std::move(builder.get_substations());
  add_border_operations(region, grid);
  // Consecutive events are in consecutive regions, so each region starts with another kind of operation.
  constexpr Index kStartingOperationCount = 7;
  std::ranges::rotate(grid.switching_operations,
                      grid.switching_operations.begin() + region.index % kStartingOperationCount);
  return grid;
}

void append_region_grid(const Region& region, const SyntheticGrid& region_grid, SyntheticGrid& grid) {
  if (grid.network.nodes.empty()) {
    grid = region_grid;
    return;
  }
  const grid::Network& addition = region_grid.network;
  grid::Network& network = grid.network;
  network.nodes.insert(network.nodes.end(), addition.nodes.begin(), addition.nodes.end() - region.duplicate_node_count);
  boost::push_back(network.lines, addition.lines);
  boost::push_back(network.transformers, addition.transformers);
  boost::push_back(network.shunts, addition.shunts);
  boost::push_back(network.sources, addition.sources);
  boost::push_back(network.sym_loads, addition.sym_loads);
  boost::push_back(network.sym_generators, addition.sym_generators);
  boost::push_back(network.sensors, addition.sensors);
  network.names.insert(addition.names.begin(), addition.names.end());
  network.coordinates.insert(addition.coordinates.begin(), addition.coordinates.end());
  network.streams.insert(addition.streams.begin(), addition.streams.end());
  grid::WiringTable::Entries wirings = network.wirings.get_entries();
  wirings.insert(addition.wirings.get_entries().begin(), addition.wirings.get_entries().end());
  network.wirings = grid::WiringTable(std::move(wirings));
  boost::push_back(grid.switching_operations, region_grid.switching_operations);
}

SyntheticGrid generate_grid(const GeneratorOptions& options) {
  SyntheticGrid grid;
  for (const Region& region : plan_regions(options)) {
    append_region_grid(region, generate_region_grid(options, region), grid);
  }
  std::ranges::stable_sort(grid.network.sensors, {}, &grid::Sensor::component);
  return grid;
}

}  // namespace gridse::synthetic
