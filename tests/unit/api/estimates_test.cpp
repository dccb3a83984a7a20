#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

using testing::Each;
using testing::HasSubstr;

using EstimatesTest = ServiceTest;

std::string make_target(SnapshotId snapshot_id, std::string_view suffix = "") {
  return fmt::format("/v1/estimates/{}{}", snapshot_id, suffix);
}

TEST_F(EstimatesTest, DistinguishesUndecidedSkippedAndPublished) {
  EXPECT_EQ(send_request({.target = "/v1/estimates/latest"}).status, 404);
  const SnapshotId published_id = publish_snapshot();
  const SnapshotId next_id = published_id + cluster.period.count();
  EXPECT_THAT(send_request({.target = make_target(next_id)}).body, HasSubstr("undecided"));
  EXPECT_EQ(get_json(make_target(next_id, "?wait_ms=10000"))["status"], "skipped");
  EXPECT_EQ(send_request({.target = make_target(next_id, "/audit")}).status, 409);
  EXPECT_EQ(get_json("/v1/estimates/latest")["snapshot_id"], published_id);
  EXPECT_EQ(send_request({.target = make_target(0)}).status, 404);
}

TEST_F(EstimatesTest, EncodesTheFirstResponseOfAWaitingReaderDuringTheCommit) {
  protocol::FaultModel& faults = simulation.get_fault_model();
  faults.get_compute_duration = [](const std::string& name) { return Duration(name == "gateway-1" ? 30 : 1); };
  faults.get_transaction_delays = [](auto&&...) {
    return protocol::FaultModel::TransactionDelays{.request = Duration(200)};
  };
  const SnapshotId next_id = cluster.round_up_to_snapshot(simulation.get_time_ms() + 1);
  const Exchange& exchange = start_request({.target = make_target(next_id, "?wait_ms=10000")}, 1);
  ASSERT_EQ(publish_snapshot(), next_id);
  simulation.run_for(Duration(10));
  EXPECT_EQ(exchange.status, 200);
}

TEST_F(EstimatesTest, ListsEveryBusOnceInAscendingOrder) {
  std::vector<Id> expected_ids;
  for (const grid::Node& node : network.get_network().nodes) {
    expected_ids.push_back(node.id);
  }
  EXPECT_EQ(get_json(make_target(publish_snapshot()))["buses"]["id"], expected_ids);
}

TEST_F(EstimatesTest, BytesSurviveSwitchingArchivingAndRestart) {
  const std::string target = make_target(publish_snapshot());
  const std::string expected_body = send_request({.target = target}).body;
  open_line(ThreeFeederNetwork::get_line_id(0, 100));
  const auto& entries = simulation.get_key_value_store().get_entries();
  const std::string prefix = "gridse/commit/archive/";
  ASSERT_TRUE(simulation.run_until([&] { return entries.lower_bound(prefix)->first.starts_with(prefix); },
                                   std::chrono::hours(10)));
  start_gateway(1);
  EXPECT_EQ(send_request({.target = target}, 1).body, expected_body);
}

TEST_F(EstimatesTest, LatestIsCurrentOnGatewayThatMissedNotice) {
  publish_snapshot();
  lose_messages(
      [](const auto& receiver, const auto& message) { return receiver == "gateway-1" && !message.has_store(); });
  const SnapshotId snapshot_id = publish_snapshot();
  EXPECT_EQ(send_request({.target = "/v1/estimates/latest"}, 1).parse_body()["snapshot_id"], snapshot_id);
}

TEST_F(EstimatesTest, GatewayWithoutEtcdServesOnlyOutcomesThatItKnows) {
  const SnapshotId snapshot_id = publish_snapshot();
  disconnect_etcd("gateway-0");
  EXPECT_EQ(send_request({.target = "/v1/estimates/latest"}).status, 503);
  EXPECT_EQ(send_request({.target = make_target(snapshot_id + (10 * cluster.period.count()))}).status, 503);
  EXPECT_EQ(send_request({.target = make_target(snapshot_id)}).status, 200);
}

TEST_F(EstimatesTest, ShardCopiesReplaceStoreReadsAndGiveTheSameBytes) {
  std::map<std::string, std::map<SnapshotId, std::set<Digest>>> received_digests;
  lose_messages([&](const auto& receiver, const protocol::Envelope& message) {
    for (const protocol::Blob& blob : message.store().get_reply().blobs()) {
      received_digests[receiver][blob.reference().snapshot_id()].insert(blob.reference().digest());
    }
    return false;
  });
  const SnapshotId snapshot_id = publish_snapshot();
  const std::string body = send_request({.target = make_target(snapshot_id)}, 0).body;
  EXPECT_EQ(received_digests["gateway-0"][snapshot_id].size(), 1);  // A feeder without sensors has no gateway.
  start_gateway(1);
  EXPECT_EQ(send_request({.target = make_target(snapshot_id)}, 1).body, body);
  EXPECT_GT(received_digests["gateway-1"][snapshot_id].size(), 2);
}

TEST_F(EstimatesTest, UnreadableBlobsGive503UntilStoresAnswer) {
  const std::string target = make_target(publish_snapshot());
  lose_messages([](const auto& receiver, const auto&) { return receiver == "gateway-1"; });
  EXPECT_EQ(send_request({.target = target}, 1).status, 503);
  lose_messages([](const auto&, const auto&) { return false; });
  EXPECT_EQ(send_request({.target = target}, 1).status, 200);
}

TEST_F(EstimatesTest, FilterReadsOnlyOneShard) {
  const SnapshotId snapshot_id = publish_snapshot();
  int blob_count = 0;
  lose_messages([&](const auto& receiver, const protocol::Envelope& message) {
    for (const protocol::Blob& blob : message.store().get_reply().blobs()) {
      blob_count += receiver == "gateway-1" && blob.reference().snapshot_id() == snapshot_id ? 1 : 0;
    }
    return false;
  });
  for (const int position : {5, 120}) {
    const Id bus_id = ThreeFeederNetwork::get_node_id(2, position);
    const Json estimate =
        send_request({.target = make_target(snapshot_id, fmt::format("?bus={}", bus_id))}, 1).parse_body();
    EXPECT_EQ(estimate["buses"]["id"], Json::array({bus_id}));
    EXPECT_EQ(estimate["zones"].size(), 1);
  }
  EXPECT_EQ(blob_count, 1);
}

TEST_F(EstimatesTest, StaleFeederHasNoValues) {
  const SnapshotId fresh_id = publish_snapshot();
  const Id feeder_id = get_json(make_target(fresh_id))["zones"].back()["feeder_id"];
  // Replaces a batch by a copy without the feeder's report, so that the other feeders in it stay fresh.
  lose_messages([this, feeder_id](const auto& receiver, protocol::Envelope message) {
    auto& reports = *message.mutable_shard_batch()->mutable_reports();
    const auto report = std::ranges::find(reports, feeder_id, &protocol::ShardReport::feeder_id);
    if (report == reports.end()) {
      return false;
    }
    reports.erase(report);
    simulation.get_node("worker-0").send_message(receiver, message);
    return true;
  });
  const SnapshotId stale_id = publish_snapshot();
  const std::string query = fmt::format("?feeder={}", feeder_id);
  const Json estimate = get_json(make_target(stale_id, query));
  ASSERT_EQ(estimate["status"], "published") << estimate;
  EXPECT_EQ(estimate["zones"][0]["status"], "stale");
  EXPECT_EQ(estimate["zones"][0]["last_fresh_snapshot_id"], fresh_id);
  EXPECT_EQ(estimate["buses"]["id"].size(), ThreeFeederNetwork::kBusesPerFeeder);
  EXPECT_THAT(estimate["buses"]["status"], Each("stale"));
  EXPECT_THAT(estimate["buses"]["u_pu"], Each(Json()));
  EXPECT_THAT(get_json(make_target(stale_id, "/flows" + query))["branches"]["p_from"], Each(Json()));

  const Json history =
      get_json(fmt::format("/v1/buses/{}/history?from={}", estimate["buses"]["id"].back().dump(), fresh_id));
  EXPECT_EQ(history["history"]["status"], Json({"estimated", "stale"}));

  const Json busbar_zone_id = get_json(make_target(stale_id))["buses"]["zone_id"][0];
  const Json neighbor = get_json(make_target(stale_id, "/zones/" + busbar_zone_id.dump()))["buses"];
  EXPECT_EQ(neighbor["id"].back(), estimate["buses"]["id"].front());
  EXPECT_EQ(neighbor["status"], Json({"estimated", "estimated", "estimated", "stale"}));
}

TEST_F(EstimatesTest, HistoryFollowsBusThroughSkipAndTransfer) {
  const Id bus_id = ThreeFeederNetwork::get_node_id(0, 125);
  const SnapshotId first_id = publish_snapshot();
  simulation.run_for(cluster.period);
  open_line(ThreeFeederNetwork::get_line_id(0, 100));
  publish_snapshot();
  post_body("/v1/topology/changes", R"({"request_id": "tie", "update": {"line": [{"id": 3, "from_status": 1}]}})");
  const SnapshotId last_id = publish_snapshot();

  const Json history = get_json(fmt::format("/v1/buses/{}/history?from={}", bus_id, first_id - 1))["history"];
  EXPECT_EQ(history["status"], Json({"estimated", "skipped", "deenergized", "estimated"}));
  EXPECT_EQ(history["topology_version"], Json({1, nullptr, 2, 3}));
  const Json first = get_json(make_target(first_id, fmt::format("?bus={}", bus_id)));
  const Json last = get_json(make_target(last_id, fmt::format("?bus={}", bus_id)));
  EXPECT_NE(first["zones"][0]["feeder_id"], last["zones"][0]["feeder_id"]);
  EXPECT_EQ(history["u_pu"], Json({first["buses"]["u_pu"][0], nullptr, 0, last["buses"]["u_pu"][0]}));
}

TEST_F(EstimatesTest, HistoryOfMorePagesThanItLoadsAtOnceIsCompleteOrFails) {
  std::vector<SnapshotId> expected_ids;
  std::vector<std::string> expected_statuses;
  for (int index = 0; index <= 800; ++index) {
    const bool has_frames = index % 100 == 0;
    expected_ids.push_back(has_frames ? publish_snapshot() : begin_snapshot());
    expected_statuses.emplace_back(has_frames ? "estimated" : "skipped");
  }
  const std::string target =
      fmt::format("/v1/buses/{}/history?from={}", ThreeFeederNetwork::get_node_id(0, 10), expected_ids.front());
  const Json history = get_json(target)["history"];
  EXPECT_EQ(history["snapshot_id"], Json(expected_ids));
  EXPECT_EQ(history["status"], Json(expected_statuses));

  lose_messages([lost_id = expected_ids[300]](const std::string&, const protocol::Envelope& message) {
    return std::ranges::count(message.store().get_request().references(), lost_id,
                              &protocol::BlobReference::snapshot_id) > 0;
  });
  EXPECT_EQ(send_request({.target = target}).status, 503);
}

TEST_F(EstimatesTest, HistoryEqualsTheEstimatesWhileFeedersAreSwitched) {
  std::vector<SnapshotId> snapshot_ids = {publish_snapshot()};
  for (int index = 0; index < 9; ++index) {
    open_line(ThreeFeederNetwork::get_line_id(index % 3, 120 - (10 * index)));
    snapshot_ids.push_back(publish_snapshot());
  }
  for (const Id bus_id : {ThreeFeederNetwork::get_node_id(0, 10), ThreeFeederNetwork::get_node_id(1, 95)}) {
    const Json history = get_json(fmt::format("/v1/buses/{}/history?from={}", bus_id, snapshot_ids[0]))["history"];
    ASSERT_EQ(history["snapshot_id"], Json(snapshot_ids));
    for (std::size_t row = 0; row < snapshot_ids.size(); ++row) {
      const Json expected = get_json(make_target(snapshot_ids[row], fmt::format("?bus={}", bus_id)))["buses"];
      for (const char* column : {"status", "u_pu", "u_angle", "u_sigma_pu"}) {
        EXPECT_EQ(history.at(column).at(row), expected.at(column).at(0)) << column << " in row " << row;
      }
    }
  }
}

}  // namespace
}  // namespace gridse::api
