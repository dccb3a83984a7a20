#include "telemetry/switching_graph.h"

#include <gmock/gmock.h>

namespace gridse::telemetry {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The source's node 1 supplies node 2 through transformer 10. Lines 11 and 12 lead on to nodes 3 and 4, and line 13
// from node 2 to node 5. The tie 14 joins nodes 4 and 5, and is open. Load 20 + N is at node N. Sensor 100 + ID
// measures each element, at its first terminal, and the voltages of nodes 1 and 5.
class SwitchingGraphTest : public testing::Test {
 protected:
  SwitchingGraphTest() {
    grid::Network& network = network_;
    for (Id node = 1; node <= 5; ++node) network.nodes.push_back({node, 10'000});
    network.sources = {{9, 1}};
    network.transformers = {{10, 1, 2}};
    network.lines = {{11, 2, 3}, {12, 3, 4}, {13, 2, 5}, {14, 4, 5, false}};
    const auto add_sensor = [&](Id id, grid::TerminalType type) {
      const bool is_voltage = type == grid::TerminalType::kNode;
      const auto component = is_voltage ? grid::Component::kSymVoltageSensor : grid::Component::kSymPowerSensor;
      network.sensors.push_back({100 + id, component, id, type});
      map_.points.push_back({.element_id = id + 100,
                             .kind = is_voltage ? PointKind::kVoltage : PointKind::kActivePower,
                             .hold = HoldRule()});
    };
    for (const Id node : {1, 5}) add_sensor(node, grid::TerminalType::kNode);
    for (Id branch = 10; branch <= 13; ++branch) add_sensor(branch, grid::TerminalType::kBranchFrom);
    for (Id node = 3; node <= 5; ++node) {
      network.sym_loads.push_back({20 + node, node});
      add_sensor(20 + node, grid::TerminalType::kLoad);
    }
    graph_.emplace(IndexedNetwork(network), map_);
  }

  // Returns the IDs of the affected sensors' elements.
  std::vector<Id> list_elements(const SwitchingGraph::AffectedPoints& affected) const {
    std::vector<Id> ids;
    ids.reserve(affected.points.size());
    for (const Index point : affected.points) ids.push_back(map_.points[point].element_id - 100);
    return ids;
  }
  std::vector<Id> apply_change(const grid::ElementChange& change) {
    graph_->apply_change({change}, ++time_ms_);
    return list_elements(graph_->take_affected_points(0));
  }
  std::vector<Id> activate_network() {
    return list_elements(graph_->replace_network({IndexedNetwork(network_), map_}, ++time_ms_));
  }

  grid::Network network_;
  std::int64_t time_ms_ = 1000;
  PointMap map_;
  std::optional<SwitchingGraph> graph_;
};

TEST_F(SwitchingGraphTest, NodesDependOnTheSwitchesThatAloneCanSupplyThem) {
  using testing::Pair;
  EXPECT_THAT(graph_->find_dependent_nodes({11}), ElementsAre(Pair(3, 4)));
  EXPECT_THAT(graph_->find_dependent_nodes({10}), ElementsAre(Pair(2, 5)));
  EXPECT_THAT(graph_->find_dependent_nodes({14}), ElementsAre(Pair(4, 5)));
  EXPECT_THAT(graph_->find_dependent_nodes({13, 23, 99}), ElementsAre(Pair(3, 3), Pair(5, 5)));
  apply_change({11, grid::Component::kLine, {false}});
  EXPECT_THAT(graph_->find_dependent_nodes({11}), ElementsAre(Pair(3, 4)));
  EXPECT_THAT(graph_->find_dependent_nodes({12}), IsEmpty());
}

TEST_F(SwitchingGraphTest, SwitchAffectsThePathToTheSourceAndWhatItDisconnects) {
  EXPECT_THAT(apply_change({.id = 12, .statuses = {false}}), ElementsAre(1, 5, 10, 11, 12, 24));
  EXPECT_THAT(apply_change({.id = 12, .statuses = {false}}), IsEmpty());
  EXPECT_THAT(apply_change({.id = 12, .statuses = {true}}), ElementsAre(1, 5, 10, 11, 12, 24));
  EXPECT_THAT(apply_change({.id = 25, .statuses = {false}}), ElementsAre(1, 5, 10, 13, 25));
}

TEST_F(SwitchingGraphTest, TieAffectsItsRingButNoLoad) {
  EXPECT_THAT(apply_change({.id = 14, .statuses = {true}}), ElementsAre(1, 5, 10, 11, 12, 13));
  EXPECT_THAT(apply_change({.id = 23, .statuses = {false}}), ElementsAre(1, 5, 10, 11, 12, 13, 23));
}

TEST_F(SwitchingGraphTest, TapAffectsTheVoltagesAndItsOwnFlow) {
  EXPECT_THAT(apply_change({.id = 10, .tap_pos = 1}), ElementsAre(1, 5, 10));
  EXPECT_THAT(apply_change({.id = 99, .tap_pos = 1}), IsEmpty());
}

TEST_F(SwitchingGraphTest, TapAffectsTheFlowOfAParallelTransformer) {
  network_.transformers.push_back({15, 1, 2});
  activate_network();
  EXPECT_THAT(apply_change({.id = 15, .tap_pos = 1}), ElementsAre(1, 5, 10));
}

TEST_F(SwitchingGraphTest, OpeningATransformerAffectsTheVoltagesOfItsSupplySide) {
  network_.nodes.push_back({6, 690});
  network_.transformers.push_back({15, 5, 6});
  activate_network();
  EXPECT_THAT(apply_change({.id = 15, .statuses = {false}}), ElementsAre(1, 5, 10, 13));
}

TEST_F(SwitchingGraphTest, ChangeInAnotherIslandAffectsNothing) {
  network_.nodes.push_back({6, 10'000});
  network_.sources.push_back({8, 6});
  EXPECT_THAT(activate_network(), IsEmpty());
  EXPECT_THAT(apply_change({.id = 8, .statuses = {false}}), IsEmpty());
}

TEST_F(SwitchingGraphTest, ActivationAffectsWhatItMovesButNotWhatItCorrects) {
  network_.lines[0].r1 = 2;
  EXPECT_THAT(activate_network(), IsEmpty());
  network_.sym_loads[1].node = 3;
  EXPECT_THAT(activate_network(), ElementsAre(1, 5, 10, 11, 12, 24));
  network_.sensors.back().measured_object = 23;
  EXPECT_THAT(activate_network(), ElementsAre(25));
}

TEST_F(SwitchingGraphTest, LateReportIsEvaluatedWithTheChangesThatFollowedIt) {
  apply_change({.id = 14, .statuses = {true}});
  graph_->apply_change({{.id = 12, .statuses = {false}}}, 500);
  const SwitchingGraph::AffectedPoints affected = graph_->take_affected_points(0);
  EXPECT_THAT(list_elements(affected), testing::Contains(24));
  EXPECT_THAT(affected.time, testing::FieldsAre(500, time_ms_));
}

TEST_F(SwitchingGraphTest, OpeningOnePoleOfASwitchAffectsTheLoadsBehindIt) {
  network_.lines.insert(network_.lines.end(), {{15, 3, 4}, {16, 3, 4}});
  const auto make_pole = [](grid::Conductor phase) { return grid::Wiring{{{{phase}}, {{phase}}}}; };
  network_.wirings = grid::WiringTable({{12, make_pole(1)}, {15, make_pole(2)}, {16, make_pole(3)}});
  graph_.emplace(IndexedNetwork(network_), map_);
  const std::vector<Id> ids = apply_change({15, grid::Component::kLine, {false}});
  EXPECT_THAT(ids, testing::Contains(24));
  EXPECT_THAT(ids, testing::Not(testing::Contains(23)));
  // Each phase still reaches the load while another line is switched.
  graph_.emplace(IndexedNetwork(network_), map_);
  EXPECT_THAT(apply_change({13, grid::Component::kLine, {false}}), testing::Not(testing::Contains(24)));
}

TEST_F(SwitchingGraphTest, LoadBehindTwoPolesNeedsNoThirdPhase) {
  network_.lines.push_back({15, 3, 4});
  const auto make_pole = [](grid::Conductor phase) { return grid::Wiring{{{{phase}}, {{phase}}}}; };
  network_.wirings = grid::WiringTable({{12, make_pole(1)}, {15, make_pole(3)}});
  for (const auto& [line_id, count] : {std::pair(13, 0), {11, 1}, {12, 1}, {15, 1}}) {
    graph_.emplace(IndexedNetwork(network_), map_);
    EXPECT_THAT(apply_change({line_id, grid::Component::kLine, {false}}), testing::Contains(24).Times(count))
        << line_id;
  }
}

}  // namespace
}  // namespace gridse::telemetry
