#include "synthetic/generator/region_layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "synthetic/generator/feeder_layout.h"

namespace gridse::synthetic {
namespace {

constexpr Index kCuvaraNodeCount = 40'000;
constexpr Index kCuvaraSubstationCount = 14;
constexpr Index kCuvaraFeederCount = 190;
constexpr Index kMinSubstationCount = 2;
constexpr Index kMinFeedersPerSubstation = 3;
constexpr Index kMinNodesPerFeeder = 12;
constexpr double kSubstationSpacingKm = 20;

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

Index scale_count(Index count, double scale) { return static_cast<Index>(std::lround(count * scale)); }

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

// The list lengths are coprime, so names repeat only after every combination is used.
std::string make_substation_name(Index index) {
  constexpr std::array kPrefixes{"Al",  "Bel", "Cas", "Dor", "Es",  "Fal", "Gran", "Hel", "Is",
                                 "Jor", "Kal", "Lun", "Mar", "Nor", "Or",  "Pel",  "Ros"};
  constexpr std::array kSuffixes{"mora", "vara", "tano", "ena", "tera", "cona", "ada", "vik", "ola", "dana", "mont"};
  const std::size_t cycle = index / (kPrefixes.size() * kSuffixes.size());
  return fmt::format("{}{}{}", kPrefixes[index % kPrefixes.size()], kSuffixes[index % kSuffixes.size()],
                     cycle == 0 ? "" : std::to_string(cycle + 1));
}

// Returns substations on a jittered triangular lattice, each with up to six neighbors.
std::vector<Substation> locate_substations(Index count, Random& random) {
  const auto column_count = static_cast<Index>(std::ceil(std::sqrt(1.3 * count)));
  std::vector<Substation> substations(count);
  const auto connect_neighbors = [&](Index first, Index second) {
    substations[first].neighbors.push_back(second);
    substations[second].neighbors.push_back(first);
  };
  for (Index index = 0; index < count; ++index) {
    const Index row = index / column_count;
    const Index column = index % column_count;
    const bool is_shifted_east = row % 2 == 1;
    const Position lattice_point(column + (is_shifted_east ? 0.5 : 0), row * std::numbers::sqrt3 / 2);
    const Position jitter{random.draw_uniform(-0.22, 0.22), random.draw_uniform(-0.22, 0.22)};
    substations[index].name = make_substation_name(index);
    substations[index].position = kSubstationSpacingKm * (lattice_point + jitter + Position(1, 1));

    if (column > 0) connect_neighbors(index, index - 1);
    if (row == 0) continue;
    connect_neighbors(index, index - column_count);
    if (is_shifted_east && column + 1 < column_count) connect_neighbors(index, index - column_count + 1);
    if (!is_shifted_east && column > 0) connect_neighbors(index, index - column_count - 1);
  }
  return substations;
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
double compute_supply_radius_km(const std::vector<Substation>& substations, const Substation& substation,
                                Complex direction) {
  double radius_km = 0.6 * kSubstationSpacingKm;
  for (const Index neighbor : substation.neighbors) {
    const Position offset = substations[neighbor].position - substation.position;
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
  const Position neighbor_position = builder.get_substations()[substation.neighbors.front()].position;
  double angle = compute_angle(neighbor_position - substation.position) - random.draw_uniform(0.2, 0.8);
  for (const Index node_count : node_counts) {
    const double share = 0.75 * node_count / total_node_count + 0.25 / static_cast<double>(node_counts.size());
    const double width = std::min(2 * std::numbers::pi * share, kMaxSectorAngle);
    const double supply_radius_km =
        compute_supply_radius_km(builder.get_substations(), substation, make_unit_phasor(angle + width / 2));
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

void add_region(const GeneratorOptions& options, GridBuilder& builder) {
  Random random(options.seed, RandomPurpose::kLayout);
  const Index substation_count = std::max(scale_count(kCuvaraSubstationCount, options.scale), kMinSubstationCount);
  builder.get_substations() = locate_substations(substation_count, random);
  for (Index index = 0; index < substation_count; ++index) add_substation_equipment(index, random, builder);
  add_high_voltage_grid(builder);

  const Index feeder_count =
      std::max(scale_count(kCuvaraFeederCount, options.scale), kMinFeedersPerSubstation * substation_count);
  const auto feeder_node_count =
      static_cast<Index>(scale_count(kCuvaraNodeCount, options.scale) - builder.get_sites().size());
  const std::vector<Index> feeder_counts =
      split_unevenly(feeder_count, substation_count, kMinFeedersPerSubstation, 0.25, random);
  const std::vector<Index> node_counts =
      split_unevenly(feeder_node_count, feeder_count, kMinNodesPerFeeder, 0.9, random);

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
