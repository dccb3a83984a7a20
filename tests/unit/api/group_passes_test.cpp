// The feeders of one group fail and are repeated independently.

#include "unit/api/substation_cluster.h"

namespace gridse::api {
namespace {

using testing::HasSubstr;
using testing::Not;

class GroupPassesTest : public testing::Test, public SubstationCluster {
 protected:
  void start_cluster(const grid::Network& model = make_network({0, 1})) {
    do_all_nodes_answer_pings = true;
    worker_options.before_zone_estimate = [this](SnapshotId, Id zone_id) {
      ++estimate_counts_[zone_id];
      if (zone_id == failing_zone_id_) {
        throw std::logic_error("injected failure");
      }
      return true;
    };
    worker_options.before_feeder_correction = [this](Id feeder_id, std::span<const Id> stale_zone_ids) {
      if (feeder_id == failing_feeder_id_ && stale_zone_ids.empty()) {
        throw std::logic_error("injected failure");
      }
      if (const auto entry = uncorrectable_zone_ids_.find(feeder_id);
          entry != uncorrectable_zone_ids_.end() && !std::ranges::binary_search(stale_zone_ids, entry->second)) {
        throw std::logic_error("injected failure");
      }
    };
    start_substations(model);
    publish_snapshots(2);
    const Json zone = get_json(fmt::format("/v1/estimates/latest?bus={}", get_node_id(0, 1, 8))).at("zones").at(0);
    zone_id_ = zone.at("id");
    feeder_id_ = zone.at("feeder_id");
  }

  // Of the next snapshot.
  void expect_stale_feeder(std::optional<Id> feeder_id) {
    const Json estimate = get_json(fmt::format("/v1/estimates/{}?table=zones", publish_snapshots(1)));
    ASSERT_EQ(estimate.at("status"), "published");
    for (const Json& zone : estimate.at("zones")) {
      EXPECT_EQ(zone.at("status") == "stale", zone.at("feeder_id").get<Id>() == feeder_id) << zone;
    }
  }

  void expect_failure_and_recovery() {
    for (int count = 0; count < 3; ++count) {
      expect_stale_feeder(feeder_id_);
    }
    EXPECT_THAT(get_json("/v1/status").at("problems").dump(),
                HasSubstr(fmt::format("the estimator has failed: injected failure (in feeder {})", feeder_id_)));
    failing_zone_id_.reset();
    failing_feeder_id_.reset();
    publish_snapshots(4);
    expect_stale_feeder(std::nullopt);
    EXPECT_THAT(get_json("/v1/status").at("problems").dump(), Not(HasSubstr("injected failure")));
  }

  Id zone_id_ = 0;
  Id feeder_id_ = 0;
  std::optional<Id> failing_zone_id_;
  std::optional<Id> failing_feeder_id_;
  // By feeder ID. That feeder's correction fails unless the zone is stale.
  std::map<Id, Id> uncorrectable_zone_ids_;
  // By zone ID.
  std::map<Id, int> estimate_counts_;
};

TEST_F(GroupPassesTest, ExceptionInUpwardPassMakesOnlyItsFeederStale) {
  start_cluster();
  failing_zone_id_ = zone_id_;
  expect_failure_and_recovery();
}

TEST_F(GroupPassesTest, ExceptionInDownwardPassMakesOnlyItsFeederStale) {
  start_cluster();
  failing_feeder_id_ = feeder_id_;
  expect_failure_and_recovery();
}

// The failure in the upward pass delays the first attempt until the factor cutoff, and each further one is noticed only
// in the next attempt.
TEST_F(GroupPassesTest, LateExceptionsInDownwardPassMakeOnlyTheirFeedersStale) {
  start_cluster();
  const auto get_zone = [this](int substation, int feeder) {
    return get_json(fmt::format("/v1/estimates/latest?bus={}", get_node_id(substation, feeder, 8))).at("zones").at(0);
  };
  failing_zone_id_ = get_zone(1, 0).at("id").get<Id>();
  std::set<Id> stale_ids = {get_zone(1, 0).at("feeder_id").get<Id>()};
  for (const Json& zone : {get_zone(0, 0), get_zone(0, 1)}) {
    uncorrectable_zone_ids_[zone.at("feeder_id")] = zone.at("id");
    stale_ids.insert(zone.at("feeder_id").get<Id>());
  }
  const Json estimate = get_json(fmt::format("/v1/estimates/{}?table=zones", publish_snapshots(1)));
  for (const Json& zone : estimate.at("zones")) {
    EXPECT_EQ(zone.at("status") == "stale", stale_ids.contains(zone.at("feeder_id").get<Id>())) << zone;
  }
}

TEST_F(GroupPassesTest, LateSliceRepeatsOnlyItsFeeder) {
  // Stream 2 has one sensor of the feeder of `zone_id_`.
  grid::Network model = make_network({0, 1});
  const Id sensor_id = get_meter_id(0, 1, 8);
  std::erase(model.streams.at("0"), sensor_id);
  model.streams["2"] = {sensor_id};
  start_cluster(model);
  const SnapshotId snapshot_id = begin_snapshot();
  estimate_counts_.clear();
  const auto send_voltage = [&](int stream, Id meter_id) {
    const std::vector<grid::SensorUpdate> frame{{meter_id, grid::Component::kSymVoltageSensor, {{.measured = {10e3}}}}};
    post_body(fmt::format("/v1/snapshots/{}/streams/{}", snapshot_id, stream), grid::encode_binary_frame(frame));
  };
  send_voltage(0, get_meter_id(0, 0, 0));
  send_voltage(1, get_meter_id(1, 0, 0));
  ASSERT_TRUE(simulation.run_until([this] { return estimate_counts_.contains(zone_id_); }, cluster.cutoffs.inputs));
  send_voltage(2, sensor_id);
  const Json estimate = get_json(fmt::format("/v1/estimates/{}?wait_ms=5000&table=zones", snapshot_id));
  for (const Json& zone : estimate.at("zones")) {
    EXPECT_EQ(estimate_counts_.at(zone.at("id")), zone.at("feeder_id") == feeder_id_ ? 2 : 1) << zone;
  }
  EXPECT_EQ(get_json(fmt::format("/v1/estimates/{}/audit", snapshot_id)).at("mismatched_feeder_ids"), Json::array());
}

}  // namespace
}  // namespace gridse::api
