#include "synthetic/generator/region_layout.h"

#include <algorithm>
#include <numeric>

#include "synthetic/generator/feeder_layout.h"

namespace gridse::synthetic {
namespace {

constexpr Index kMinNodesPerFeeder = 12;

constexpr grid::Transformer kInfeedTransformer{.u1 = kExtraHighVoltage,
                                               .u2 = kHighVoltage,
                                               .sn = 600e6,
                                               .uk = 0.12,
                                               .pk = 1.2e6,
                                               .i0 = 0.0005,
                                               .p0 = 180e3,
                                               .winding_from = grid::Winding::kGroundedWye,
                                               .winding_to = grid::Winding::kGroundedWye};

constexpr grid::Transformer kSubstationTransformer{.u1 = kHighVoltage,
                                                   .u2 = 21e3,
                                                   .sn = 40e6,
                                                   .uk = 0.12,
                                                   .pk = 140e3,
                                                   .i0 = 0.0008,
                                                   .p0 = 20e3,
                                                   .winding_from = grid::Winding::kGroundedWye,
                                                   .winding_to = grid::Winding::kDelta,
                                                   .clock = 5,
                                                   .tap_min = -9,
                                                   .tap_max = 9,
                                                   .tap_size = 1650};

// Splits `total` into `part_count` parts of at least `minimum`, with lognormal shares of the remainder.
std::vector<Index> split_unevenly(Index total, std::size_t part_count, Index minimum, double log_sigma,
                                  Random& random) {
  constexpr double kMaxWeight = 8;
  std::vector<double> cumulative_weights(part_count);
  std::ranges::generate(cumulative_weights, [&] { return std::min(random.draw_lognormal(1, log_sigma), kMaxWeight); });
  std::partial_sum(cumulative_weights.begin(), cumulative_weights.end(), cumulative_weights.begin());

  const auto remainder = static_cast<Index>(total - part_count * minimum);
  std::vector<Index> parts;
  Index previous_boundary = 0;
  for (const double weight : cumulative_weights) {
    const Index boundary = scale_count(remainder, weight / cumulative_weights.back());
    parts.push_back(minimum + boundary - std::exchange(previous_boundary, boundary));
  }
  return parts;
}

void add_substation_equipment(Index index, Random& random, GridBuilder& builder) {
  Substation& substation = builder.get_substations()[index];
  const Site site{.position = substation.position, .substation = index};
  substation.high_voltage_node = builder.add_node(kHighVoltage, site, substation.name + " 110 kV");
  substation.busbar = builder.add_node(kMediumVoltage, site, substation.name + " 20 kV");

  grid::Transformer transformer = kSubstationTransformer;
  transformer.tap_pos = random.draw_element(std::array{2, 3, 3});
  for (const char* suffix : {" TR1", " TR2"}) {
    builder.add_transformer(substation.high_voltage_node, substation.busbar, transformer, substation.name + suffix);
  }
  if (index % 3 == 0) {  // a capacitor bank of 2 Mvar
    grid::Network& network = builder.get_network();
    network.shunts.push_back({.id = builder.allocate_id(), .node = network.nodes[substation.busbar].id, .b1 = 0.005});
  }
}

void add_infeed(Index index, GridBuilder& builder) {
  const Substation& substation = builder.get_substations()[index];
  const Index node = builder.add_node(kExtraHighVoltage, {.position = substation.position, .substation = index},
                                      substation.name + " 400 kV");
  builder.add_transformer(node, substation.high_voltage_node, kInfeedTransformer, substation.name + " infeed");
  grid::Network& network = builder.get_network();
  network.sources.push_back({.id = builder.allocate_id(), .node = network.nodes[node].id, .u_ref = 1.03, .sk = 2e10});
}

// Joins all neighbors, and adds infeeds so that no substation is more than two lines away from one.
void add_high_voltage_grid(GridBuilder& builder) {
  const std::vector<Substation>& substations = builder.get_substations();
  std::vector<bool> is_supplied(substations.size());
  for (Index index = 0; index < substations.size(); ++index) {
    const bool has_infeed = !is_supplied[index];
    if (has_infeed) add_infeed(index, builder);
    for (const Index neighbor : substations[index].neighbors) {
      if (neighbor > index) {
        builder.add_line(substations[index].high_voltage_node, substations[neighbor].high_voltage_node,
                         kHighVoltageLine);
      }
      if (!has_infeed) continue;
      is_supplied[neighbor] = true;
      for (const Index second_neighbor : substations[neighbor].neighbors) is_supplied[second_neighbor] = true;
    }
  }
}

// Returns the distance from `substation` along `direction` to the boundary of its Voronoi cell.
double compute_supply_radius_km(const Substation& substation, Complex direction) {
  double radius_km = 0.6 * kSubstationSpacingKm;
  for (const Position neighbor : substation.neighbor_positions) {
    const Position offset = neighbor - substation.position;
    const double projection = (offset * std::conj(direction)).real();
    if (projection > 0) radius_km = std::min(radius_km, std::norm(offset) / (2 * projection));
  }
  return radius_km;
}

// Adds feeders whose sectors divide the circle around one substation. A larger feeder has a wider sector.
void add_feeder_ring(Index substation_index, std::span<const Index> node_counts, bool is_urban, Random& random,
                     GridBuilder& builder) {
  constexpr double kMaxSectorAngle = 1.6;
  const double total_node_count = std::accumulate(node_counts.begin(), node_counts.end(), 0.0);
  const Substation& substation = builder.get_substations()[substation_index];
  // The first sector faces a neighbor, so that even a ring of few feeders has a short tie to it.
  const Position neighbor_position = substation.neighbor_positions.front();
  double angle = compute_angle(neighbor_position - substation.position) - random.draw_uniform(0.2, 0.8);
  for (const Index node_count : node_counts) {
    const double share = 0.75 * node_count / total_node_count + 0.25 / static_cast<double>(node_counts.size());
    const double width = std::min(2 * std::numbers::pi * share, kMaxSectorAngle);
    const double supply_radius_km = compute_supply_radius_km(substation, make_unit_phasor(angle + width / 2));
    add_feeder({.substation = substation_index,
                .node_count = node_count,
                .is_urban = is_urban,
                .is_solar = (substation.feeders.size() + 2 * std::size_t{substation_index}) % 6 == 1,
                .start_angle = angle,
                .end_angle = angle + width,
                .radius_km = supply_radius_km * (is_urban ? random.draw_uniform(0.15, 0.4) : 1)},
               random, builder);
    angle += width;
  }
}

}  // namespace

void add_region(const Region& region, GridBuilder& builder) {
  Random random = region.layout_random;
  const std::size_t substation_count = region.substations.size();
  for (Index index = 0; index < substation_count; ++index) add_substation_equipment(index, random, builder);
  add_high_voltage_grid(builder);

  const auto feeder_node_count = static_cast<Index>(region.node_count - builder.get_sites().size());
  const std::vector<Index> feeder_counts =
      split_unevenly(region.feeder_count, substation_count, kMinFeedersPerSubstation, 0.25, random);
  const std::vector<Index> node_counts =
      split_unevenly(feeder_node_count, region.feeder_count, kMinNodesPerFeeder, 0.9, random);

  std::span<const Index> remaining = node_counts;
  for (Index index = 0; index < substation_count; ++index) {
    const Index urban_count = feeder_counts[index] / 3;
    const Index rural_count = feeder_counts[index] - urban_count;
    add_feeder_ring(index, remaining.first(rural_count), /*is_urban=*/false, random, builder);
    add_feeder_ring(index, remaining.subspan(rural_count, urban_count), /*is_urban=*/true, random, builder);
    remaining = remaining.subspan(feeder_counts[index]);
  }
}

}  // namespace gridse::synthetic
