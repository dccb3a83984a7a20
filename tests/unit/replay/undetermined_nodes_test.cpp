#include "replay/undetermined_nodes.h"

#include <gmock/gmock.h>

namespace gridse::replay {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A chain of the nodes 0 to 4 and an open line from 4 to 0. The line from node N has the ID 10 + N, and its appliance
// 20 + N: a source at node 0, and a load at the others.
class UndeterminedNodesTest : public testing::Test {
 protected:
  static constexpr Id kNodeCount = 5;

  UndeterminedNodesTest() {
    for (Id id = 0; id < kNodeCount; ++id) {
      network_.nodes.push_back({.id = id});
      network_.lines.push_back(
          {.id = 10 + id, .from_node = id, .to_node = (id + 1) % kNodeCount, .to_status = id + 1 < kNodeCount});
      if (id > 0) network_.sym_loads.push_back({.id = 20 + id, .node = id});
    }
    network_.sources.push_back({.id = 20, .node = 0});
  }

  // A sensor of a node measures its voltage, and any other a power.
  std::vector<Id> list_undetermined_nodes(const std::vector<Id>& measured_ids,
                                          const grid::TopologyChange& change = {}) {
    network_.sensors = {{.id = 99, .measured_object = 4}};
    for (const Id id : measured_ids) {
      network_.sensors.push_back(
          {.id = 100 + id,
           .component = id < kNodeCount ? grid::Component::kSymVoltageSensor : grid::Component::kSymPowerSensor,
           .measured_object = id});
    }
    std::vector<bool> has_reading(network_.sensors.size(), true);
    has_reading[0] = false;
    const std::vector<bool> flags =
        find_undetermined_nodes(network_, grid::ElementIndex(network_), change, has_reading);
    std::vector<Id> ids;
    for (Id id = 0; id < kNodeCount; ++id) {
      if (flags[id]) ids.push_back(id);
    }
    return ids;
  }

  grid::Network network_;
};

TEST_F(UndeterminedNodesTest, OneVoltageAndAllLoadsDetermineAllNodes) {
  EXPECT_THAT(list_undetermined_nodes({0, 21, 22, 23, 24}), IsEmpty());
  EXPECT_THAT(list_undetermined_nodes({21, 22, 23, 24}), ElementsAre(0, 1, 2, 3, 4));
}

TEST_F(UndeterminedNodesTest, FlowsExtendAVoltageOnlyWithoutAGap) {
  EXPECT_THAT(list_undetermined_nodes({0, 10, 12}), ElementsAre(2, 3, 4));
  EXPECT_THAT(list_undetermined_nodes({0, 10, 21, 12}), ElementsAre(4));
}

TEST_F(UndeterminedNodesTest, VoltagesAtBothEndsReplaceAFlow) {
  EXPECT_THAT(list_undetermined_nodes({0, 3, 21, 22}), ElementsAre(4));
}

TEST_F(UndeterminedNodesTest, SwitchStatesOfTheSnapshotApply) {
  EXPECT_THAT(list_undetermined_nodes({0, 1, 2, 14}), ElementsAre(3, 4));
  EXPECT_THAT(list_undetermined_nodes({0, 1, 2, 14}, {{.id = 14, .statuses = {std::nullopt, true}}}), ElementsAre(3));
  EXPECT_THAT(list_undetermined_nodes({0, 1, 2}, {{.id = 22, .statuses = {false}}}), ElementsAre(4));
}

}  // namespace
}  // namespace gridse::replay
