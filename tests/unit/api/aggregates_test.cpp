// Aggregates on a simulated cluster, against those computed from its estimates.

#include "aggregates/rows.h"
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
  EXPECT_THAT(get_json("/v1/status").at("warnings").dump(), testing::HasSubstr("so no later estimate expires"));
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

TEST_F(AggregatesTest, EarlierPagesAreRead) {
  start_with_interval(50ms, {0});
  for (int block = 0; block < 135; ++block) {
    publish_and_record(1);
    simulation.run_for(8s);
  }
  wait_for_aggregates();

  expect_recorded_aggregates();
}

}  // namespace
}  // namespace gridse::api
