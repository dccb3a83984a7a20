#include "results/flows.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "common/input_error.h"
#include "grid/planning/planner.h"
#include "results/residuals.h"
#include "unit/grid/planning/test_networks.h"

namespace gridse::results {
namespace {

using estimation::BusStatus;
using grid::Component;
using grid::TerminalType;
using grid::planning_test::kMediumVoltage;

constexpr double kTolerance = 1e-3;  // W, var, V or A
constexpr double kBaseCurrent = 100 / std::numbers::sqrt3;

template <typename Element>
Element get_by_id(const std::vector<Element>& elements, Id id) {
  return elements.at(std::ranges::find(elements, id, &Element::id) - elements.begin());
}

// A source at 1 pu sends a current of 1 pu through a resistive line to a node at 0.99 pu, where 990 kW arrive.
struct LineFlowTest : testing::Test, grid::planning_test::NetworkBuilder {
  LineFlowTest() {
    network.lines[0] = {.id = line, .from_node = source_node, .to_node = load_node, .r1 = 1, .i_n = 2 * kBaseCurrent};
  }

  Id add_reading(const grid::Reading& reading, Component component, Id object,
                 TerminalType terminal = TerminalType::kNode, grid::AngleType angle_type = grid::AngleType::kLocal) {
    readings.push_back(reading);
    return add_sensor(component, object, terminal, angle_type);
  }

  Id add_metered_load(Id node, double p_pu, double variance = 1) {
    const Id load = add_load(node);
    add_reading({{p_pu, 0}, {variance, variance}}, Component::kSymPowerSensor, load, TerminalType::kLoad);
    return load;
  }

  [[nodiscard]] grid::ZonePlan plan_zone() const { return plan_network(network).feeders.at(0).plan->zones.at(0); }
  [[nodiscard]] std::vector<grid::Reading> order_readings() const {
    return plan_network(network).split_readings(readings).at(0);
  }
  [[nodiscard]] ZoneFlows derive_flows() const { return compute_flows(plan_zone(), result, order_readings()); }
  [[nodiscard]] double derive_power(Id appliance) const {
    return get_by_id(derive_flows().appliances, appliance).flow.value().p;
  }
  [[nodiscard]] SensorResidual derive_residual(Id sensor) const {
    return get_by_id(compute_residuals(plan_zone(), result, order_readings()), sensor);
  }

  Id source_node = add_source_node(kMediumVoltage);
  Id load_node = add_node();
  Id line = add_line(source_node, load_node);
  std::vector<grid::Reading> readings;
  estimation::ZoneResult result{.id = source_node,
                                .status = estimation::ZoneStatus::kFresh,
                                .buses = {{.status = BusStatus::kEstimated, .u_pu = 1, .u_angle = 3},
                                          {.status = BusStatus::kEstimated, .u_pu = 0.99, .u_angle = 3}}};
};

TEST_F(LineFlowTest, ReportsPowersCurrentAndLoading) {
  const BranchFlow flow = derive_flows().branches.at(0);
  EXPECT_NEAR(flow.ends[0].value().p, 1e6, kTolerance);
  EXPECT_NEAR(flow.ends[1].value().p, -990e3, kTolerance);
  EXPECT_NEAR(flow.ends[1].value().i, kBaseCurrent, kTolerance);
  EXPECT_NEAR(flow.loading.value(), 0.5, 1e-9);
  network.lines[0].i_n.reset();
  EXPECT_FALSE(derive_flows().branches.at(0).loading);
}

TEST_F(LineFlowTest, LoadingOfATinyRatingIsFinite) {
  network.lines[0].i_n = 1e-307;
  EXPECT_EQ(derive_flows().branches.at(0).loading, std::numeric_limits<double>::max());
}

TEST_F(LineFlowTest, BranchErrorCorrectsFlowsInjectionsAndResiduals) {
  const Id load = add_metered_load(load_node, 0.7425);
  EXPECT_FALSE(derive_flows().branches.at(0).loading_sigma);
  result.buses[0].u_angle = result.buses[1].u_angle = std::numbers::pi / 2;
  result.branch_errors = {{.current_correction = {0, 0.25}, .current_sigma = 0.125}};
  const BranchFlow flow = derive_flows().branches.at(0);
  EXPECT_NEAR(flow.ends[0].value().p, 750e3, kTolerance);
  EXPECT_NEAR(flow.loading.value(), 0.375, 1e-9);
  EXPECT_NEAR(flow.loading_sigma.value(), 0.0625, 1e-9);
  EXPECT_NEAR(derive_power(load), 742'500, kTolerance);
  EXPECT_NEAR(derive_residual(network.sensors[0].id).residual[0].value(), 0, kTolerance);
  result.branch_errors.emplace_back();
  EXPECT_THROW(std::ignore = derive_flows(), InputError);
}

TEST_F(LineFlowTest, CorrectedCurrentsKeepAComplexRatio) {
  network.lines.clear();
  add_generic_branch(source_node, load_node);
  result.branch_errors = {{.current_correction = {0.5, 0.25}}};
  const BranchFlow flow = derive_flows().branches.at(0);
  EXPECT_NEAR(flow.ends[0].value().i * network.generic_branches[0].k, flow.ends[1].value().i, kTolerance);
}

TEST_F(LineFlowTest, MeasuredAppliancesShareMismatchByVariance) {
  const Id precise_load = add_metered_load(load_node, 0.3, 1);
  const Id imprecise_load = add_metered_load(load_node, 0.6, 2);
  EXPECT_NEAR(derive_power(precise_load), 330e3, kTolerance);
  EXPECT_NEAR(derive_power(imprecise_load), 660e3, kTolerance);
}

TEST_F(LineFlowTest, UnmeasuredAppliancesShareRemainderEqually) {
  const Id metered_load = add_metered_load(load_node, 0.39);
  const Id load = add_load(load_node);
  const Id generator = add_generator(load_node);
  EXPECT_NEAR(derive_power(metered_load), 390e3, kTolerance);
  EXPECT_NEAR(derive_power(load), 300e3, kTolerance);
  EXPECT_NEAR(derive_power(generator), -300e3, kTolerance);
}

TEST_F(LineFlowTest, ShuntIsNotPartOfNodeInjection) {
  add_load(load_node);
  EXPECT_NEAR(derive_power(add_shunt(load_node)), 98'010, kTolerance);
  EXPECT_NEAR(get_by_id(derive_flows().nodes, load_node).power.value().real(), 98'010 - 990e3, kTolerance);
}

TEST_F(LineFlowTest, RejectedValueCountsAsUnmeasured) {
  const Id load = add_metered_load(load_node, 50);
  add_metered_load(load_node, 0.4);
  result.rejected_values = {{.sensor = 0, .component = 0, .measured = 50, .expected = 0.5}};
  EXPECT_NEAR(derive_power(load), 590e3, kTolerance);
  EXPECT_TRUE(derive_residual(network.sensors[0].id).is_rejected);
  const RejectedMeasurement rejected = convert_rejected_values(plan_zone(), result).at(0);
  EXPECT_EQ(rejected.sensor_id, network.sensors[0].id);
  EXPECT_EQ(rejected.quantity, "p");
  EXPECT_EQ(rejected.measured, 50e6);
  EXPECT_EQ(rejected.expected, 500e3);
}

TEST_F(LineFlowTest, WithoutReadingsOnlySharesAreUnknown) {
  const Id load = add_metered_load(load_node, 0.3);
  add_load(load_node);
  const ZoneFlows flows = compute_flows(plan_zone(), result);
  EXPECT_FALSE(get_by_id(flows.appliances, load).flow);
  EXPECT_NEAR(get_by_id(flows.appliances, network.sources[0].id).flow.value().p, 1e6, kTolerance);
  EXPECT_NEAR(get_by_id(flows.nodes, load_node).power.value().real(), -990e3, kTolerance);
}

TEST_F(LineFlowTest, MergedLinksDivideFlowLikeEqualImpedances) {
  const Id middle_node = add_node();
  const Id far_node = add_node();
  const Id direct_link = add_link(load_node, far_node);
  const Id reversed_link = add_link(middle_node, load_node);
  add_link(middle_node, far_node);
  const Id self_loop = add_link(far_node, far_node);
  add_load(far_node);
  const std::vector<BranchFlow> flows = derive_flows().branches;
  EXPECT_NEAR(get_by_id(flows, direct_link).ends[0].value().p, 660e3, kTolerance);
  EXPECT_NEAR(get_by_id(flows, reversed_link).ends[1].value().p, 330e3, kTolerance);
  EXPECT_EQ(get_by_id(flows, self_loop).ends[0], TerminalFlow{});
}

TEST_F(LineFlowTest, UndeterminedVoltagesLeaveFlowsUnknown) {
  add_metered_load(load_node, 1);
  std::vector<estimation::ZoneResult> variants(4, result);
  variants[0].buses[1] = {};
  variants[1].buses[1].status = BusStatus::kMagnitudeOnly;
  variants[2].undetermined_branches = {0};
  variants[3] = {.id = result.id, .status = estimation::ZoneStatus::kStale};
  for (const estimation::ZoneResult& variant : variants) {
    result = variant;
    const ZoneFlows flows = derive_flows();
    EXPECT_FALSE(flows.branches.at(0).ends[0] || flows.branches[0].loading);
    EXPECT_FALSE(flows.nodes.at(0).power || flows.nodes.at(1).power);
    EXPECT_FALSE(flows.appliances.at(0).flow || flows.appliances.at(1).flow);
    EXPECT_FALSE(derive_residual(network.sensors[0].id).residual[0]);
  }
}

TEST_F(LineFlowTest, InferredBusHasFlowsWithinItsAngleFrame) {
  result.buses[1].status = BusStatus::kInferred;
  EXPECT_NEAR(derive_flows().branches.at(0).loading.value(), 0.5, 1e-9);
  result.buses[1].reason = estimation::StatusReason::kNoAngleReference;
  EXPECT_FALSE(derive_flows().branches.at(0).loading);
  result.buses[0].status = BusStatus::kMagnitudeOnly;
  EXPECT_NEAR(derive_flows().branches.at(0).loading.value(), 0.5, 1e-9);
}

TEST_F(LineFlowTest, VoltageResidualWrapsAngleAndRequiresReference) {
  const Id phasor = add_reading({{1, -3}, {1, 1}}, Component::kSymVoltageSensor, load_node);
  const Id silent_sensor = add_reading({}, Component::kSymVoltageSensor, load_node);
  EXPECT_NEAR(derive_residual(phasor).residual[1].value(), (2 * std::numbers::pi) - 6, 1e-9);
  EXPECT_THAT(derive_residual(silent_sensor).residual, testing::Each(std::nullopt));
  result.buses[1].status = BusStatus::kMagnitudeOnly;
  EXPECT_NEAR(derive_residual(phasor).residual[0].value(), 100, kTolerance);
  EXPECT_FALSE(derive_residual(phasor).residual[1]);
}

TEST_F(LineFlowTest, CurrentResidualsFollowAngleType) {
  for (const auto& [type, true_angle] : {std::pair{grid::AngleType::kLocal, 0.0}, {grid::AngleType::kGlobal, 3.0}}) {
    const Complex current = std::polar(1.5, true_angle + 0.25);
    const SensorResidual entry =
        derive_residual(add_reading({{current.real(), current.imag()}, {1, 1}}, Component::kSymCurrentSensor, line,
                                    TerminalType::kBranchFrom, type));
    EXPECT_NEAR(entry.residual[0].value(), 0.5 * kBaseCurrent, kTolerance);
    EXPECT_NEAR(entry.residual[1].value(), 0.25, 1e-9);
  }
}

TEST_F(LineFlowTest, RefusesResultOrReadingsOfAnotherPlan) {
  EXPECT_THROW(compute_flows(plan_zone(), result, std::vector<grid::Reading>(1)), InputError);
  result.buses.pop_back();
  EXPECT_THROW(compute_flows(plan_zone(), result), InputError);
}

// Gives each energized bus an arbitrary voltage that depends only on its ID.
estimation::ZoneResult make_result(const grid::ZonePlan& zone) {
  estimation::ZoneResult result{.id = zone.id, .status = estimation::ZoneStatus::kFresh};
  for (const grid::PlanBus& bus : zone.buses) {
    const estimation::BusEstimate estimate{BusStatus::kEstimated, {}, 1 + (bus.id * 1e-14), (bus.id % 97) * 1e-10};
    result.buses.push_back(bus.is_energized ? estimate : estimation::BusEstimate{BusStatus::kDeenergized});
  }
  return result;
}

// Returns the nodes with a connected load, generator or source, of each energized bus that has several such nodes.
// Without readings, only their injections are undetermined.
std::set<Id> find_undetermined_nodes(const grid::ZonePlan& zone) {
  std::map<Index, std::set<Id>> nodes_by_bus;
  for (const grid::PlanAppliance& appliance : zone.appliances) {
    const grid::PlanNode& node = zone.nodes[appliance.node];
    if (appliance.kind != grid::ApplianceKind::kShunt && appliance.is_connected && zone.buses[node.bus].is_energized) {
      nodes_by_bus[node.bus].insert(node.id);
    }
  }
  std::set<Id> node_ids;
  for (const auto& [bus, ids] : nodes_by_bus) {
    if (ids.size() > 1) {
      node_ids.insert(ids.begin(), ids.end());
    }
  }
  return node_ids;
}

// Returns the merged links of the buses that have one of `node_ids`.
std::set<Id> find_bus_links(const grid::ZonePlan& zone, const std::set<Id>& node_ids) {
  std::set<Id> link_ids;
  for (const grid::MergedLink& link : zone.merged_links) {
    if (std::ranges::any_of(zone.nodes, [&](const grid::PlanNode& node) {
          return node.bus == zone.nodes[link.nodes[0]].bus && node_ids.contains(node.id);
        })) {
      link_ids.insert(link.id);
    }
  }
  return link_ids;
}

// Returns the active power of every reported element, at its last terminal. It is NaN for an undetermined node, and may
// be NaN for a link of that node's bus.
std::multimap<Id, double> collect_powers(const grid::Network& network, Index zone_size) {
  std::multimap<Id, double> powers;
  for (const auto& feeder : plan_network(network, {zone_size}).get_feeder_plans()) {
    for (const grid::ZonePlan& zone : feeder->zones) {
      const ZoneFlows flows = compute_flows(zone, make_result(zone), std::vector<grid::Reading>(zone.sensors.size()));
      const std::set<Id> undetermined_node_ids = find_undetermined_nodes(zone);
      const std::set<Id> optional_link_ids = find_bus_links(zone, undetermined_node_ids);
      for (const BranchFlow& branch : flows.branches) {
        const bool is_unknown = optional_link_ids.contains(branch.id) && !branch.ends[1];
        powers.emplace(branch.id, is_unknown ? NAN : branch.ends[1].value().p);
      }
      for (const ThreeWindingFlow& transformer : flows.three_winding_transformers) {
        powers.emplace(transformer.id, transformer.sides[2].value().p);
      }
      for (const NodeInjection& node : flows.nodes) {
        EXPECT_NE(node.power.has_value(), undetermined_node_ids.contains(node.id)) << "node " << node.id;
        powers.emplace(node.id, node.power.value_or(NAN).real());
      }
      for (const AppliancePower& appliance : flows.appliances) {
        powers.emplace(appliance.id, appliance.flow.value().p);
      }
    }
  }
  return powers;
}

TEST(FlowPropertiesTest, EveryElementIsReportedOnceWhateverTheZoneSize) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    const grid::Network network = grid::planning_test::RandomNetwork(seed).network;
    const auto expected = collect_powers(network, 1000);
    const auto actual = collect_powers(network, 1 + (seed % 5));
    visit_equipment(network, [&](Component, const auto& elements) {
      for (const auto& element : elements) {
        ASSERT_EQ(actual.count(element.id), 1);
      }
    });
    ASSERT_EQ(actual.size(), expected.size());
    for (const auto& [id, power] : expected) {
      ASSERT_THAT(actual.find(id)->second, testing::NanSensitiveDoubleNear(power, kTolerance)) << "element " << id;
    }
  }
}

}  // namespace
}  // namespace gridse::results
