#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

struct TopologyRouteTest : testing::Test, ServiceCluster {
  TopologyRouteTest() {
    cluster.retention = 2 * cluster.period;
    coordinator_options.plan_renewal_snapshot_count = 2;
    coordinator_options.archive_record_count = 2;
    coordinator_options.inline_update_byte_limit = 0;
    start_services(network.get_network());
  }

  // Transfers the far half of the second feeder to the first through the tie, or back.
  void post_transfer(bool is_transferred, std::int64_t effective_time_ms) {
    const Id line_id = ThreeFeederNetwork::get_line_id(1, ThreeFeederNetwork::kBusesPerFeeder / 2);
    const Json lines = {{{"id", ThreeFeederNetwork::kTieId}, {"from_status", is_transferred ? 1 : 0}},
                        {{"id", line_id}, {"from_status", is_transferred ? 0 : 1}}};
    const Json request = {{"request_id", std::to_string(simulation.get_time_ms())},
                          {"effective_time_ms", effective_time_ms},
                          {"update", {{"line", lines}}}};
    ASSERT_EQ(post_body("/v1/topology/changes", request.dump()).status, 200);
  }

  // Restarts the gateway first, so that no cache answers.
  std::vector<std::string> read_version(int version) {
    start_gateway(1);
    std::vector<std::string> bodies;
    for (const char* query : {"", "?bus=5", "?area=0", "?area=1", "?zone=999999", "?bus=999999"}) {
      bodies.push_back(send_request({.target = fmt::format("/v1/topology/{}{}", version, query)}, 1).body);
    }
    return bodies;
  }
};

TEST_F(TopologyRouteTest, VersionReadsTheSameBeforeItIsPlannedAndAfterItsPlansExpire) {
  post_transfer(true, publish_snapshot() + 1);
  const std::vector<std::string> unplanned = read_version(2);
  EXPECT_NE(Json::parse(unplanned.front()).at("zones"), get_json("/v1/topology/1").at("zones"));
  const SnapshotId snapshot_id = publish_snapshot();
  EXPECT_EQ(read_version(2), unplanned);
  post_transfer(false, snapshot_id + 1);
  for (int count = 0; count < 12; ++count) {
    publish_snapshot();
    EXPECT_EQ(read_version(2), unplanned);
  }
}

TEST_F(TopologyRouteTest, VersionsThatNoSnapshotUsesHaveTheirOwnZonesAndNetworks) {
  const SnapshotId snapshot_id = publish_snapshot();
  for (int version = 2; version < 10; ++version) {
    post_transfer(version % 2 == 0, snapshot_id + 1);
  }
  publish_snapshot();
  const auto read_state = [this](int version) {
    return std::pair(get_json(fmt::format("/v1/topology/{}", version)).at("zones"),
                     get_json(fmt::format("/v1/topology/{}/network", version)));
  };
  EXPECT_NE(read_state(1).first, read_state(2).first);
  for (int version = 3; version < 10; ++version) {
    EXPECT_EQ(read_state(version), read_state(version - 2)) << version;
  }
}

TEST_F(TopologyRouteTest, NextEventNamesTheEstimatesThatALateChangeMissed) {
  const SnapshotId first_id = publish_snapshot();
  const SnapshotId second_id = publish_snapshot();
  const Exchange& labels = send_request({.target = "/v1/events"});
  const Exchange& values = send_request({.target = "/v1/events?values=true"}, 1);
  post_transfer(true, second_id - 1);
  post_transfer(false, first_id - 1);
  publish_snapshot();
  const SnapshotId fourth_id = publish_snapshot();
  post_transfer(true, fourth_id);
  simulation.run_for(2 * cluster.period);
  for (const Exchange* stream : {&labels, &values}) {
    const std::vector<Json> events = stream->parse_events();
    ASSERT_EQ(events.size(), 3);
    EXPECT_EQ(events[0].at("too_late_for"), Json({{"first_snapshot_id", first_id}, {"last_snapshot_id", second_id}}));
    EXPECT_FALSE(events[1].contains("too_late_for"));
    EXPECT_EQ(events[2].at("status"), "skipped");
    EXPECT_EQ(events[2].at("too_late_for"), Json({{"first_snapshot_id", fourth_id}, {"last_snapshot_id", fourth_id}}));
  }
}

}  // namespace
}  // namespace gridse::api
