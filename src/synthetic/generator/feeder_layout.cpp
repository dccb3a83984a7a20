#include "synthetic/generator/feeder_layout.h"

#include <fmt/format.h>

#include <algorithm>

namespace gridse::synthetic {
namespace {

constexpr double kJunctionProbability = 0.2;  // of a node without load
constexpr double kJumperProbability = 0.05;   // of a cable of 1 to 3 m
constexpr double kMaxSpanKm = 5;
constexpr double kMedianHouseholdPower = 4.5e3;
constexpr Index kMaxLowVoltageNodeCount = 90;
constexpr Index kNodesPerStreet = 18;

grid::Transformer make_distribution_transformer(Index low_voltage_node_count, Random& random) {
  constexpr std::array kRatings{100e3, 160e3, 250e3, 400e3, 630e3, 1000e3};
  const double rating = *std::ranges::lower_bound(kRatings, 2 * kMedianHouseholdPower * low_voltage_node_count);
  return {.u1 = kMediumVoltage,
          .u2 = kLowVoltage,
          .sn = rating,
          .uk = rating < 630e3 ? 0.04 : 0.06,
          .pk = rating / 100,
          .i0 = 0.003,
          .p0 = rating / 800,
          .winding_from = grid::Winding::kDelta,
          .winding_to = grid::Winding::kGroundedWye,
          .clock = random.draw_bernoulli(0.7) ? 5 : 11,
          .tap_pos = random.draw_element(std::array{-1, 0, 0, 0, 0, 1}),
          .tap_min = -2,
          .tap_max = 2,
          .tap_size = 400};
}

class FeederLayout {
 public:
  FeederLayout(const FeederSpecification& specification, Random& random, GridBuilder& builder)
      : specification_(specification),
        random_(random),
        builder_(builder),
        substation_(builder.get_substations()[specification.substation]),
        feeder_{.name = fmt::format("{} F{:02}", substation_.name, substation_.feeders.size() + 1)} {}

  void build_feeder() {
    const double medium_voltage_share = specification_.is_urban ? 0.35 : 0.65;
    const auto medium_voltage_count = static_cast<Index>(medium_voltage_share * specification_.node_count);
    add_medium_voltage_tree(medium_voltage_count);
    add_medium_voltage_customers();
    for (Index remaining = specification_.node_count - medium_voltage_count, number = 1; remaining > 0; ++number) {
      const auto node_count =
          std::min({static_cast<Index>(random_.draw_lognormal(24, 0.7)) + 1, kMaxLowVoltageNodeCount, remaining});
      add_low_voltage_grid(node_count, fmt::format("{} T{:02}", feeder_.name, number));
      remaining -= node_count;
    }
    substation_.feeders.push_back(feeder_);
  }

 private:
  // Each route runs from the nearest existing node to a random point of the sector, as a real network grows.
  void add_medium_voltage_tree(Index node_count) {
    const Complex direction = make_unit_phasor((specification_.start_angle + specification_.end_angle) / 2);
    const Index head = builder_.extend_line(substation_.busbar, 0.15 * direction, kTrunkCable, feeder_.name + " head");
    builder_.get_sites()[head].feeder = substation_.feeders.size();
    grid::Network& network = builder_.get_network();
    feeder_.head_line_id = network.lines.back().id;
    network.names[feeder_.head_line_id] = feeder_.name;
    feeder_.medium_voltage_nodes.push_back(head);

    add_route(0.75 * specification_.radius_km * direction, specification_.is_urban ? kTrunkCable : kTrunkOverheadLine,
              node_count);
    while (feeder_.medium_voltage_nodes.size() < node_count) {
      const double angle = random_.draw_uniform(specification_.start_angle, specification_.end_angle);
      const double distance_km = specification_.radius_km * std::sqrt(random_.draw_uniform(0.04, 1));
      const bool is_backbone = feeder_.medium_voltage_nodes.size() * 4 < node_count;
      const ConductorType& cable = is_backbone ? kTrunkCable : kLateralCable;
      const ConductorType& overhead_line = is_backbone ? kTrunkOverheadLine : kLateralOverheadLine;
      add_route(distance_km * make_unit_phasor(angle), specification_.is_urban ? cable : overhead_line, node_count);
    }
  }

  // Adds at least one span of a meandering route to `target_offset` from the substation.
  void add_route(Position target_offset, const ConductorType& conductor, Index max_node_count) {
    // A tree that fills a sector is longer in a wider sector.
    const double sector_angle = specification_.end_angle - specification_.start_angle;
    const double median_span_km = specification_.radius_km * (1.5 + 2.5 * sector_angle) / (max_node_count + 10);
    const Position target = substation_.position + target_offset;
    std::vector<Index>& nodes = feeder_.medium_voltage_nodes;
    Index node = builder_.find_nearest_node(nodes, target);
    double deviation = 0;
    for (bool has_arrived = false; !has_arrived && nodes.size() < max_node_count;) {
      const Position remainder = target - builder_.get_sites()[node].position;
      const double distance_km = compute_magnitude(remainder);
      const double span_km = std::min(draw_span_km(median_span_km), distance_km);
      deviation = 0.6 * deviation + random_.draw_uniform(-0.6, 0.6);
      node = builder_.extend_line(node, remainder * (span_km / distance_km) * make_unit_phasor(deviation), conductor,
                                  fmt::format("{} N{:03}", feeder_.name, nodes.size()));
      nodes.push_back(node);
      has_arrived = span_km == distance_km;
    }
  }

  // A medium-voltage load stands for a large customer or a low-voltage grid that is not modelled.
  void add_medium_voltage_customers() {
    const std::vector<Index>& nodes = feeder_.medium_voltage_nodes;
    const double total_power = std::min(0.4e6 + 6e3 * specification_.node_count, 3.5e6);
    for (const Index node : std::span(nodes).subspan(1)) {
      add_customer(node, total_power / static_cast<double>(nodes.size()));
    }
    if (specification_.is_solar) {
      builder_.add_generator(random_.draw_element(nodes), 1.1 * total_power);  // a solar park
    }
  }

  void add_low_voltage_grid(Index node_count, const std::string& name) {
    const Index primary = random_.draw_element(feeder_.medium_voltage_nodes);
    Site site = builder_.get_sites()[primary];
    site.parent = primary;
    site.parent_line.reset();
    const Index secondary = builder_.add_node(kLowVoltage, site, name + " busbar");
    builder_.add_transformer(primary, secondary, make_distribution_transformer(node_count, random_), name);

    Complex direction = random_.draw_unit_phasor();
    Index street_end = secondary;
    for (Index number = 1; number < node_count; ++number) {
      if (number % kNodesPerStreet == 0) {
        street_end = secondary;
        direction *= make_unit_phasor(random_.draw_uniform(1.2, 1.9));
      }
      direction *= make_unit_phasor(random_.draw_uniform(-0.15, 0.15));
      const bool is_service = random_.draw_bernoulli(0.35);
      const Complex heading = is_service ? direction * Complex(0, random_.draw_sign()) : direction;
      const Index node =
          builder_.extend_line(street_end, heading * std::min(draw_span_km(0.025), 0.1),
                               is_service ? kServiceCable : kStreetCable, fmt::format("{} L{:02}", name, number));
      add_customer(node, kMedianHouseholdPower);
      if (!is_service) street_end = node;
    }
  }

  void add_customer(Index node, double median_power) {
    if (random_.draw_bernoulli(kJunctionProbability)) return;
    const double power = random_.draw_lognormal(median_power, 0.7);
    builder_.add_load(node, power * Complex(1, random_.draw_uniform(0.05, 0.45)));
    if (random_.draw_bernoulli(specification_.is_solar ? 0.6 : 0.15)) {
      const double generation = random_.draw_lognormal(median_power * (specification_.is_solar ? 2 : 0.9), 0.4);
      builder_.add_generator(node, generation * Complex(1, random_.draw_uniform(-0.2, 0)));
    }
  }

  double draw_span_km(double median_km) {
    if (random_.draw_bernoulli(kJumperProbability)) return random_.draw_uniform(0.0005, 0.003);
    return std::min(random_.draw_lognormal(median_km, 0.8), kMaxSpanKm);
  }

  FeederSpecification specification_;
  Random& random_;
  GridBuilder& builder_;
  Substation& substation_;
  Feeder feeder_;
};

}  // namespace

void add_feeder(const FeederSpecification& specification, Random& random, GridBuilder& builder) {
  FeederLayout(specification, random, builder).build_feeder();
}

}  // namespace gridse::synthetic
