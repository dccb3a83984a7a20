// The alarm log on a simulated cluster.

#include "alarms/alarm_log.h"

#include <random>

#include "alarms/evaluation.h"
#include "cluster/record_codec.h"
#include "records/aggregate_keys.h"
#include "records/checkpoint.h"
#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

using namespace std::chrono_literals;
using alarms::Alarm;
using alarms::AlarmState;
using alarms::kAlarmsPerBlock;
using alarms::kClearedAlarmLimit;

constexpr SnapshotId kEndOfTimeMs = SnapshotId{1} << 50;

class AlarmLogTest : public testing::Test, public ServiceCluster {
 protected:
  // Follows next_before_ms to the last page.
  Json::array_t read_log(const std::string& query = "", int limit = 1000) {
    Json::array_t alarms;
    for (Json before_ms = kEndOfTimeMs; !before_ms.is_null();) {
      const Json page = get_json(fmt::format("/v1/alarms/log?limit={}&before={}{}", limit, before_ms.dump(), query));
      std::ranges::copy(page.at("alarms"), std::back_inserter(alarms));
      before_ms = page.at("next_before_ms");
    }
    return alarms;
  }

  std::vector<std::int64_t> read_log_ids(const std::string& query = "", int limit = 1000) {
    std::vector<std::int64_t> ids;
    for (const Json& alarm : read_log(query, limit)) ids.push_back(alarm.at("id"));
    return ids;
  }

  std::ptrdiff_t count_eviction_keys() {
    return std::ranges::count_if(simulation.get_key_value_store().get_entries(),
                                 [](const auto& entry) { return entry.first.starts_with(alarms::kEvictionKeyPrefix); });
  }

  template <typename Value>
  Value wait_for_result(const protocol::Future<Value>& future) {
    bool is_ready = false;
    future.on_ready([&is_ready](const auto&) { is_ready = true; });
    EXPECT_TRUE(simulation.run_until([&] { return is_ready; }, 100s));
    return future.get_value();
  }

  // Replaces gateway 1 by a process that only has the alarm log.
  void start_archiver() {
    protocol::SimulatedNode& node = simulation.start_node("gateway-1");
    node.add_role(make_membership_follower(node, cluster, protocol::NodeRole::kGateway));
    log_.emplace(node.add_role(std::make_unique<protocol::Reader>(node, cluster)));
  }

  void store_evictions(std::int64_t area, const AlarmState& batch) {
    const protocol::PutOperation put{alarms::get_eviction_key(area, batch.evaluated_snapshot_id()),
                                     protocol::encode_record(batch)};
    simulation.get_key_value_store().apply_transaction({.on_success = {put}});
  }

  static Alarm make_alarm(std::int64_t id, SnapshotId raised_id, SnapshotId cleared_id) {
    Alarm alarm;
    alarm.set_id(id);
    alarm.set_feeder_id(static_cast<Id>(id % 7));
    alarm.set_raised_snapshot_id(raised_id);
    alarm.set_cleared_snapshot_id(cleared_id);
    return alarm;
  }

  std::optional<alarms::AlarmLog> log_;
};

TEST_F(AlarmLogTest, KeepsEveryAlarmThroughRestartsBacklogsAndFailedBlobWrites) {
  start_services(network.get_network());
  send_request({"PUT", "/v1/alarms/settings", {}, net::share_bytes(R"({"delay_ms": 0})")});
  double voltage = 0;
  edit_frame = [&voltage](std::vector<grid::SensorUpdate>& frame) {
    for (grid::SensorUpdate& update : frame) {
      if (update.component == grid::Component::kSymVoltageSensor) update.phases[0].measured[0] = voltage;
    }
  };
  int cycle = 0;
  // Only blocks expire that late.
  lose_messages([&](const std::string& /*receiver*/, const protocol::Envelope& message) {
    const auto& blobs = message.store().put_request().blobs();
    return cycle < 180 && !blobs.empty() && blobs[0].reference().snapshot_id() > 2 * simulation.get_time_ms();
  });
  const std::size_t feeder_count = get_json("/v1/topology/1").at("feeders").size();
  std::vector<std::pair<SnapshotId, SnapshotId>> expected_times;
  std::set<std::int64_t> acknowledged_ids;
  for (; cycle < 300; ++cycle) {
    voltage = 10'800;
    const SnapshotId raised_id = publish_snapshot();
    voltage = 10'000;
    expected_times.insert(expected_times.begin(), feeder_count, {raised_id, publish_snapshot()});
    if (cycle % 5 == 4) {
      const std::int64_t id = get_json("/v1/alarms").at("alarms").at(0).at("id");
      EXPECT_EQ(post_body(fmt::format("/v1/alarms/{}/acknowledgement", id), "").status, 200);
      acknowledged_ids.insert(id);
    }
    if (cycle % 20 == 10) {
      start_gateway(1);
      start_gateway(0);
      simulation.run_for(cluster.period);
    }
  }
  simulation.run_for(5 * cluster.period);

  const Json::array_t logged = read_log();
  ASSERT_EQ(logged.size(), expected_times.size());
  for (std::size_t index = 0; index < logged.size(); ++index) {
    const Json& alarm = logged[index];
    ASSERT_EQ(alarm.at("id"), logged.size() - index);
    ASSERT_EQ(alarm.at("raised_snapshot_id"), expected_times[index].first);
    ASSERT_EQ(alarm.at("cleared_snapshot_id"), expected_times[index].second);
    ASSERT_EQ(alarm.at("acknowledged"), acknowledged_ids.contains(alarm.at("id")));
  }
  EXPECT_EQ(read_log("", 100), logged);
  const Json listed = get_json("/v1/alarms").at("alarms");
  EXPECT_EQ(listed.size(), kClearedAlarmLimit);
  EXPECT_THAT(listed.get<Json::array_t>(), testing::IsSubsetOf(logged));
  EXPECT_LT(count_eviction_keys() * feeder_count, kAlarmsPerBlock);
}

TEST_F(AlarmLogTest, AcknowledgementDuringTheEvictingEvaluationIsKept) {
  start_services(network.get_network());
  constexpr std::int64_t kArea = 5;
  constexpr std::int64_t kAlarmId = (kArea * alarms::kAlarmIdsPerArea) + 1;
  alarms::AlarmStore store(simulation.start_node("gateway-1"));
  AlarmState state;
  state.set_is_retired(true);
  state.set_last_alarm_id(kAlarmId);
  *state.add_cleared_alarms() = make_alarm(kAlarmId, 1000, 2000);
  wait_for_result(store.store_evaluation(kArea, {}, state));
  const alarms::StoredState stored =
      wait_for_result(store.read_state(alarms::get_area_key(kArea), alarms::Consistency::kLinearizable));

  const Json acknowledged = post_body(fmt::format("/v1/alarms/{}/acknowledgement", kAlarmId), "").parse_body();
  state.mutable_evicted_alarms()->Swap(state.mutable_cleared_alarms());
  state.set_evaluated_snapshot_id(3000);
  EXPECT_EQ(wait_for_result(store.store_evaluation(kArea, stored, state)).evicted_alarms_size(), 0);

  EXPECT_THAT(read_log(), testing::ElementsAre(acknowledged));
  EXPECT_THAT(get_json("/v1/alarms").at("alarms"), testing::IsEmpty());
}

TEST_F(AlarmLogTest, AcknowledgementsWriteLessThanTheStateAndAreAllListed) {
  start_services(network.get_network());
  constexpr std::int64_t kArea = 5;
  constexpr int kAlarmCount = 50;
  alarms::AlarmStore store(simulation.start_node("gateway-1"));
  AlarmState state;
  state.set_is_retired(true);
  for (int index = 1; index <= kAlarmCount; ++index) {
    state.set_last_alarm_id((kArea * alarms::kAlarmIdsPerArea) + index);
    Alarm& alarm = *state.add_cleared_alarms() = make_alarm(state.last_alarm_id(), 1000, 2000);
    alarm.mutable_element_ids()->Resize(1000, index);
  }
  wait_for_result(store.store_evaluation(kArea, {}, state));
  const auto read_state = [&] {
    return wait_for_result(store.read_state(alarms::get_area_key(kArea), alarms::Consistency::kLinearizable));
  };
  const alarms::StoredState unacknowledged = read_state();
  std::size_t written_byte_count = 0;
  simulation.get_fault_model().get_transaction_delays = [&](const auto& sender, const protocol::Transaction& write) {
    for (const protocol::Operation& operation : write.on_success) {
      const auto* put = std::get_if<protocol::PutOperation>(&operation);
      written_byte_count += put != nullptr && sender == "gateway-0" ? put->value.size() : 0;
    }
    return protocol::FaultModel::TransactionDelays();
  };

  Json::array_t acknowledged;
  for (const Alarm& alarm : state.cleared_alarms() | std::views::reverse) {
    acknowledged.push_back(post_body(fmt::format("/v1/alarms/{}/acknowledgement", alarm.id()), "").parse_body());
    EXPECT_EQ(acknowledged.back().at("acknowledged"), true);
  }
  EXPECT_LT(written_byte_count, state.ByteSizeLong());
  // An evaluation that has read the state before them neither conflicts with them nor removes them.
  wait_for_result(store.store_evaluation(kArea, unacknowledged, state));
  EXPECT_EQ(get_json("/v1/alarms").at("alarms"), acknowledged);
  EXPECT_EQ(read_log(), acknowledged);

  const alarms::StoredState merged = read_state();
  wait_for_result(store.store_evaluation(kArea, merged, merged.state));
  EXPECT_EQ(read_state().acknowledgements.open_alarms_size(), 0);
  EXPECT_EQ(read_log(), acknowledged);
}

TEST_F(AlarmLogTest, RangesAndPagesEqualAScanOfAllAlarms) {
  start_services(network.get_network());
  start_archiver();
  std::mt19937 random;
  std::vector<Alarm> all_alarms;
  constexpr int kBatchCount = 290;
  constexpr SnapshotId kStepMs = 10'000;
  for (int index = 1; index <= kBatchCount; ++index) {
    AlarmState batch;
    batch.set_evaluated_snapshot_id(protocol::Simulation::kStartTimeMs + (index * kStepMs));
    while (batch.evicted_alarms_size() < kAlarmsPerBlock * 3 / 5) {
      const SnapshotId cleared_id = batch.evaluated_snapshot_id() - (100 * (random() % 300));
      const SnapshotId duration_ms = 100 * (1 + (random() % (random() % 2000 == 0 ? 20'000 : 100)));
      *batch.add_evicted_alarms() =
          all_alarms.emplace_back(make_alarm(std::ssize(all_alarms) + 1, cleared_id - duration_ms, cleared_id));
    }
    // Area 0 fills more than one page of blocks.
    const std::int64_t area = index % 17 == 0 ? 1 : 0;
    store_evictions(area, batch);
    const auto results = wait_for_result(
        protocol::join_futures(std::vector{log_->archive_evicted_alarms(area), log_->archive_evicted_alarms(area)}));
    ASSERT_LE(std::ranges::count(results, true), 1);
  }
  EXPECT_EQ(count_eviction_keys(), 2);
  std::ranges::sort(all_alarms, std::greater(),
                    [](const Alarm& alarm) { return std::pair(alarm.raised_snapshot_id(), alarm.id()); });

  for (int round = 0; round < 12; ++round) {
    const SnapshotId from_ms =
        protocol::Simulation::kStartTimeMs + (round == 0 ? -kStepMs * kBatchCount : round * 26 * kStepMs);
    const SnapshotId to_ms = round == 0 ? kEndOfTimeMs : from_ms + (round % 3 * 4 * kStepMs);
    const bool has_filter = round % 2 == 0;
    std::vector<std::int64_t> expected_ids;
    for (const Alarm& alarm : all_alarms) {
      if (alarm.raised_snapshot_id() <= to_ms && alarm.cleared_snapshot_id() >= from_ms &&
          (!has_filter || alarm.feeder_id() == 3)) {
        expected_ids.push_back(alarm.id());
      }
    }
    const std::string query = fmt::format("&from={}&to={}{}", from_ms, to_ms, has_filter ? "&feeder=3" : "");
    EXPECT_THAT(expected_ids, testing::Not(testing::IsEmpty()));
    EXPECT_EQ(read_log_ids(query, round == 0 ? 1000 : 40), expected_ids) << query;
  }
}

TEST_F(AlarmLogTest, BlocksOutlastTheEstimatesAndExpireWithTheAggregates) {
  cluster.retention = 10s;
  cluster.aggregate_interval = 100ms;
  cluster.aggregate_retention = 60s;
  start_services(network.get_network());
  AlarmState batch;
  batch.set_evaluated_snapshot_id(publish_snapshot());
  for (int id = 1; id <= kAlarmsPerBlock; ++id) {
    *batch.add_evicted_alarms() = make_alarm(id, batch.evaluated_snapshot_id() - 1000, batch.evaluated_snapshot_id());
  }
  store_evictions(0, batch);
  start_archiver();
  ASSERT_TRUE(wait_for_result(log_->archive_evicted_alarms(0)));
  start_gateway(1);
  const auto publish_until = [&](Duration age) {
    while (publish_snapshot() < batch.evaluated_snapshot_id() + age.count()) {
    }
  };

  publish_until(68s);
  EXPECT_EQ(read_log_ids().size(), kAlarmsPerBlock);
  publish_until(110s);
  EXPECT_THAT(read_log_ids(), testing::IsEmpty());
}

TEST_F(AlarmLogTest, LostBlockIsReportedAndOmittedOnceItsLossIsAccepted) {
  do_all_nodes_answer_pings = true;
  start_services(network.get_network());
  start_archiver();
  for (int block = 0; block < 2; ++block) {
    AlarmState batch;
    batch.set_evaluated_snapshot_id(publish_snapshot());
    for (int id = 1; id <= kAlarmsPerBlock; ++id) {
      *batch.add_evicted_alarms() = make_alarm((block * kAlarmsPerBlock) + id, batch.evaluated_snapshot_id() - 1000,
                                               batch.evaluated_snapshot_id());
    }
    store_evictions(0, batch);
    ASSERT_TRUE(wait_for_result(log_->archive_evicted_alarms(0)));
  }
  const auto page = protocol::decode_record<protocol::AggregatePage>(
      simulation.get_key_value_store()
          .get_entries()
          .at(protocol::format_aggregate_key(protocol::kAlarmPagePrefix, 0))
          .value);
  std::vector<std::int64_t> expected_ids = read_log_ids();
  std::erase_if(expected_ids, [](std::int64_t id) { return id <= kAlarmsPerBlock; });
  ASSERT_EQ(expected_ids.size(), kAlarmsPerBlock);
  const protocol::AggregateBlock& lost_block = page.blocks(0);
  for (const auto& [name, disk] : disks) disk->corrupt_blob(lost_block.index());
  const auto expect_report = [&](bool is_accepted) {
    const Json status = get_json("/v1/status");
    EXPECT_EQ(status.at("unreadable_aggregates"), Json::array({{{"first_snapshot_id", lost_block.first_start_ms()},
                                                                {"last_snapshot_id", lost_block.last_start_ms()},
                                                                {"accepted", is_accepted}}}));
    EXPECT_EQ(status.at("problems").dump().find("logged alarms") == std::string::npos, is_accepted);
  };
  EXPECT_EQ(send_request({.target = "/v1/alarms/log"}).status, 503);
  simulation.run_for(30s);
  expect_report(/*is_accepted=*/false);

  // A starting gateway finds the loss without a failed read.
  for (const int gateway : {0, 1}) start_gateway(gateway);
  simulation.run_for(30s);
  expect_report(/*is_accepted=*/false);

  post_body(
      fmt::format("/v1/status/accepted-losses?from={}&to={}", lost_block.first_start_ms(), lost_block.last_start_ms()),
      "");
  expect_report(/*is_accepted=*/true);
  EXPECT_EQ(read_log_ids(), expected_ids);
  simulation.get_node("store-0").kill();
  EXPECT_EQ(read_log_ids(), expected_ids);
}

// Its backup command reads format 1, and would not copy the log's blocks.
TEST_F(AlarmLogTest, CheckpointIsRefusedByRelease040) {
  start_services(network.get_network());
  publish_snapshot();
  const Exchange& response = send_request({.target = "/v1/backup/checkpoint"});
  ASSERT_EQ(response.status, 200);
  EXPECT_THROW(parse_versioned_message<protocol::Checkpoint>(response.body, 1), InputError);
}

TEST_F(AlarmLogTest, RefusesInvalidParameters) {
  start_services(network.get_network());
  EXPECT_EQ(get_json("/v1/alarms/log"), Json({{"next_before_ms", nullptr}, {"alarms", Json::array()}}));
  for (const std::string query : {"from=2&to=1", "limit=0", "limit=20001", "before=x", "feeder=x", "bus=1"}) {
    EXPECT_EQ(send_request({.target = "/v1/alarms/log?" + query}).status, 400) << query;
  }
}

}  // namespace
}  // namespace gridse::api
