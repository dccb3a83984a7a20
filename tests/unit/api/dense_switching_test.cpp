// Switching makes a network denser than the limit that applies to its file.

#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

using testing::HasSubstr;

class DenseSwitchingTest : public testing::Test, public ServiceCluster {
 protected:
  static constexpr int kMeshBusCount = 120;

  // Starts a cluster, and closes a tie between each two of the buses get_bus_id(0) to get_bus_id(kMeshBusCount - 1).
  void close_mesh(const std::function<Id(int)>& get_bus_id, const grid::PlannerOptions& options = {}) {
    for (int first = 0; first < kMeshBusCount; ++first) {
      for (int second = 0; second < first; ++second) {
        model_.lines.push_back({.id = tie_ids_.emplace_back(1'000'000 + tie_ids_.size()),
                                .from_node = get_bus_id(first),
                                .to_node = get_bus_id(second),
                                .from_status = false,
                                .r1 = 0.1});
      }
    }
    start_services(model_, options);
    set_ties(1);
  }

  void set_ties(int status) {
    Json change = {{"request_id", std::to_string(status)}};
    for (const Id id : tie_ids_) {
      change["update"]["line"].push_back({{"id", id}, {"from_status", status}});
    }
    ASSERT_EQ(post_body("/v1/topology/changes", change.dump()).status, 200);
  }

  Json read_next_outcome() { return get_json(fmt::format("/v1/estimates/{}?table=zones", publish_snapshot())); }

  bool is_stale(Id bus_id) {
    return get_json(fmt::format("/v1/estimates/latest?bus={}", bus_id)).at("zones").at(0).at("status") == "stale";
  }

  void expect_recovery() {
    set_ties(0);
    simulation.run_for(3 * cluster.period);
    EXPECT_THAT(read_next_outcome().at("zones").dump(), testing::Not(HasSubstr("stale")));
    EXPECT_THAT(get_json("/v1/status").at("problems").dump(), testing::Not(HasSubstr("too densely meshed")));
  }

  grid::Network model_ = network.get_network();
  std::vector<Id> tie_ids_;
};

TEST_F(DenseSwitchingTest, DenseFeederAloneIsStale) {
  close_mesh(std::bind_front(ThreeFeederNetwork::get_node_id, 2), {.target_zone_size = 20});
  ASSERT_EQ(read_next_outcome().at("status"), "published");
  EXPECT_TRUE(is_stale(ThreeFeederNetwork::get_node_id(2, 10)));
  EXPECT_FALSE(is_stale(ThreeFeederNetwork::get_node_id(1, 10)));
  expect_recovery();
}

TEST_F(DenseSwitchingTest, DenseBordersBetweenFeedersAreTheReasonOfTheSkip) {
  // Each of these buses is a feeder.
  for (int index = 0; index < kMeshBusCount; ++index) {
    model_.nodes.push_back({ThreeFeederNetwork::get_node_id(3, index), 10e3});
    model_.lines.push_back({.id = ThreeFeederNetwork::get_line_id(3, index),
                            .from_node = model_.nodes.front().id,
                            .to_node = model_.nodes.back().id,
                            .r1 = 0.1});
  }
  close_mesh(std::bind_front(ThreeFeederNetwork::get_node_id, 3), {.target_zone_size = 5});
  EXPECT_THAT(read_next_outcome().value("reason", ""), HasSubstr("too densely meshed"));
  EXPECT_THAT(get_json("/v1/status").at("problems").dump(), HasSubstr("(between the feeders)"));
  expect_recovery();
}

}  // namespace
}  // namespace gridse::api
