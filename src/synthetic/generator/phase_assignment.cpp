#include "synthetic/generator/phase_assignment.h"

#include "grid/wiring.h"
#include "power_flow/specified_powers.h"
#include "synthetic/generator/operating_point.h"
#include "synthetic/numerics/random.h"

namespace gridse::synthetic {
namespace {

using grid::Leg;
using Legs = std::vector<Leg>;

// A subtree with less installed power, in VA, has fewer than three phases.
constexpr double kMaxTwoPhasePower = 400e3;
constexpr double kMaxSinglePhasePower = 25e3;
// A smaller customer at a three-phase node has one leg with this probability.
constexpr double kMaxSingleLegPower = 12e3;
constexpr double kSingleLegProbability = 0.7;
constexpr double kZeroSequenceImpedanceRatio = 3;
constexpr double kZeroSequenceCapacitanceRatio = 0.6;
constexpr double kGroundingResistance = 10;

// Returns one leg at a node that has all phases.
Leg draw_leg(double u_rated, Random& random) {
  const auto first = static_cast<grid::Conductor>(1 + random.draw_index(grid::kPhaseCount));
  return {first,
          static_cast<grid::Conductor>(u_rated == kLowVoltage ? grid::kGround : 1 + (first % grid::kPhaseCount))};
}

class PhaseAssigner {
 public:
  PhaseAssigner(std::uint64_t seed, GridBuilder& builder)
      : random_(seed, RandomPurpose::kPhases),
        network_(builder.get_network()),
        sites_(builder.get_sites()),
        index_(network_),
        subtree_powers_(sum_subtree_powers()),
        node_legs_(network_.nodes.size()) {}

  void assign_phases() {
    for (Index node = 0; node < network_.nodes.size(); ++node) assign_node(node);
    for (grid::Transformer& transformer : network_.transformers) wire_transformer(transformer);
    for (const auto& load : network_.sym_loads) wire_customer(load);
    for (const auto& generator : network_.sym_generators) wire_customer(generator);
    for (grid::Line& line : network_.lines) {
      line.r0 = kZeroSequenceImpedanceRatio * line.r1;
      line.x0 = kZeroSequenceImpedanceRatio * line.x1;
      line.c0 = kZeroSequenceCapacitanceRatio * line.c1;
      line.tan0 = line.tan1;
    }
    for (grid::Shunt& shunt : network_.shunts) shunt.g0 = shunt.b0 = 0;  // ungrounded
    network_.wirings = grid::WiringTable(std::move(wirings_));
    network_.is_three_phase = true;
  }

 private:
  [[nodiscard]] Index get_node_index(Id node) const { return index_.get_element(node).index; }

  // Returns the power of each node's subtree, which is infinite if the subtree needs three phases.
  [[nodiscard]] std::vector<double> sum_subtree_powers() const {
    std::vector<double> powers(network_.nodes.size());
    for (const auto* appliances : {&network_.sym_loads, &network_.sym_generators}) {
      for (const auto& appliance : *appliances) {
        powers[get_node_index(appliance.node)] += compute_magnitude(get_specified_power(appliance));
      }
    }
    for (const grid::Shunt& shunt : network_.shunts) powers[get_node_index(shunt.node)] = INFINITY;
    for (Index index = 0; const grid::Line& line : network_.lines) {
      const Index to = get_node_index(line.to_node);
      if (sites_[to].parent_line != index++) powers[get_node_index(line.from_node)] = powers[to] = INFINITY;
    }
    for (std::size_t node = powers.size(); node-- > 0;) {
      if (!sites_[node].feeder || sites_[node].is_border) continue;
      const bool is_large_secondary = !sites_[node].parent_line && powers[node] > kMaxSinglePhasePower;
      powers[sites_[node].parent] += is_large_secondary ? INFINITY : powers[node];
    }
    return powers;
  }

  void assign_node(Index node) {
    const Site& site = sites_[node];
    if (!site.feeder || site.is_border) return;
    const std::optional<Leg> supply = node_legs_[site.parent];
    if (!site.parent_line) {
      if (supply) node_legs_[node] = Leg{supply->first};
      return;
    }
    const grid::Line& line = network_.lines[*site.parent_line];
    const double u_rated = network_.nodes[node].u_rated;
    const bool is_overhead_lateral = line.i_n == kLateralOverheadLine.rated_current;
    const double limit = u_rated == kLowVoltage ? kMaxSinglePhasePower : is_overhead_lateral ? kMaxTwoPhasePower : 0;
    if (!supply && subtree_powers_[node] >= limit) return;
    const Leg leg = node_legs_[node].emplace(supply ? *supply : draw_leg(u_rated, random_));
    const Legs wires = leg.second == grid::kGround ? Legs{leg} : Legs{{leg.first}, {leg.second}};
    wirings_[line.id] = {{wires, wires}};
  }

  void wire_transformer(grid::Transformer& transformer) {
    if (transformer.winding_to == grid::Winding::kDelta) {
      transformer.winding_to = grid::Winding::kGroundedZigzag;  // stands for a grounding transformer
      transformer.r_grounding_to = kGroundingResistance;
    } else if (const std::optional<Leg> leg = node_legs_[get_node_index(transformer.from_node)]) {
      transformer.u2 = std::round(transformer.u2 / std::numbers::sqrt3);
      wirings_[transformer.id] = {{{*leg}, {{leg->first}}}};
    }
  }

  void wire_customer(const grid::SymLoadOrGenerator& appliance) {
    const Index node = get_node_index(appliance.node);
    const double u_rated = network_.nodes[node].u_rated;
    if (!sites_[node].feeder || sites_[node].is_border) return;
    if (node_legs_[node]) {
      wirings_[appliance.id] = {{{*node_legs_[node]}}};
    } else if (compute_magnitude(get_specified_power(appliance)) < kMaxSingleLegPower &&
               random_.draw_bernoulli(kSingleLegProbability)) {
      wirings_[appliance.id] = {{{draw_leg(u_rated, random_)}}};
    } else if (u_rated == kMediumVoltage) {
      wirings_[appliance.id] = {{{{1, 2}, {2, 3}, {3, 1}}}};
    }
  }

  Random random_;
  grid::Network& network_;
  const std::vector<Site>& sites_;
  grid::ElementIndex index_;
  std::vector<double> subtree_powers_;
  // By node: its only leg, unless it has three phases.
  std::vector<std::optional<Leg>> node_legs_;
  grid::WiringTable::Entries wirings_;
};

// Returns each phase's share of the sigmas of a power sensor. An absent phase needs a valid sigma too.
std::array<double, grid::kPhaseCount> compute_sigma_shares(const grid::Network& network,
                                                           grid::ElementLocation element) {
  std::array<double, grid::kPhaseCount> shares{1.0 / 3, 1.0 / 3, 1.0 / 3};
  grid::visit_element(network, element, [&](const auto& appliance) {
    if constexpr (requires { appliance.p_specified; }) {
      const power_flow::LegPowers powers = power_flow::list_leg_powers(network, appliance);
      double total = 0;
      for (const Complex power : powers) total += compute_magnitude(power);
      for (std::size_t index = 0; const Leg leg : grid::get_wiring(network, appliance.id, 1).terminals.front()) {
        if (total > 0) shares[grid::get_phase_index(leg)] = compute_magnitude(powers[index++]) / total;
      }
    }
  });
  return shares;
}

}  // namespace

void assign_phases(std::uint64_t seed, GridBuilder& builder) { PhaseAssigner(seed, builder).assign_phases(); }

void convert_sensors_to_phases(grid::Network& network) {
  const grid::ElementIndex index(network);
  for (grid::Sensor& sensor : network.sensors) {
    const grid::SensorValues total = sensor.phases[0];
    const grid::Quantity quantity = grid::get_quantity(sensor.component);
    sensor.component = static_cast<grid::Component>(static_cast<int>(sensor.component) + 1);
    sensor.phases.resize(grid::kPhaseCount, {.measured = total.measured});
    if (quantity == grid::Quantity::kVoltage) {
      sensor.phases[0].sigma = quantize_value(total.sigma.value() / std::numbers::sqrt3, 1e3);
    } else if (quantity == grid::Quantity::kPower && total.sigma) {
      sensor.phases[0].sigma = std::ceil(*total.sigma / grid::kPhaseCount);
    } else if (quantity == grid::Quantity::kPower) {
      for (std::size_t phase = 0;
           const double share : compute_sigma_shares(network, index.get_element(sensor.measured_object))) {
        sensor.phases[phase++].component_sigma.fill(std::max(1.0, std::ceil(share * total.component_sigma[0].value())));
      }
    }
  }
}

}  // namespace gridse::synthetic
