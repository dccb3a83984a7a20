// Checks the contracts of grid/plan.h and planner.h on random networks, against the networks themselves.

#include <gmock/gmock.h>

#include <deque>
#include <ranges>
#include <set>

#include "grid/planning/element_states.h"
#include "grid/planning/incremental_planner.h"
#include "grid/planning/model_division.h"
#include "grid/planning/plan_codec.h"
#include "grid/planning/planner.h"
#include "unit/grid/planning/test_networks.h"

namespace gridse::grid::planning_test {
namespace {

using Adjacency = std::multimap<Id, Id>;

void add_adjacency(Adjacency& adjacency, Id first, Id second) { adjacency.insert({{first, second}, {second, first}}); }

std::set<Id> find_reachable(const Adjacency& adjacency, Id start) {
  std::set<Id> reached{start};
  for (std::vector stack{start}; !stack.empty();) {
    const auto [first, last] = adjacency.equal_range(stack.back());
    stack.pop_back();
    for (const auto& [from, to] : std::ranges::subrange(first, last)) {
      if (reached.insert(to).second) {
        stack.push_back(to);
      }
    }
  }
  return reached;
}

// The topology of a network, by node ID or by the ID of a star point's transformer.
struct ReferenceTopology {
  explicit ReferenceTopology(const Network& network) {
    Adjacency branches;
    visit_equipment(network, [&](Component component, const auto& elements) {
      for (const auto& element : elements) {
        add_element(component, element, branches);
      }
    });
    for (const Source& source : network.sources) {
      if (source.status && !energized.contains(source.node)) {
        angle_references.insert(source.node);
        energized.merge(find_reachable(branches, source.node));
      }
    }
    for (const Sensor& sensor : network.sensors) {
      if (sensor.component == Component::kSymPowerSensor && sensor.measured_terminal_type == TerminalType::kNode) {
        unmerged.merge(find_reachable(links, sensor.measured_object));
      }
    }
  }

  template <typename Element>
  void add_element(Component component, const Element& element, Adjacency& branches) {
    element_ids.insert(element.id);
    if constexpr (requires { element.from_node; }) {
      if (element.from_status && element.to_status) {
        add_adjacency(branches, element.from_node, element.to_node);
        if (component == Component::kLink) {
          add_adjacency(links, element.from_node, element.to_node);
        }
      }
    } else if constexpr (requires { element.sides; }) {
      for (const TransformerSide& side : element.sides) {
        if (side.status) {
          add_adjacency(branches, side.node, element.id);
        }
      }
    }
  }

  [[nodiscard]] std::set<Id> get_bus_members(Id id) const {
    return unmerged.contains(id) ? std::set{id} : find_reachable(links, id);
  }

  Adjacency links;
  std::set<Id> element_ids, energized, angle_references, unmerged;
};

template <typename Visitor>
void visit_zones(const NetworkPlan& plan, Visitor visit) {
  for (const PlannedFeeder& feeder : plan.feeders) {
    for (const ZonePlan& zone : feeder.plan->zones) {
      visit(feeder, zone);
    }
  }
}

void expect_topology(const ReferenceTopology& reference, const ZonePlan& zone) {
  for (const PlanNode& node : zone.nodes) {
    EXPECT_EQ(zone.buses[node.bus].id, *reference.get_bus_members(node.id).begin());
  }
  EXPECT_TRUE(std::ranges::is_sorted(zone.nodes, {}, &PlanNode::bus));
  for (const PlanBus& bus : zone.buses) {
    EXPECT_EQ(bus.is_energized, reference.energized.contains(bus.id));
    EXPECT_EQ(bus.is_angle_reference, std::ranges::any_of(reference.get_bus_members(bus.id), [&](Id node) {
                return reference.angle_references.contains(node);
              }));
  }
}

// A zone holds exactly its own buses and their neighbors, and an automatic zone is connected.
void expect_overlap(const ReferenceTopology& reference, const ZonePlan& zone, bool is_automatic) {
  std::set<Index> overlap;
  Adjacency internal_branches;
  for (const PlanBranch& branch : zone.branches | std::views::filter(&PlanBranch::is_closed)) {
    for (const BranchEnd& end : branch.ends) {
      EXPECT_EQ(zone.buses[end.bus.value()].id, *reference.get_bus_members(end.node_id).begin());
    }
    const auto [first, second] = std::minmax(*branch.ends[0].bus, *branch.ends[1].bus);
    EXPECT_LT(first, zone.owned_bus_count);
    if (second < zone.owned_bus_count) {
      add_adjacency(internal_branches, first, second);
    } else {
      overlap.insert(second);
    }
  }
  EXPECT_EQ(zone.owned_bus_count + overlap.size(), zone.buses.size());
  if (is_automatic) {
    EXPECT_EQ(find_reachable(internal_branches, 0).size(), zone.owned_bus_count);
  }
}

// Counts, for each element, the zones that own it; a branch or leg counts one half per owned end.
void expect_single_ownership(const ReferenceTopology& reference, const NetworkPlan& plan) {
  std::map<Id, double> shares;
  std::set<Id> zone_ids;
  visit_zones(plan, [&](const PlannedFeeder&, const ZonePlan& zone) {
    EXPECT_TRUE(zone_ids.insert(zone.id).second);
    for (const PlanNode& node : zone.nodes) {
      shares[node.id] += node.bus < zone.owned_bus_count ? 1 : 0;
    }
    for (const PlanBranch& branch : zone.branches) {
      const auto owned_end_count = std::ranges::count_if(
          branch.ends, [&](const BranchEnd& end) { return end.bus && *end.bus < zone.owned_bus_count; });
      shares[branch.id] += owned_end_count / (branch.kind >= BranchKind::kLeg1 ? 6.0 : 2.0);
    }
    std::ranges::for_each(zone.merged_links, [&](const MergedLink& link) { ++shares[link.id]; });
    std::ranges::for_each(zone.appliances, [&](const PlanAppliance& appliance) { ++shares[appliance.id]; });
  });
  for (const Id id : reference.element_ids) {
    EXPECT_NEAR(shares[id], 1, 1e-9) << "element " << id;
  }
}

void expect_scopes(const NetworkPlan& plan) {
  std::map<Id, std::set<Id>> zones_by_bus;
  std::map<Id, std::set<Id>> feeders_by_bus;
  visit_zones(plan, [&](const PlannedFeeder& feeder, const ZonePlan& zone) {
    for (const PlanBus& bus : zone.buses) {
      zones_by_bus[bus.id].insert(zone.id);
      feeders_by_bus[bus.id].insert(feeder.id);
    }
  });
  visit_zones(plan, [&](const PlannedFeeder&, const ZonePlan& zone) {
    for (const PlanBus& bus : zone.buses) {
      const BusScope in_one_feeder = zones_by_bus[bus.id].size() > 1 ? BusScope::kFeeder : BusScope::kZone;
      EXPECT_EQ(bus.scope, feeders_by_bus[bus.id].size() > 1 ? BusScope::kSubstation : in_one_feeder);
    }
  });
}

Id get_measured_id(const ZonePlan& zone, const PlanSensor& sensor) {
  if (sensor.kind == SensorKind::kVoltage || sensor.kind == SensorKind::kNodePower) {
    return zone.nodes.at(sensor.object).id;
  }
  return sensor.kind == SensorKind::kAppliancePower ? zone.appliances.at(sensor.object).id
                                                    : zone.branches.at(sensor.object).id;
}

void expect_sensor_locations(const Network& network, const NetworkPlan& plan) {
  std::map<Id, Index> offsets_by_feeder;
  std::size_t sensor_count = 0;
  visit_zones(plan, [&](const PlannedFeeder& feeder, const ZonePlan& zone) {
    for (const PlanSensor& sensor : zone.sensors) {
      const Index index = feeder.sensor_indices->at(offsets_by_feeder[feeder.id]++);
      EXPECT_EQ(sensor.id, network.sensors[index].id);
      EXPECT_EQ(get_measured_id(zone, sensor), network.sensors[index].measured_object);
      ++sensor_count;
    }
  });
  EXPECT_EQ(sensor_count, network.sensors.size());
}

void expect_valid_plan(const Network& network, const NetworkPlan& plan) {
  const ReferenceTopology reference(network);
  EXPECT_EQ(std::ranges::adjacent_find(plan.feeders, std::greater_equal(), &PlannedFeeder::id), plan.feeders.end());
  visit_zones(plan, [&](const PlannedFeeder&, const ZonePlan& zone) {
    expect_topology(reference, zone);
    expect_overlap(reference, zone, network.zones.empty());
  });
  expect_single_ownership(reference, plan);
  expect_scopes(plan);
  expect_sensor_locations(network, plan);
}

auto hash_feeder_plans(const NetworkPlan& plan) {
  std::vector<std::tuple<Id, FeederKind, Id, std::size_t>> feeders;
  feeders.reserve(plan.feeders.size());
  for (const PlannedFeeder& feeder : plan.feeders) {
    feeders.emplace_back(feeder.id, feeder.kind, feeder.substation_id,
                         std::hash<std::string>()(encode_feeder_plan(*feeder.plan)));
  }
  return feeders;
}

// Calls check(network, options) for networks with and without partitions in the file, and for all sizes of zones.
template <typename Check>
void check_random_networks(Check check) {
  for (unsigned seed = 0; seed < 400 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    RandomNetwork random(seed);
    const std::size_t partitions = random.draw_index(16);
    for (const Node& node : random.network.nodes) {
      const auto zone_id = static_cast<Id>(random.draw_index(9));
      if (partitions == 0 || partitions == 1) {
        random.network.zones[zone_id].push_back(node.id);
      }
      if (partitions == 1 || partitions == 2) {
        random.network.feeders[zone_id / 3].push_back(node.id);
      }
    }
    check(random, PlannerOptions{std::array<Index, 7>{1, 2, 3, 5, 8, 30, 1000}[random.draw_index(7)]});
  }
}

TEST(PlanPropertiesTest, InvariantsHoldUnderSwitching) {
  check_random_networks([](RandomNetwork& random, const PlannerOptions& options) {
    Planner planner(random.network, options);
    expect_valid_plan(random.network, planner.get_plan());
    for (int step = 0; step < 8; ++step) {
      random.switch_random_element();
      random.switch_random_element();
      expect_valid_plan(random.network, planner.replan_network(random.network));
    }
  });
}

void replan_feeders(const IncrementalPlanner& planner, const std::vector<Id>& feeder_ids, NetworkPlan& plan) {
  for (const Id feeder_id : feeder_ids) {
    std::erase_if(plan.feeders, [&](const PlannedFeeder& feeder) { return feeder.id == feeder_id; });
    if (const std::optional<PlannedFeeder> feeder = planner.plan_feeder(feeder_id)) {
      plan.feeders.push_back(*feeder);
    }
  }
  std::ranges::sort(plan.feeders, {}, &PlannedFeeder::id);
}

// Plans every feeder of `current` without any incremental update.
NetworkPlan plan_from_scratch(PlanningModel model, const Network& current) {
  std::vector<Index> touched;
  model.graph.copy_states(current, touched);
  const IncrementalPlanner planner(std::move(model));
  NetworkPlan plan;
  replan_feeders(planner, planner.list_feeder_ids(), plan);
  return plan;
}

// Returns the states in `current` of the elements with these IDs.
TopologyChange describe_states(const Network& current, const std::set<Id>& ids) {
  const NetworkGraph graph(current);
  const ElementIndex index(current);
  TopologyChange change;
  for (const Id id : ids) {
    const ElementLocation location = index.get_element(id);
    change.push_back(graph.get_state(location));
    if (location.component == Component::kShunt) {
      change.back().g1 = current.shunts[location.index].g1;
      change.back().b1 = current.shunts[location.index].b1;
    }
  }
  return change;
}

PlanningModel copy_through_codec(const PlanningModel& model) {
  std::vector<std::string> chunks;
  encode_planning_model(model, [&](std::string chunk) { chunks.push_back(std::move(chunk)); });
  return decode_planning_model([&, index = 0]() mutable { return chunks.at(index++); });
}

TEST(PlanPropertiesTest, ReplanningTheAffectedFeedersEqualsPlanningFromScratch) {
  check_random_networks([](RandomNetwork& random, const PlannerOptions& options) {
    const PlanningModel model = make_planning_model(random.network, options.target_zone_size);
    IncrementalPlanner incremental_planner(copy_through_codec(model));
    Planner planner(random.network, options);
    NetworkPlan plan = planner.get_plan();
    for (int step = 0; step < 24; ++step) {
      std::set<Id> switched_ids;
      std::generate_n(std::inserter(switched_ids, switched_ids.end()), 1 + (step % 3),
                      [&] { return random.switch_random_element(); });
      incremental_planner.apply_change(describe_states(random.network, switched_ids));
      replan_feeders(incremental_planner, incremental_planner.update_feeders(), plan);
      const auto expected = hash_feeder_plans(plan_from_scratch(model, random.network));
      ASSERT_EQ(hash_feeder_plans(plan), expected);
      ASSERT_EQ(hash_feeder_plans(planner.replan_network(random.network)), expected);
    }
  });
}

TEST(PlanPropertiesTest, CumulativeChangeRestoresTheStatesAndInversesUndoThem) {
  check_random_networks([](RandomNetwork& random, const PlannerOptions& options) {
    const PlanningModel model = make_planning_model(random.network, options.target_zone_size);
    const std::vector<Shunt> shunts = random.network.shunts;
    ElementStates states(std::make_shared<ElementTable>(divide_model(model, 1, 1, [](Index, const PlanningModel&) {})));
    std::deque<TopologyChange> inverses;
    while (inverses.size() < 20 || states.get_cumulative_change().empty()) {
      const Id id = random.switch_random_element();
      random.network.shunts = shunts;  // A live change cannot set an admittance.
      inverses.push_front(states.apply_change(describe_states(random.network, {id})));
    }
    IncrementalPlanner restored(model);
    restored.apply_change(states.get_table().parse_change(format_topology_change(states.get_cumulative_change())));
    restored.update_feeders();
    NetworkPlan plan;
    replan_feeders(restored, restored.list_feeder_ids(), plan);
    EXPECT_EQ(hash_feeder_plans(plan), hash_feeder_plans(plan_from_scratch(model, random.network)));

    for (const TopologyChange& inverse : inverses) {
      states.apply_change(inverse);
    }
    EXPECT_THAT(states.get_cumulative_change(), testing::IsEmpty());
  });
}

// Plans a network as a cluster does: each area from its own part, and first under the previous supply of its ties.
class DividedPlanner {
 public:
  DividedPlanner(const PlanningModel& model, Index area_count)
      : planners_(area_count),
        supplies_(area_count),
        states_(std::make_shared<ElementTable>(
            divide_model(model, area_count, 1, [this](Index area, const PlanningModel& part) {
              planners_[area] = std::make_unique<IncrementalPlanner>(decode_model_part(encode_model_part(part)));
              replan_feeders(*planners_[area], planners_[area]->list_feeder_ids(), plan_);
            }).encode_table())) {}

  const NetworkPlan& replan_network(const TopologyChange& change) {
    states_.apply_change(change);
    std::vector<TieConnectivity> connectivities;
    for (Index area = 0; area < planners_.size(); ++area) {
      planners_[area]->replace_states(decode_states(states_.encode_area_states(area)));
      replan_feeders(*planners_[area], planners_[area]->update_feeders(), plan_);
      connectivities.push_back(decode_connectivity(encode_connectivity(planners_[area]->describe_ties())));
    }
    supplies_ = resolve_tie_supplies(connectivities);
    for (Index area = 0; area < planners_.size(); ++area) {
      planners_[area]->set_supply(decode_supply(encode_supply(supplies_[area])));
      replan_feeders(*planners_[area], planners_[area]->update_feeders(), plan_);
    }
    return plan_;
  }

  [[nodiscard]] bool has_outer_reference() const {
    return std::ranges::any_of(supplies_, [](const TieSupply& supply) { return !supply.reference_ids.empty(); });
  }

 private:
  std::vector<std::unique_ptr<IncrementalPlanner>> planners_;
  std::vector<TieSupply> supplies_;
  NetworkPlan plan_;
  ElementStates states_;
};

TEST(PlanPropertiesTest, PartsOfTheAreasHaveThePlansOfTheWholeModel) {
  constexpr Index kAreaCount = 3;
  int outer_reference_count = 0;
  check_random_networks([&](RandomNetwork& random, const PlannerOptions& options) {
    PlanningModel model = make_planning_model(random.network, options.target_zone_size);
    std::map<Id, Index> areas;
    for (const BaseAssignment& vertex : model.layout.vertices) {
      areas.try_emplace(vertex.feeder.substation_id, areas.size() % kAreaCount);
    }
    model.layout.assign_areas(areas);
    DividedPlanner divided(model, kAreaCount);
    Planner whole(random.network, options, 1, areas);
    const std::vector<Shunt> shunts = random.network.shunts;
    for (int step = 0; step < 24; ++step) {
      std::set<Id> switched_ids;
      std::generate_n(std::inserter(switched_ids, switched_ids.end()), step % 4,
                      [&] { return random.switch_random_element(); });
      random.network.shunts = shunts;  // A live change cannot set an admittance.
      const auto expected = hash_feeder_plans(plan_from_scratch(model, random.network));
      ASSERT_EQ(hash_feeder_plans(divided.replan_network(describe_states(random.network, switched_ids))), expected);
      ASSERT_EQ(hash_feeder_plans(whole.replan_network(random.network)), expected);
      outer_reference_count += divided.has_outer_reference() ? 1 : 0;
    }
  });
  EXPECT_GT(outer_reference_count, 100);
}

void expect_equal_except_sensors(const NetworkPlan& actual, const NetworkPlan& complete,
                                 const std::set<Id>& absent_ids) {
  ASSERT_EQ(actual.feeders.size(), complete.feeders.size());
  for (std::size_t index = 0; index < actual.feeders.size(); ++index) {
    FeederPlan expected = *complete.feeders[index].plan;
    for (ZonePlan& zone : expected.zones) {
      std::erase_if(zone.sensors, [&](const PlanSensor& sensor) { return absent_ids.contains(sensor.id); });
    }
    ASSERT_EQ(*actual.feeders[index].plan, expected);
  }
}

TEST(PlanPropertiesTest, ExclusionRemovesOnlyTheExcludedSensors) {
  check_random_networks([](RandomNetwork& random, const PlannerOptions& options) {
    Network& network = random.network;
    const ElementIndex index(network);
    Planner planner(network, options);
    const NetworkPlan complete = planner.get_plan();
    for (const bool status : {false, true}) {
      for (std::size_t sensor = 0; sensor < network.sensors.size(); sensor += 1 + (network.sensors.size() / 10)) {
        const TopologyChange change{{network.sensors[sensor].id, network.sensors[sensor].component, {status}}};
        apply_topology_change(change, index, network);
        expect_equal_except_sensors(planner.replan_network(network), complete, network.excluded_sensors);
      }
      expect_equal_except_sensors(plan_network(network, options), complete, network.excluded_sensors);
    }
  });
}

TEST(PlanPropertiesTest, EqualFeederPlansShareOnePointer) {
  check_random_networks([](RandomNetwork& random, const PlannerOptions& options) {
    Planner planner(random.network, options);
    const NetworkPlan before = planner.get_plan();
    random.switch_random_element();
    const NetworkPlan after = planner.replan_network(random.network);
    for (const PlannedFeeder& feeder : after.feeders) {
      if (const std::optional<Index> index = before.find_feeder(feeder.id)) {
        EXPECT_EQ(feeder.plan == before.feeders[*index].plan, *feeder.plan == *before.feeders[*index].plan);
      }
    }
  });
}

std::map<Id, std::set<Id>> list_owned_buses(const NetworkPlan& plan) {
  std::map<Id, std::set<Id>> buses_by_zone;
  visit_zones(plan, [&](const PlannedFeeder&, const ZonePlan& zone) {
    for (const PlanBus& bus : std::span(zone.buses).first(zone.owned_bus_count)) {
      buses_by_zone[zone.id].insert(bus.id);
    }
  });
  return buses_by_zone;
}

TEST(PlanPropertiesTest, ZonesWithoutTheSwitchedBranchKeepTheirIdAndBuses) {
  check_random_networks([](RandomNetwork& random, const PlannerOptions& options) {
    Planner planner(random.network, options);
    for (int step = 0; step < 20; ++step) {
      const NetworkPlan before = planner.get_plan();
      const Id switched_id = random.switch_random_element();
      auto actual = list_owned_buses(planner.replan_network(random.network));
      // Switching a link can merge or split a whole linked group, which may extend beyond the zones at its ends.
      if (std::ranges::count(random.network.links, switched_id, &Link::id) > 0) {
        continue;
      }
      auto expected = list_owned_buses(before);
      visit_zones(before, [&](const PlannedFeeder&, const ZonePlan& zone) {
        if (std::ranges::count(zone.branches, switched_id, &PlanBranch::id) == 0) {
          EXPECT_EQ(actual[zone.id], expected[zone.id]) << "zone " << zone.id;
        }
      });
    }
  });
}

TEST(PlanPropertiesTest, CodecRestoresEveryPlan) {
  check_random_networks([](const RandomNetwork& random, const PlannerOptions& options) {
    for (const auto& feeder : plan_network(random.network, options).get_feeder_plans()) {
      EXPECT_EQ(decode_feeder_plan(encode_feeder_plan(*feeder)), *feeder);
    }
  });
}

}  // namespace
}  // namespace gridse::grid::planning_test
