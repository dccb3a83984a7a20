// An exported case recomputes its estimate.

#include "grid/network_json.h"
#include "unit/api/case_comparison.h"

namespace gridse::api {
namespace {

class CaseExportTest : public testing::Test, public SubstationCluster {
 public:
  CaseExportTest() { start_substations(make_network({2, 3}), 1000); }
};

TEST_F(CaseExportTest, HasTheClustersZonesAfterATransferAndAnActivation) {
  transfer_section(2, 0, true, 4);
  expect_reproducible_case(*this, publish_snapshots(1), 0);
  activate_model(make_network({2, 3, 4}));
  expect_reproducible_case(*this, publish_snapshots(1), 0);
}

TEST_F(CaseExportTest, KeepsTheSwitchedStatesAndTheSilentSensors) {
  for (int position = 1; position < kBusesPerFeeder; ++position) {
    silent_sensor_ids.insert({get_meter_id(2, 0, position), get_meter_id(2, 0, position) - 1});
  }
  transfer_section(2, 1, true);
  const SnapshotId snapshot_id = publish_snapshots(1);
  expect_reproducible_case(*this, snapshot_id, 0);
  const TemporaryDirectory directory;
  export_case(*this, snapshot_id, directory.get_path());
  const grid::Network exported = grid::load_network(directory.get_path() / "input.json");
  EXPECT_TRUE(exported.links.at(0).from_status);
  EXPECT_EQ(std::ranges::count(exported.sensors, grid::Component::kSymPowerSensor, &grid::Sensor::component),
            exported.sym_loads.size());
  EXPECT_EQ(std::ranges::count(exported.sensors, grid::Component::kSymVoltageSensor, &grid::Sensor::component),
            exported.nodes.size());
}

TEST_F(CaseExportTest, RemovesTheCalibrationOfAnEarlierExport) {
  const TemporaryDirectory directory;
  write_file_atomically(directory.get_path() / "calibration.json", "{}");
  export_case(*this, publish_snapshots(1), directory.get_path());
  EXPECT_FALSE(std::filesystem::exists(directory.get_path() / "calibration.json"));
}

class StalledZoneCaseTest : public testing::Test, public SubstationCluster {
 protected:
  StalledZoneCaseTest() {
    worker_options.before_zone_estimate = [this](SnapshotId, Id zone_id) {
      is_task_stalled_ |= zone_id == stalled_zone_id_;
      return !is_task_stalled_;
    };
    simulation.get_fault_model().get_compute_duration = [this](const std::string&) {
      return Duration(std::exchange(is_task_stalled_, false) ? 3000 : 1);
    };
    start_substations(make_network({2}), 1000);
  }

  Json get_zone(SnapshotId snapshot_id, int position) {
    return get_json(fmt::format("/v1/estimates/{}?bus={}", snapshot_id, get_node_id(2, 0, position))).at("zones").at(0);
  }

  std::optional<Id> stalled_zone_id_;

 private:
  bool is_task_stalled_ = false;
};

TEST_F(StalledZoneCaseTest, PartlyStaleFeederIsRecomputedExactly) {
  const SnapshotId fresh_id = publish_snapshots(1);
  expect_reproducible_case(*this, fresh_id, 0);
  stalled_zone_id_ = get_zone(fresh_id, kOverloadPosition).at("id");
  const SnapshotId snapshot_id = publish_snapshots(2);
  ASSERT_EQ(get_zone(snapshot_id, kOverloadPosition).at("status"), "stale");
  ASSERT_EQ(get_zone(snapshot_id, 2).at("status"), "fresh");
  expect_reproducible_case(*this, snapshot_id, 0);
}

TEST(NormalStatesTest, AreValidatedLikeATopologyChange) {
  grid::Network network = SubstationCluster::make_network({2});
  for (const char* json : {R"({"line":[{"id":777,"from_status":0}]})", "[]", "1"}) {
    network.normal_states_json = json;
    EXPECT_THAT([&] { grid::parse_network(grid::format_network(network)); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr("gridse.normal_states")));
  }
}

}  // namespace
}  // namespace gridse::api
