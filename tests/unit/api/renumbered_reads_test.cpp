// Histories and aggregates of a range in which an activation has changed the meaning of IDs.

#include "support/renumbered_network.h"
#include "unit/api/substation_cluster.h"

namespace gridse::api {
namespace {

using namespace std::chrono_literals;

class RenumberedReadsTest : public testing::Test, public SubstationCluster {
 protected:
  RenumberedReadsTest() {
    cluster.aggregate_interval = 60s;
    start_substations(model_);
    get_sent_id = [](Id id) { return id; };
    simulation.run_for(60s - Duration(simulation.get_time_ms() % 60'000));
  }

  void publish_and_record(Id bus_id) {
    const SnapshotId snapshot_id = publish_snapshots(2);
    voltages_[snapshot_id] = read_voltage(snapshot_id, bus_id);
  }

  Json read_voltage(SnapshotId snapshot_id, Id bus_id) {
    const Json buses = get_json(fmt::format("/v1/estimates/{}", snapshot_id)).at("buses");
    const std::vector<Id> ids = buses.at("id");
    return buses.at("u_pu").at(std::ranges::find(ids, bus_id) - ids.begin());
  }

  // By snapshot ID, without the rows that have no value.
  std::map<SnapshotId, Json> read_history(Id bus_id, const std::string& query = "") {
    const Json rows = get_json(fmt::format("/v1/buses/{}/history?{}", bus_id, query)).at("history");
    std::map<SnapshotId, Json> values;
    for (std::size_t row = 0; row < rows.at("u_pu").size(); ++row) {
      if (!rows.at("u_pu")[row].is_null()) values[rows.at("snapshot_id")[row]] = rows.at("u_pu")[row];
    }
    return values;
  }

  Json read_aggregates(const std::string& query) { return get_json("/v1/aggregates?" + query).at("aggregates"); }
  void wait_for_aggregates() { simulation.run_for(cluster.aggregate_interval + (70 * cluster.period)); }

  void expect_aggregates_of_history(Id bus_id, const std::string& query = "") {
    std::map<std::int64_t, std::vector<double>> expected;
    for (const auto& [snapshot_id, value] : read_history(bus_id, query)) {
      expected[snapshot_id - (snapshot_id % cluster.aggregate_interval.count())].push_back(value);
    }
    const Json rows = read_aggregates(fmt::format("bus={}&{}", bus_id, query));
    ASSERT_EQ(rows.at("bus_id").size(), expected.size());
    for (std::size_t row = 0; const auto& [start_ms, values] : expected) {
      EXPECT_EQ(rows.at("start_time_ms")[row], start_ms);
      EXPECT_EQ(rows.at("sample_count")[row], values.size());
      EXPECT_NEAR(rows.at("u_min_pu")[row], std::ranges::min(values), 1e-7);
      EXPECT_NEAR(rows.at("u_max_pu")[row++], std::ranges::max(values), 1e-7);
    }
  }

  const grid::Network model_ = grid::add_external_ids(make_network({0}));
  const Id bus_id_ = get_node_id(0, 0, 3);
  const Id other_id_ = get_node_id(0, 1, 9);
  std::map<SnapshotId, Json> voltages_;
};

TEST_F(RenumberedReadsTest, BusKeepsItsPastAndTheIntervalOfTheActivation) {
  publish_and_record(bus_id_);
  const auto swap_ids = [this](Id id) { return id == bus_id_ || id == other_id_ ? bus_id_ + other_id_ - id : id; };
  activate_model(grid::renumber_network(model_, swap_ids));
  publish_and_record(other_id_);
  ASSERT_EQ(voltages_.begin()->first / 60'000, voltages_.rbegin()->first / 60'000);
  wait_for_aggregates();
  publish_and_record(other_id_);
  wait_for_aggregates();

  EXPECT_THAT(read_history(other_id_), testing::IsSupersetOf(voltages_));
  EXPECT_EQ(read_history(bus_id_, "model_version=1"), read_history(other_id_));
  EXPECT_THAT(read_history(bus_id_, "newest_ids=false"), testing::Contains(*voltages_.begin()));
  expect_aggregates_of_history(other_id_);
  expect_aggregates_of_history(bus_id_);
  expect_aggregates_of_history(bus_id_, "model_version=1");
  EXPECT_EQ(read_aggregates("").at("bus_id").size(), 2 * kSubstationBusCount);
  EXPECT_EQ(read_aggregates("model_version=1&replaced=true").at("bus_id").size(), 0);
}

TEST_F(RenumberedReadsTest, BusDoesNotInheritThePastOfAnIdThatAnEarlierModelHasFreed) {
  const Id added_id = get_node_id(1, 0, 3);
  const Json first_version = activate_model(grid::add_external_ids(make_network({0, 1})));
  publish_and_record(added_id);
  const Json freeing_version = activate_model(model_);
  wait_for_aggregates();
  const auto reuse_id = [=, this](Id id) { return id == bus_id_ ? added_id : id; };
  activate_model(grid::renumber_network(model_, reuse_id));
  publish_snapshots(2);
  wait_for_aggregates();

  const auto [first_id, removed_voltage] = *voltages_.begin();
  EXPECT_EQ(read_history(added_id).at(first_id), read_voltage(first_id, bus_id_));
  expect_aggregates_of_history(added_id);
  const std::string earlier_model = fmt::format("model_version={}", first_version.dump());
  EXPECT_EQ(read_history(added_id, earlier_model).at(first_id), removed_voltage);
  expect_aggregates_of_history(added_id, earlier_model);
  EXPECT_EQ(read_aggregates(earlier_model + "&replaced=true").at("bus_id").size(), 0);
  EXPECT_EQ(read_aggregates(fmt::format("model_version={}&replaced=true", freeing_version.dump())),
            read_aggregates(fmt::format("bus={}&{}", added_id, earlier_model)));
  EXPECT_EQ(send_request({.target = fmt::format("/v1/buses/{}/history", bus_id_)}).status, 404);
}

TEST_F(RenumberedReadsTest, ContradictoryParametersAreRefused) {
  publish_snapshots(1);
  for (const char* query : {"model_version=0", "model_version=2", "model_version=1&newest_ids=false", "replaced=true",
                            "model_version=1&area=0"}) {
    EXPECT_EQ(send_request({.target = fmt::format("/v1/aggregates?{}", query)}).status, 400) << query;
  }
  EXPECT_EQ(send_request({.target = fmt::format("/v1/buses/{}/history?model_version=2", bus_id_)}).status, 400);
}

}  // namespace
}  // namespace gridse::api
