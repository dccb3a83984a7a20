#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

struct EventsTest : ServiceTest {
  // Expects one event for each snapshot after `after_id`, and returns the statuses.
  std::vector<std::string> list_statuses(const Exchange& stream, SnapshotId after_id) {
    simulation.run_for(Duration(300));
    std::vector<std::string> statuses;
    for (const Json& event : stream.parse_events()) {
      after_id += cluster.period.count();
      EXPECT_EQ(event["snapshot_id"], after_id);
      statuses.push_back(event["status"]);
    }
    return statuses;
  }

  std::vector<std::string> publish_around_two_skips() {
    publish_snapshot();
    simulation.run_for(2 * cluster.period);
    publish_snapshot();
    return {"published", "skipped", "skipped", "published"};
  }

  SnapshotId first_id = publish_snapshot();
};

TEST_F(EventsTest, DeliversEveryOutcomeWithoutNotices) {
  const Exchange& stream = send_request({.target = "/v1/events"}, 1);
  lose_messages([](const auto& receiver, const auto&) { return receiver == "gateway-1"; });
  const auto expected_statuses = publish_around_two_skips();
  EXPECT_EQ(list_statuses(stream, first_id), expected_statuses);
}

TEST_F(EventsTest, LastEventIdResumesOnRestartedGateway) {
  const auto expected_statuses = publish_around_two_skips();
  start_gateway(1);
  const Exchange& stream =
      send_request({.target = "/v1/events?after=0", .headers = {{"Last-Event-ID", std::to_string(first_id)}}}, 1);
  EXPECT_EQ(list_statuses(stream, first_id), expected_statuses);
}

TEST_F(EventsTest, StalledClientQueuesOneEventAndMissesNone) {
  Exchange& stream = send_request({.target = "/v1/events?values=true"});
  simulation.run_for(Duration(10));
  stream.is_stalled = true;
  const auto expected_statuses = publish_around_two_skips();
  EXPECT_EQ(stream.parse_events().size(), 1);
  stream.is_stalled = false;
  stream.on_drain();
  EXPECT_EQ(list_statuses(stream, first_id), expected_statuses);
  EXPECT_EQ(stream.parse_events().back(), get_json("/v1/estimates/latest"));
}

TEST_F(EventsTest, OutageYieldsOneSkipPerSnapshot) {
  constexpr int kSkipCount = 600;
  const std::vector<protocol::NodeDescription> coordinators = cluster.get_nodes(protocol::NodeRole::kCoordinator);
  for (const protocol::NodeDescription& node : coordinators) {
    simulation.get_node(node.name).kill();
  }
  simulation.run_for((kSkipCount - 1) * cluster.period);
  start_node(coordinators.front());
  simulation.run_for(2 * cluster.period);
  // Only a frame tells a long outage from a step of the clocks.
  const SnapshotId skip_count = ((publish_snapshot() - first_id) / cluster.period.count()) - 1;
  ASSERT_GE(skip_count, kSkipCount);
  std::vector<std::string> expected_statuses(skip_count, "skipped");
  expected_statuses.emplace_back("published");
  const Exchange& stream = send_request({.target = fmt::format("/v1/events?after={}", first_id)});
  EXPECT_EQ(list_statuses(stream, first_id), expected_statuses);
}

TEST_F(EventsTest, DisconnectedGatewayEndsStream) {
  const Exchange& stream = send_request({.target = "/v1/events"}, 1);
  lose_messages([](const auto& receiver, const auto&) { return receiver == "gateway-1"; });
  disconnect_etcd("gateway-1");
  EXPECT_TRUE(simulation.run_until([&] { return stream.is_finished; }, Duration(6000)));
  EXPECT_THAT(stream.body, testing::HasSubstr(R"("status":503)"));
  EXPECT_EQ(send_request({.target = "/v1/events"}, 1).status, 503);
}

}  // namespace
}  // namespace gridse::api
