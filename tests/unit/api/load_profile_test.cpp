#include <gmock/gmock.h>

#include "grid/network_json.h"
#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

// The simulation starts on a Friday at 13:45 in Nepal.
class LoadProfileApiTest : public testing::Test, public ServiceCluster {
 protected:
  static constexpr Id kProfiledLoadId = 7;

  LoadProfileApiTest() {
    model_.sym_loads.push_back({.id = kProfiledLoadId, .node = ThreeFeederNetwork::get_node_id(0, 5)});
    model_.names[kProfiledLoadId] = "school";
    start_services(model_);
  }

  Exchange& start_upload(const std::string& rows, int gateway) {
    const std::string target =
        fmt::format("/v1/load-profiles?time_zone=Asia/Kathmandu&interval_minutes=60&request_id={}", request_count_++);
    return start_request({.method = "POST", .target = target, .body = net::share_bytes("load,start,kwh\n" + rows)},
                         gateway);
  }

  void upload_rows(const std::string& rows) {
    const Exchange& upload = start_upload(rows, 0);
    ASSERT_TRUE(simulation.run_until([&] { return upload.is_finished; }, Duration(10'000)));
    ASSERT_EQ(upload.status, 200) << upload.body;
  }

  // Returns the prior's power in the snapshot, or 0.
  double read_prior(SnapshotId snapshot_id) {
    const std::string path = fmt::format("/v1/estimates/{}", snapshot_id);
    EXPECT_EQ(get_json(path + "/audit").at("confirmed"), true);
    const Json file =
        get_json(fmt::format("/v1/topology/{}/calibration", get_json(path).at("topology_version").dump()));
    return file.contains("loads") ? file.at("loads").at(0).at("p").get<double>() : 0;
  }

  void activate_model() {
    const Exchange& exchange =
        post_body(fmt::format("/v1/models?request_id={}", request_count_++), grid::format_network(model_));
    ASSERT_EQ(exchange.status, 200) << exchange.body;
    publish_snapshot();
  }

  grid::Network model_ = network.get_network();
  int request_count_ = 0;
};

TEST_F(LoadProfileApiTest, FirstSnapshotOfAnHourHasItsPriors) {
  upload_rows("school,2027-01-14 13:00,1\nschool,2027-01-14 14:00,2");
  const SnapshotId hour_start_id = protocol::Simulation::kStartTimeMs + (15 * 60'000);
  simulation.run_for(Duration(hour_start_id - 3000 - simulation.get_time_ms()));
  const SnapshotId last_id = publish_snapshot();
  ASSERT_EQ(publish_snapshot(), hour_start_id);
  EXPECT_EQ(read_prior(last_id), 1000);
  EXPECT_EQ(read_prior(hour_start_id), 2000);
}

TEST_F(LoadProfileApiTest, StatusWarnsOfAnUnidentifiedLoadUntilTheNextActivation) {
  upload_rows("school,2027-01-14 13:00,1");
  model_.sym_loads.back().node = ThreeFeederNetwork::get_node_id(1, 5);
  model_.names[kProfiledLoadId] = "mill";
  activate_model();
  EXPECT_EQ(get_json("/v1/load-profiles").at("load_count"), 0);
  EXPECT_THAT(get_json("/v1/status").at("warnings").dump(), testing::HasSubstr("has not identified 1 elements"));

  model_.lines.front().r1 *= 2;
  activate_model();
  EXPECT_THAT(get_json("/v1/status").at("warnings").dump(), testing::Not(testing::HasSubstr("identified")));
}

TEST_F(LoadProfileApiTest, OfTwoConcurrentUploadsOneIsRefused) {
  const std::array uploads = {&start_upload("7,2027-01-14 13:00,1", 0), &start_upload("7,2027-01-13 13:00,3", 1)};
  ASSERT_TRUE(
      simulation.run_until([&] { return uploads[0]->is_finished && uploads[1]->is_finished; }, Duration(10'000)));
  EXPECT_THAT(std::vector({uploads[0]->status, uploads[1]->status}), testing::UnorderedElementsAre(200, 400));
  EXPECT_THAT(uploads[0]->body + uploads[1]->body, testing::HasSubstr("repeat the request"));
}

TEST_F(LoadProfileApiTest, RepeatedRequestIdWithAnotherIntervalIsAConflict) {
  const auto post_file = [this](int interval_minutes) {
    return post_body(fmt::format("/v1/load-profiles?time_zone=UTC&interval_minutes={}&request_id=a", interval_minutes),
                     "load,start,kwh\nschool,2027-01-14 13:00,1")
        .status;
  };
  EXPECT_EQ(post_file(60), 200);
  EXPECT_EQ(post_file(60), 200);
  EXPECT_EQ(post_file(15), 409);
}

TEST_F(LoadProfileApiTest, ProfileFollowsItsLoadButNotItsFreedId) {
  upload_rows("school,2027-01-14 13:00,1");
  model_.lines.front().r1 *= 2;
  activate_model();
  EXPECT_EQ(read_prior(publish_snapshot()), 1000);
  model_.sym_loads.back().id = 8;
  model_.names = {{8, "school"}};
  activate_model();
  upload_rows("school,2027-01-14 15:00,2");
  EXPECT_EQ(read_prior(publish_snapshot()), 1000);
  EXPECT_EQ(get_json("/v1/topology/latest/calibration").at("loads").at(0).at("id"), 8);

  const grid::Network complete_model = model_;
  model_ = network.get_network();
  activate_model();
  model_ = complete_model;
  activate_model();
  EXPECT_EQ(read_prior(publish_snapshot()), 1000);
  model_ = network.get_network();
  activate_model();
  model_.sym_loads.push_back({.id = 8, .node = ThreeFeederNetwork::get_node_id(1, 5)});
  activate_model();
  EXPECT_EQ(read_prior(publish_snapshot()), 0);
  EXPECT_EQ(get_json("/v1/load-profiles").at("load_count"), 0);
}

TEST_F(LoadProfileApiTest, ProfilesOutlastAnotherElementThatLosesItsIdentity) {
  upload_rows("school,2027-01-14 13:00,1");
  model_.lines.pop_back();
  model_.shunts.push_back({.id = ThreeFeederNetwork::kTieId, .node = ThreeFeederNetwork::get_node_id(1, 5)});
  activate_model();
  EXPECT_EQ(read_prior(publish_snapshot()), 1000);
}

}  // namespace
}  // namespace gridse::api
