// All gateways are slow, or those of one area among two.

#include <ranges>

#include "unit/api/substation_cluster.h"

namespace gridse::api {
namespace {

class AreaOverloadTest : public testing::Test, public SubstationCluster {
 protected:
  // Follows the events of `filter` on both gateways of area 1.
  void read_through_slow_gateways(const std::string& filter) {
    cluster = protocol::describe_test_cluster(protocol::kDefaultPeriod, 3, /*gateway_count=*/4);
    start_substations(make_network({0, 1, 2, 3}), 2 * kSubstationBusCount);
    for (const int gateway : {2, 3}) {
      start_request({.target = "/v1/events?values=true" + filter}, gateway);
    }
    publish_snapshots(2);
    simulation.get_fault_model().get_compute_duration = [](const std::string& name) {
      return Duration(name == "gateway-2" || name == "gateway-3" ? 800 : 1);
    };
    publish_snapshots(12);
  }

  bool has_stale_zone(int area) {
    return send_request({.target = fmt::format("/v1/estimates/latest?table=zones&area={}", area)})
               .body.find("\"stale\"") != std::string::npos;
  }
};

TEST_F(AreaOverloadTest, OnlyTheAreaOfTheSlowGatewaysIsShed) {
  read_through_slow_gateways("&area=1");
  EXPECT_FALSE(has_stale_zone(0));
  EXPECT_TRUE(has_stale_zone(1));
  EXPECT_THAT(get_json("/v1/status").at("problems").dump(), testing::HasSubstr("gateways are late: 1"));
}

TEST_F(AreaOverloadTest, ReaderOfOtherAreasCausesNoShedding) {
  read_through_slow_gateways("");
  EXPECT_FALSE(has_stale_zone(0));
  EXPECT_FALSE(has_stale_zone(1));
}

using GatewayOverloadTest = ServiceTest;

TEST_F(GatewayOverloadTest, SubscribersGetSkipsInsteadOfLateEstimates) {
  const Exchange& subscription = start_request({.target = "/v1/events?values=true"}, 0);
  start_request({.target = "/v1/events?values=true"}, 1);
  const auto count_published = [&](int snapshot_count) {
    for (int count = 0; count < snapshot_count; ++count) {
      const SnapshotId snapshot_id = begin_snapshot();
      for (const auto& [stream, sensor_ids] : network.get_network().streams) {
        post_body(fmt::format("/v1/snapshots/{}/streams/{}", snapshot_id, stream),
                  grid::encode_binary_frame(network.make_frame(stream, snapshot_id)));
      }
    }
    const std::vector<Json> events = subscription.parse_events();
    return std::ranges::count_if(events | std::views::reverse | std::views::take(snapshot_count),
                                 [](const Json& event) { return event.at("status") == "published"; });
  };
  ASSERT_GT(count_published(2), 0);
  SnapshotId proposed_id = 0;
  lose_messages([&](const std::string&, const protocol::Envelope& message) {
    proposed_id = std::max(proposed_id, message.proposed_publication().publication().snapshot_id());
    return false;
  });
  // Only the tasks that follow a proposal are slow, so the frames are decoded in time.
  simulation.get_fault_model().get_compute_duration = [&](const std::string& name) {
    return Duration(
        name.starts_with("gateway") && cluster.round_down_to_snapshot(simulation.get_time_ms()) == proposed_id ? 800
                                                                                                               : 1);
  };
  count_published(5);
  EXPECT_EQ(count_published(12), 0);
  EXPECT_THAT(subscription.body, testing::HasSubstr("no gateway had encoded the estimate"));
  simulation.get_fault_model() = {};
  count_published(3);
  EXPECT_EQ(count_published(3), 3);
}

}  // namespace
}  // namespace gridse::api
