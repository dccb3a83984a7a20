#include "synthetic/generator/ties.h"

#include <fmt/format.h>

#include "synthetic/numerics/random.h"

namespace gridse::synthetic {
namespace {

// The nominal powers of border generators in VA. They determine only the sigmas of their sensors.
constexpr double kPowerPlantRating = 20e6;
constexpr double kBatteryRating = 1e6;

// Joins two node sets where they come close to each other near `position`.
Tie add_tie(std::span<const Index> from_nodes, std::span<const Index> to_nodes, Position position,
            GridBuilder& builder) {
  const Index to_node = builder.find_nearest_node(to_nodes, position);
  const Index from_node = builder.find_nearest_node(from_nodes, builder.get_sites()[to_node].position);
  return {.line = builder.add_line(from_node, to_node, kLateralCable), .from_node = from_node, .to_node = to_node};
}

std::vector<Index> collect_medium_voltage_nodes(const Substation& substation) {
  std::vector<Index> nodes;
  for (const Feeder& feeder : substation.feeders) {
    nodes.insert(nodes.end(), feeder.medium_voltage_nodes.begin(), feeder.medium_voltage_nodes.end());
  }
  return nodes;
}

void add_substation_ties(const Substation& first, const Substation& second, Random& random, GridBuilder& builder,
                         std::vector<Tie>& ties) {
  const std::vector<Index> first_nodes = collect_medium_voltage_nodes(first);
  const std::vector<Index> second_nodes = collect_medium_voltage_nodes(second);
  for (const double side : {-1, 1}) {
    const Position position = draw_boundary_position(first.position, second.position, side, random);
    ties.push_back(add_tie(first_nodes, second_nodes, position, builder));
  }
}

void add_feeder_ties(const Substation& substation, Random& random, GridBuilder& builder, std::vector<Tie>& ties) {
  const Feeder* previous = &substation.feeders.back();
  for (const Feeder& feeder : substation.feeders) {
    const Position position = builder.get_sites()[random.draw_element(feeder.medium_voltage_nodes)].position;
    ties.push_back(add_tie(feeder.medium_voltage_nodes, previous->medium_voltage_nodes, position, builder));
    previous = &feeder;
  }
}

}  // namespace

Position draw_boundary_position(Position first, Position second, double side, Random& random) {
  return first + (second - first) * Complex(0.5, side * random.draw_uniform(0.02, 0.3));
}

std::vector<Tie> add_ties(const GeneratorOptions& options, GridBuilder& builder) {
  Random random(options.seed, RandomPurpose::kTies);
  const TiePattern pattern = get_tie_pattern(options.meshing);
  const std::vector<Substation>& substations = builder.get_substations();
  std::vector<Tie> ties;
  for (int round = 0; round < pattern.round_count; ++round) {
    for (Index index = 0; index < substations.size(); ++index) {
      for (const Index neighbor : substations[index].neighbors) {
        if (neighbor > index) add_substation_ties(substations[index], substations[neighbor], random, builder, ties);
      }
      add_feeder_ties(substations[index], random, builder, ties);
    }
  }

  grid::Network& network = builder.get_network();
  for (Index index = 0; index < ties.size(); ++index) {
    grid::Line& line = network.lines[ties[index].line];
    network.names[line.id] =
        fmt::format("Tie {}: {} to {}", index + 1, network.names[line.from_node], network.names[line.to_node]);
    if (pattern.is_closed(index)) continue;
    const Index closed_end = random.draw_index(3);  // 2 opens both ends
    line.from_status = closed_end == 0;
    line.to_status = closed_end == 1;
  }
  return ties;
}

std::vector<BorderGenerator> connect_border_nodes(std::span<const BorderNode> border_nodes, GridBuilder& builder) {
  std::vector<BorderGenerator> generators;
  grid::Network& network = builder.get_network();
  for (const BorderNode& border : border_nodes) {
    const Substation& substation = builder.get_substations()[border.substation];
    const bool is_tie = border.node.u_rated == kMediumVoltage;
    const Index from_node = is_tie
                                ? builder.find_nearest_node(collect_medium_voltage_nodes(substation), border.position)
                                : substation.high_voltage_node;
    const Index node = builder.add_node(
        border.node, {.position = border.position, .substation = border.substation, .is_border = true}, border.name);
    const Index line = builder.add_line(from_node, node, is_tie ? kLateralCable : kHighVoltageLine);
    if (is_tie) {
      network.names[network.lines[line].id] =
          fmt::format("Tie from {} to {}", network.names[network.nodes[from_node].id], border.name);
    }
    generators.push_back({static_cast<Index>(network.sym_generators.size()), line, border.nominal_voltage});
    builder.add_generator(node, is_tie ? kBatteryRating : kPowerPlantRating);
  }
  return generators;
}

}  // namespace gridse::synthetic
