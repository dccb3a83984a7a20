#include "ingest/switching_graph.h"

#include <gmock/gmock.h>

namespace gridse::ingest {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The source's node 1 supplies node 2 through transformer 10. Lines 11 and 12 lead on to nodes 3 and 4, and line 13
// from node 2 to node 5. The tie 14 joins nodes 4 and 5, and is open. Load 20 + N is at node N. Sensor 100 + ID
// measures each element, at its first terminal, and the voltages of nodes 1 and 5.
class SwitchingGraphTest : public testing::Test {
 protected:
  SwitchingGraphTest() {
    grid::Network network;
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
  std::vector<Id> apply_change(const grid::ElementChange& change) {
    graph_->apply_change({change});
    std::vector<Id> ids;
    for (const Index point : graph_->take_affected_points()) ids.push_back(map_.points[point].element_id - 100);
    return ids;
  }

  PointMap map_;
  std::optional<SwitchingGraph> graph_;
};

TEST_F(SwitchingGraphTest, SwitchAffectsThePathToTheSourceAndWhatItDisconnects) {
  EXPECT_THAT(apply_change({.id = 12, .statuses = {false}}), ElementsAre(5, 10, 11, 12, 24));
  EXPECT_THAT(apply_change({.id = 12, .statuses = {false}}), IsEmpty());
  EXPECT_THAT(apply_change({.id = 12, .statuses = {true}}), ElementsAre(5, 10, 11, 12, 24));
  EXPECT_THAT(apply_change({.id = 25, .statuses = {false}}), ElementsAre(5, 10, 13, 25));
}

TEST_F(SwitchingGraphTest, TieAffectsItsRingButNoLoad) {
  EXPECT_THAT(apply_change({.id = 14, .statuses = {true}}), ElementsAre(5, 10, 11, 12, 13));
  EXPECT_THAT(apply_change({.id = 23, .statuses = {false}}), ElementsAre(5, 10, 11, 12, 13, 23));
}

TEST_F(SwitchingGraphTest, TapAffectsOnlyTheVoltagesBehindIt) {
  EXPECT_THAT(apply_change({.id = 10, .tap_pos = 1}), ElementsAre(5));
  EXPECT_THAT(apply_change({.id = 99, .tap_pos = 1}), IsEmpty());
}

}  // namespace
}  // namespace gridse::ingest
