// Aggregates on a simulated cluster, against those computed from its estimates.

#include "aggregates/block_store.h"
#include "aggregates/state.h"
#include "cluster/record_codec.h"
#include "cluster/retention.h"
#include "grid/network_json.h"
#include "records/aggregate_keys.h"
#include "unit/api/substation_cluster.h"

namespace gridse::api {
namespace {

using namespace std::chrono_literals;

class AggregatesTest : public testing::Test, public SubstationCluster {
 protected:
  struct Expectation {
    std::vector<double> values;
    int suspect_count = 0;
  };
  using Expectations = std::map<std::pair<std::int64_t, Id>, Expectation>;

  void start_with_interval(Duration interval, const std::set<int>& substations = {0, 1}) {
    cluster.aggregate_interval = interval;
    configure_service = [this](Service& service, protocol::SimulatedNode& node) {
      gateway_services_[node.get_node_name()] = &service;
    };
    start_substations(make_network(substations));
  }

  // Records each estimate at once, before it can expire.
  void publish_and_record(int count) {
    for (int index = 0; index < count; ++index) {
      faulty_meter_ids = {get_meter_id(0, 0, 1 + static_cast<int>(random() % (kBusesPerFeeder - 1)))};
      const SnapshotId last_id = publish_snapshots(1);
      // An activation publishes snapshots too.
      for (SnapshotId id = recorded_id_ == 0 ? last_id : recorded_id_ + cluster.period.count(); id <= last_id;
           id += cluster.period.count()) {
        record_estimate(id);
      }
      recorded_id_ = last_id;
    }
  }

  void record_estimate(SnapshotId snapshot_id) {
    const Json estimate = get_json(fmt::format("/v1/estimates/{}", snapshot_id));
    if (estimate.at("status") != "published") return;
    const std::int64_t start_ms = snapshot_id - (snapshot_id % cluster.aggregate_interval.count());
    std::set<Id> suspect_zone_ids;
    for (const Json& zone : estimate.at("zones")) {
      if (zone.at("suspect")) suspect_zone_ids.insert(zone.at("id").get<Id>());
    }
    const Json& buses = estimate.at("buses");
    for (std::size_t row = 0; row < buses.at("id").size(); ++row) {
      if (buses.at("u_pu")[row].is_null()) continue;
      Expectation& expectation = voltages_[{start_ms, buses.at("id")[row]}];
      expectation.values.push_back(buses.at("u_pu")[row]);
      expectation.suspect_count += suspect_zone_ids.contains(buses.at("zone_id")[row]) ? 1 : 0;
    }
    const Json branches = get_json(fmt::format("/v1/estimates/{}/flows", snapshot_id)).at("branches");
    for (std::size_t row = 0; row < branches.at("id").size(); ++row) {
      if (branches.at("loading")[row].is_null() || branches.at("kind")[row] == "link") continue;
      loadings_[{start_ms, branches.at("id")[row]}].values.push_back(branches.at("loading")[row]);
    }
  }

  // Lets the last interval end, and a backup gateway take over.
  void wait_for_aggregates() { simulation.run_for(cluster.aggregate_interval + (70 * cluster.period)); }

  void expect_recorded_aggregates() {
    const Json rows = get_json("/v1/aggregates").at("aggregates");
    ASSERT_EQ(rows.at("bus_id").size(), voltages_.size());
    for (std::size_t row = 0; row < voltages_.size(); ++row) {
      const auto& [values, suspect_count] = voltages_.at({rows.at("start_time_ms")[row], rows.at("bus_id")[row]});
      ASSERT_EQ(rows.at("sample_count")[row], values.size());
      ASSERT_EQ(rows.at("suspect_count")[row], suspect_count);
      const double mean = std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
      ASSERT_NEAR(rows.at("u_mean_pu")[row], mean, aggregates::kResolution);
      ASSERT_NEAR(rows.at("u_min_pu")[row], std::ranges::min(values), aggregates::kResolution);
      ASSERT_NEAR(rows.at("u_max_pu")[row], std::ranges::max(values), aggregates::kResolution);
    }
    const Json peaks = get_json("/v1/aggregates?table=loadings").at("loadings");
    ASSERT_EQ(peaks.at("branch_id").size(), loadings_.size());
    for (std::size_t row = 0; row < loadings_.size(); ++row) {
      const auto& values = loadings_.at({peaks.at("start_time_ms")[row], peaks.at("branch_id")[row]}).values;
      ASSERT_NEAR(peaks.at("loading_max")[row], std::ranges::max(values), aggregates::kResolution);
    }
  }

  std::size_t count_rows(const std::string& query) {
    return get_json("/v1/aggregates?" + query).at("aggregates").at("bus_id").size();
  }

  // Of both gateways.
  protocol::AggregationReport read_report() {
    protocol::NodeReport report;
    for (const auto& [name, service] : gateway_services_) service->fill_report(report);
    return report.aggregation();
  }

  protocol::AggregateState read_state() {
    const auto& entries = simulation.get_key_value_store().get_entries();
    return protocol::decode_record<protocol::AggregateState>(
        entries.at(protocol::format_aggregate_key(protocol::kAggregateStatePrefix, 0)).value);
  }

  void lose_store_reads() {
    lose_messages([](const std::string& /*receiver*/, const protocol::Envelope& message) {
      return message.store().has_get_request();
    });
  }

  // The first interval with an estimate is never saved.
  void stop_aggregation() {
    lose_messages([](const std::string& /*receiver*/, const protocol::Envelope& message) {
      const auto& blobs = message.store().put_request().blobs();
      return !blobs.empty() && blobs[0].may_use_reserve();
    });
  }

  void restart_gateways() {
    for (const int gateway : {0, 1}) start_gateway(gateway);
    simulation.run_for(3 * cluster.period);
  }

  // As on a site of several machines.
  void require_confirmations() {
    cluster.aggregate_confirmation = "";
    cluster.initial_aggregate_interval = cluster.aggregate_interval;
    cluster.initial_aggregate_retention.emplace(cluster.aggregate_retention);
  }

  Json get_setting(const std::string& name) { return get_json("/v1/status").at("aggregates").at(name); }

  // Returns the duration and the sample count of each interval of one bus, by its start.
  std::map<std::int64_t, std::pair<std::int64_t, int>> read_intervals() {
    const Json rows = get_json(fmt::format("/v1/aggregates?bus={}", get_node_id(0, 0, 3))).at("aggregates");
    std::map<std::int64_t, std::pair<std::int64_t, int>> intervals;
    for (std::size_t row = 0; row < rows.at("bus_id").size(); ++row) {
      intervals[rows.at("start_time_ms")[row]] = {rows.at("duration_ms")[row], rows.at("sample_count")[row]};
    }
    return intervals;
  }

  std::map<std::string, Service*> gateway_services_;
  SnapshotId recorded_id_ = 0;
  Expectations voltages_;
  Expectations loadings_;
};

TEST_F(AggregatesTest, EqualTheEstimatesThroughSkipsTransfersOutagesAndActivations) {
  start_with_interval(10s);
  publish_and_record(7);
  transfer_section(0, 0, true);
  publish_and_record(4);
  simulation.run_for(35s);
  change_topology({{"line", {{{"id", get_line_id(1, 1, 8)}, {"from_status", 0}}}}});
  publish_and_record(3);
  activate_model(make_network({0, 1, 2, 3}));
  publish_and_record(8);
  activate_model(make_network({0}));
  publish_and_record(8);
  wait_for_aggregates();

  expect_recorded_aggregates();
}

TEST_F(AggregatesTest, RestartedGatewaysCountEachEstimateOnce) {
  start_with_interval(10s);
  for (int round = 0; round < 8; ++round) {
    publish_and_record(3);
    start_gateway(round % 2);
    simulation.run_for(4s);
  }
  wait_for_aggregates();

  expect_recorded_aggregates();
}

TEST_F(AggregatesTest, OtherGatewayTakesOver) {
  start_with_interval(10s);
  publish_and_record(3);
  disconnect_etcd("gateway-1");
  publish_and_record(12);
  wait_for_aggregates();

  expect_recorded_aggregates();
}

TEST_F(AggregatesTest, EstimatesExpireOnlyAfterTheirAggregatesAreSaved) {
  do_all_nodes_answer_pings = true;
  cluster.retention = 8s;
  start_with_interval(60s);
  publish_and_record(20);
  const auto get_retained_time = [this] {
    const Json range = get_json("/v1/snapshots");
    return Duration(range.at("last_snapshot_id").get<SnapshotId>() -
                    range.at("first_retained_snapshot_id").get<SnapshotId>());
  };
  EXPECT_EQ(get_retained_time(), 8s);

  bool are_aggregates_lost = true;
  lose_messages([&](const std::string& /*receiver*/, const protocol::Envelope& message) {
    const auto& blobs = message.store().put_request().blobs();
    return are_aggregates_lost && !blobs.empty() &&
           blobs[0].reference().snapshot_id() > recorded_id_ + cluster.period.count();
  });
  publish_and_record(40);
  EXPECT_GT(get_retained_time(), 60s);
  EXPECT_THAT(get_json("/v1/status").at("problems").dump(), testing::HasSubstr("so no later estimate expires"));
  are_aggregates_lost = false;
  start_gateway(1);
  publish_and_record(50);
  EXPECT_EQ(get_retained_time(), 8s);
  wait_for_aggregates();

  expect_recorded_aggregates();
}

TEST_F(AggregatesTest, MergedIntervalsOutlastTheirEstimatesAndAreFiltered) {
  cluster.retention = 20s;
  start_with_interval(2s);
  publish_and_record(160);
  simulation.run_for(700s);
  publish_and_record(15);
  wait_for_aggregates();

  expect_recorded_aggregates();
  const Id bus_id = get_node_id(1, 0, 3);
  const std::int64_t first_ms = voltages_.begin()->first.first;
  EXPECT_EQ(count_rows(fmt::format("bus={}", bus_id)), 175);
  EXPECT_EQ(count_rows(fmt::format("bus={},{}&from={}&to={}", bus_id, bus_id + 10, first_ms + 1, first_ms + 6000)), 6);
  EXPECT_EQ(count_rows("area=1"), 175 * kSubstationBusCount);
  EXPECT_EQ(count_rows("part=0&part_count=2") + count_rows("part=1&part_count=2"), voltages_.size());
  for (const auto& [query, status] : std::map<std::string, int>{{"bus=5", 404},
                                                                {"feeder=5", 404},
                                                                {"from=2&to=1", 400},
                                                                {"part_count=3", 400},
                                                                {"part=1", 400},
                                                                {"table=zones", 400},
                                                                {"table=loadings&bus=5", 400}}) {
    EXPECT_EQ(send_request({.target = "/v1/aggregates?" + query}).status, status) << query;
  }
}

TEST_F(AggregatesTest, ExpireAfterTheirOwnRetention) {
  cluster.retention = 10s;
  cluster.aggregate_retention = 30s;
  start_with_interval(2s, {0});
  publish_and_record(150);
  EXPECT_GE(count_rows(""), 149 * kSubstationBusCount);

  publish_and_record(30);

  EXPECT_LE(count_rows(""), 40 * kSubstationBusCount);
}

TEST_F(AggregatesTest, AnotherIntervalChangesNoRowAndCountsEachEstimateOnce) {
  // The short retention also saves parts of intervals.
  cluster.retention = 12s;
  start_with_interval(4s, {0});
  int estimate_count = 0;
  for (const Duration interval : {60s, 2s, 14s, 6s, 120s, 10s}) {
    const int count = 5 + static_cast<int>(random() % 30);
    publish_snapshots(count);
    estimate_count += count;
    const auto earlier_intervals = read_intervals();
    cluster.aggregate_interval = interval;
    restart_gateways();
    EXPECT_THAT(read_intervals(), testing::IsSupersetOf(earlier_intervals));
  }
  wait_for_aggregates();

  std::int64_t end_ms = 0;
  for (const auto& [start_ms, interval] : read_intervals()) {
    const auto [duration_ms, sample_count] = interval;
    EXPECT_GE(start_ms, end_ms);
    EXPECT_LE(sample_count * cluster.period.count(), duration_ms);
    end_ms = start_ms + duration_ms;
    estimate_count -= sample_count;
  }
  EXPECT_EQ(estimate_count, 0);
}

TEST_F(AggregatesTest, OutdatedFileNeitherShortensTheRetentionNorLengthensTheInterval) {
  cluster.retention = 10s;
  cluster.aggregate_retention = 4s;
  cluster.aggregate_interval = 10s;
  require_confirmations();
  start_with_interval(10s, {0});
  cluster.aggregate_retention.reset();
  cluster.aggregate_interval = 2s;
  restart_gateways();
  publish_snapshots(5);

  cluster.aggregate_retention = 4s;
  cluster.aggregate_interval = 10s;
  restart_gateways();
  publish_snapshots(170);

  EXPECT_GE(read_intervals().size(), 174);
  cluster.aggregate_confirmation = get_setting("confirmation");
  restart_gateways();
  EXPECT_EQ(get_setting("retention"), "4s");
  EXPECT_EQ(get_setting("interval"), "10s");

  // The confirmation is valid once.
  for (const protocol::Retention retention : {protocol::Retention(1h), protocol::Retention(4s)}) {
    cluster.aggregate_retention = retention;
    restart_gateways();
  }
  EXPECT_EQ(get_setting("retention"), "1h");
}

TEST_F(AggregatesTest, FirstShorteningNeedsNoConfirmationAndSparesTheEarlierIntervals) {
  cluster.retention = 10s;
  cluster.aggregate_interval = 2s;
  require_confirmations();
  start_with_interval(2s, {0});
  publish_snapshots(5);
  const auto earlier_intervals = read_intervals();
  ASSERT_FALSE(earlier_intervals.empty());
  cluster.aggregate_retention = 4s;
  restart_gateways();
  publish_snapshots(170);

  EXPECT_EQ(get_setting("retention"), "4s");
  EXPECT_THAT(read_intervals(), testing::IsSupersetOf(earlier_intervals));
}

TEST_F(AggregatesTest, ShorteningAtTheUpgradeSparesTheEarlierIntervals) {
  cluster.retention = 10s;
  start_with_interval(2s, {0});
  publish_snapshots(5);
  simulation.run_for(3 * cluster.period);
  const auto earlier_intervals = read_intervals();
  ASSERT_FALSE(earlier_intervals.empty());
  // Release 0.4.0 wrote neither field.
  protocol::AggregateState state = read_state();
  state.clear_merged_expiry_id();
  state.clear_legacy_interval_ms();
  const protocol::PutOperation put{protocol::format_aggregate_key(protocol::kAggregateStatePrefix, 0),
                                   protocol::encode_record(state)};
  simulation.get_key_value_store().apply_transaction({.on_success = {put}});
  cluster.aggregate_retention = 4s;
  restart_gateways();
  publish_snapshots(170);

  EXPECT_THAT(read_intervals(), testing::IsSupersetOf(earlier_intervals));
}

TEST_F(AggregatesTest, UnreadableIntervalIsReportedUntilItsLossIsAccepted) {
  cluster.retention = 20s;
  start_with_interval(2s, {0});
  publish_snapshots(10);
  const protocol::AggregateBlock lost_block = read_state().intervals(3);
  for (const auto& [name, disk] : disks) disk->corrupt_blob(lost_block.index());
  publish_snapshots(170);

  const protocol::AggregationReport report = read_report();
  EXPECT_THAT(report.errors(), testing::Contains(testing::HasSubstr("so no later estimate expires")));
  const std::int64_t lost_ms = lost_block.first_start_ms();
  ASSERT_FALSE(report.unreadable_ranges().empty());
  for (const protocol::SnapshotRange& range : report.unreadable_ranges()) {
    EXPECT_EQ(std::pair(range.first_snapshot_id(), range.last_snapshot_id()), std::pair(lost_ms, lost_ms));
  }
  EXPECT_EQ(post_body(fmt::format("/v1/status/accepted-losses?from={0}&to={0}", lost_ms), "").status, 200);
  publish_snapshots(20);
  wait_for_aggregates();

  EXPECT_EQ(read_intervals().size(), 199);
  EXPECT_FALSE(read_intervals().contains(lost_ms));
  EXPECT_THAT(read_report().errors(), testing::IsEmpty());
}

TEST_F(AggregatesTest, AcceptedLossOmitsNoIntervalWhoseStoresTimeOut) {
  start_with_interval(2s, {0});
  const SnapshotId last_id = publish_snapshots(10);
  wait_for_aggregates();
  const auto expected = read_intervals();
  ASSERT_EQ(post_body(fmt::format("/v1/status/accepted-losses?from=0&to={}", last_id), "").status, 200);

  lose_store_reads();
  EXPECT_EQ(send_request({.target = "/v1/aggregates"}).status, 503);
  // Includes the time of the merge, and a timeout for each of its parts.
  simulation.run_for((aggregates::kIntervalsPerBlock * 2s) +
                     (aggregates::kIntervalBucketCount * protocol::kBackgroundTransferTimeout));
  lose_messages([](const auto&...) { return false; });
  publish_snapshots(10);
  wait_for_aggregates();

  EXPECT_THAT(read_intervals(), testing::IsSupersetOf(expected));
}

TEST_F(AggregatesTest, AcceptedLossOmitsOnlyTheEstimatesThatAreAbsent) {
  start_with_interval(2s, {0});
  stop_aggregation();
  const SnapshotId first_id = publish_snapshots(1);
  const SnapshotId last_id = publish_snapshots(19);
  std::set<SnapshotId> lost_ids;
  for (const int index : {3, 4, 5, 12}) {
    const SnapshotId id = first_id + (index * cluster.period.count());
    lost_ids.insert(id);
    const auto record = protocol::decode_record<protocol::CommitRecord>(
        simulation.get_key_value_store().get_entries().at(protocol::kCommitLog.get_record_key(id)).value);
    for (const auto& [name, disk] : disks) disk->corrupt_blob(record.last_publication().manifest());
  }
  ASSERT_EQ(post_body(fmt::format("/v1/status/accepted-losses?from=0&to={}", last_id), "").status, 200);

  restart_gateways();
  lose_store_reads();
  simulation.run_for(4 * protocol::kBackgroundTransferTimeout);
  lose_messages([](const auto&...) { return false; });
  wait_for_aggregates();

  const auto intervals = read_intervals();
  for (SnapshotId id = first_id; id <= last_id; id += cluster.period.count()) {
    EXPECT_EQ(intervals.contains(id), !lost_ids.contains(id)) << id - first_id;
  }
  EXPECT_THAT(read_report().errors(), testing::IsEmpty());
}

TEST_F(AggregatesTest, AcceptedLossOmitsOnlyTheRecordsOfAnAbsentArchive) {
  start_with_interval(2s, {0});
  stop_aggregation();
  const SnapshotId first_id = publish_snapshots(1);
  const auto& entries = simulation.get_key_value_store().get_entries();
  const auto find_archive = [&] { return entries.lower_bound(protocol::kCommitLog.get_archive_key(0)); };
  SnapshotId last_id = 0;
  while (find_archive() == entries.lower_bound(protocol::kCommitLog.get_archive_key(protocol::kEndPosition))) {
    last_id = publish_snapshots(16);
  }
  const auto archive = protocol::decode_record<protocol::ArchiveRecord>(find_archive()->second.value);
  ASSERT_LT(archive.last_position(), last_id);
  for (const auto& [name, disk] : disks) disk->corrupt_blob(archive.archive());
  ASSERT_EQ(post_body(fmt::format("/v1/status/accepted-losses?from=0&to={}", last_id), "").status, 200);

  restart_gateways();
  lose_messages([](const auto&...) { return false; });
  wait_for_aggregates();

  const auto intervals = read_intervals();
  for (SnapshotId id = first_id + cluster.period.count(); id <= last_id; id += cluster.period.count()) {
    EXPECT_EQ(intervals.contains(id), id > archive.last_position()) << id - first_id;
  }
}

TEST_F(AggregatesTest, FullStoresSaveAggregatesSoThatEstimatesExpire) {
  cluster.retention = 8s;
  start_with_interval(10s, {0});
  const SnapshotId first_id = publish_snapshots(1);
  stop_aggregation();
  const SnapshotId last_id = publish_snapshots(30);
  ASSERT_LT(get_json("/v1/snapshots").at("first_retained_snapshot_id"), first_id + 10'000);

  for (const auto& [name, disk] : disks) disk->set_full(true);
  lose_messages([](const auto&...) { return false; });
  wait_for_aggregates();

  EXPECT_EQ(get_json("/v1/snapshots").at("first_retained_snapshot_id"), last_id - 8000);
}

TEST(AggregateStateTest, IntervalOfRelease040FollowsFromItsTimesWhateverTheSetting) {
  constexpr std::int64_t kIntervalMs = 600'000;
  constexpr std::int64_t kStartMs = 2'999'000 * kIntervalMs;
  protocol::AggregateSettings settings;
  settings.set_interval_ms(60'000);
  protocol::AggregateState state;
  state.set_complete_time_ms(kStartMs + (144 * kIntervalMs));
  state.set_merge_time_ms(state.complete_time_ms());
  protocol::AggregateState merged_state = state;
  protocol::AggregateBlock& block = *merged_state.mutable_merged()->add_blocks();
  block.set_first_start_ms(kStartMs);
  block.set_last_start_ms(kStartMs + (143 * kIntervalMs));
  state.add_intervals()->set_first_start_ms(kStartMs);

  for (const protocol::AggregateState& stored : {state, merged_state}) {
    EXPECT_EQ(aggregates::decode_state(protocol::encode_record(stored), settings).legacy_interval_ms(), kIntervalMs);
  }
}

TEST(AggregateStateTest, IntervalsOfRelease040KeepTheRetentionOfTheLastMergedBlock) {
  constexpr std::int64_t kDayMs = 86'400'000;
  protocol::AggregateState state;
  protocol::AggregateBlock& block = *state.mutable_merged()->add_blocks();
  block.set_first_start_ms(100 * kDayMs);
  block.mutable_index()->set_snapshot_id((101 + 30) * kDayMs);
  state.add_intervals()->set_first_start_ms(103 * kDayMs);
  state.set_merge_time_ms(104 * kDayMs);

  EXPECT_EQ(aggregates::decode_state(protocol::encode_record(state), {}).merged_expiry_id(), (104 + 30) * kDayMs);
}

TEST_F(AggregatesTest, EarlierPagesAreRead) {
  start_with_interval(50ms, {0});
  for (int block = 0; block < 135; ++block) {
    publish_and_record(1);
    simulation.run_for(8s);
  }
  wait_for_aggregates();

  expect_recorded_aggregates();

  // After an accepted loss, a page is omitted if the stores lack it, but not if they time out.
  ASSERT_EQ(post_body("/v1/status/accepted-losses?from=0&to=0", "").status, 200);
  const std::string query = fmt::format("to={}", voltages_.begin()->first.first);
  lose_store_reads();
  EXPECT_EQ(send_request({.target = "/v1/aggregates?" + query}).status, 503);
  lose_messages([](const auto&...) { return false; });
  EXPECT_GT(count_rows(query), 0);
  for (const auto& [name, disk] : disks) disk->corrupt_blob(read_state().merged().earlier_page());
  EXPECT_EQ(count_rows(query), 0);
}

}  // namespace
}  // namespace gridse::api
