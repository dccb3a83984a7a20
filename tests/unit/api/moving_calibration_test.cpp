// Calibration entries and findings whose elements change their feeder.

#include "unit/api/substation_cluster.h"

namespace gridse::api {
namespace {

constexpr int kSnapshotsPerMovingRound = 6;
constexpr int kMovingRoundLimit = 15;

// The parameter is the area size.
class MovingCalibrationTest : public testing::TestWithParam<Index>, public SubstationCluster {
 public:
  MovingCalibrationTest() {
    cluster.periods_per_calibration_sample = 1;
    start_substations(make_network({2, 3}), GetParam());
  }

  std::set<Id> list_findings() {
    std::set<Id> ids;
    const Json findings = get_json("/v1/topology/latest/findings").at("findings");
    for (const Json& finding : findings) {
      ids.insert(finding.at("id").get<Id>());
    }
    EXPECT_EQ(get_json("/v1/calibration").at("finding_count"), findings.size());
    return ids;
  }

  void learn_faults(const std::set<Id>& meter_ids) {
    faulty_meter_ids = meter_ids;
    for (int round = 0; round < kMovingRoundLimit && list_findings() != meter_ids; ++round) {
      publish_snapshots(kSnapshotsPerMovingRound);
    }
    ASSERT_EQ(list_findings(), meter_ids);
  }

  std::set<Id> list_faulty_entries(const std::string& query) {
    std::set<Id> ids;
    for (const Json file = get_json("/v1/topology/latest/calibration" + query);
         const Json& entry : file.at("sensors")) {
      if (entry.at("faulty") == true) {
        ids.insert(entry.at("id").get<Id>());
      }
    }
    return ids;
  }

  // The pass of the feeder that has the meter must agree with the version's calibration.
  void expect_entry(Id meter_id, bool is_faulty) {
    expect_confirmed_audit();
    const Json feeders = get_json(fmt::format("/v1/topology/latest?bus={}", meter_id - 4)).at("feeders");
    EXPECT_EQ(list_faulty_entries("?feeder=" + feeders.at(0).at("id").dump()).contains(meter_id), is_faulty);
    EXPECT_EQ(list_faulty_entries("").contains(meter_id), is_faulty);
  }

  void expect_confirmed_audit() {
    EXPECT_EQ(get_json(fmt::format("/v1/estimates/{}/audit", publish_snapshots(1))).at("confirmed"), true);
  }

  void freeze_calibration() { ASSERT_EQ(post_body("/v1/calibration/freeze?request_id=freeze", "").status, 200); }

  void replace_head_line() {
    grid::Network model = make_network({2, 3});
    std::ranges::find(model.lines, get_line_id(2, 0, 0), &grid::Line::id)->id = 77;
    activate_model(model);
  }

  const Id meter_id = get_meter_id(2, 0, 8);
};

INSTANTIATE_TEST_SUITE_P(AreaSize, MovingCalibrationTest, testing::Values(SubstationCluster::kSubstationBusCount, 1000),
                         testing::PrintToStringParamName());

TEST_P(MovingCalibrationTest, EntryFollowsATransferOverALink) {
  learn_faults({get_meter_id(2, 1, 8)});
  freeze_calibration();
  transfer_section(2, 1, true);
  expect_entry(get_meter_id(2, 1, 8), true);
}

TEST_P(MovingCalibrationTest, EntrySurvivesANewIdOfItsFeeder) {
  learn_faults({meter_id});
  freeze_calibration();
  replace_head_line();
  expect_entry(meter_id, true);
}

TEST_P(MovingCalibrationTest, FindingOfAFeederThatNoLongerExistsEndsWithItsRepair) {
  learn_faults({meter_id});
  replace_head_line();
  learn_faults({});
  expect_entry(meter_id, false);
}

TEST_P(MovingCalibrationTest, StorageLimitKeepsNoOutdatedFinding) {
  int unlisted_count = 0;
  for (int step = 0; step < 18; ++step) {
    faulty_meter_ids = {get_meter_id(2, 0, 2 + (step % 7))};
    publish_snapshots(5 * kSnapshotsPerMovingRound);
    const std::set<Id> ids = list_findings();
    ASSERT_THAT(ids, testing::IsSubsetOf(faulty_meter_ids)) << step;
    unlisted_count += ids.empty() ? 1 : 0;
  }
  EXPECT_GT(unlisted_count, 0) << "the storage limit was not reached";
  EXPECT_LT(unlisted_count, 14);
}

TEST_P(MovingCalibrationTest, FindingOfARemovedSubstationEnds) {
  learn_faults({meter_id});
  activate_model(make_network({3, 4}));
  learn_faults({});
}

TEST_P(MovingCalibrationTest, FeederThatReturnsFromAWholeTransferHasTheNewestEntries) {
  const Id other_id = get_meter_id(2, 0, 3);
  learn_faults({meter_id});
  transfer_section(2, 0, true, 0);
  learn_faults({other_id});
  freeze_calibration();
  transfer_section(2, 0, false, 0);
  expect_entry(meter_id, false);
  expect_entry(other_id, true);
}

TEST_P(MovingCalibrationTest, DeenergizedSectionKeepsItsEntriesAndFindings) {
  learn_faults({meter_id});
  const auto set_supply = [this](int status) {
    change_topology({{"line", {{{"id", get_line_id(2, 0, kSectionPosition)}, {"from_status", status}}}}});
  };
  set_supply(0);
  for (int position = kSectionPosition; position < kBusesPerFeeder; ++position) {
    silent_sensor_ids.insert({get_meter_id(2, 0, position), get_meter_id(2, 0, position) - 1});
  }
  learn_faults({meter_id, get_meter_id(2, 0, 3)});
  freeze_calibration();
  set_supply(1);
  silent_sensor_ids.clear();
  expect_entry(meter_id, true);
}

TEST_P(MovingCalibrationTest, FeederIsCalibratedWhileItsNeighborIsSwitchedAtEverySample) {
  faulty_meter_ids = {meter_id};
  // Five loads are switched in turn, so that no plan recurs within a round.
  for (int count = 0; count < 5 * kSnapshotsPerMovingRound; ++count) {
    change_topology({{"sym_load", {{{"id", get_node_id(2, 1, count % 5) + 2}, {"status", count / 5 % 2}}}}});
    publish_snapshots(1);
  }
  EXPECT_THAT(list_findings(), testing::Contains(meter_id));
}

TEST_P(MovingCalibrationTest, FeederIsCalibratedWhileItIsSwitchedInEveryRound) {
  faulty_meter_ids = {meter_id};
  // Consecutive rounds end in different states, and none has a whole window of one.
  for (int count = 0; count < 3 * kMovingRoundLimit; ++count) {
    change_topology({{"sym_load", {{{"id", get_node_id(2, 0, 3) + 2}, {"status", count % 2}}}}});
    publish_snapshots(kSnapshotsPerMovingRound / 3);
  }
  EXPECT_THAT(list_findings(), testing::Contains(meter_id));
}

TEST_P(MovingCalibrationTest, CalibrationOfAFeederIsTheSameBeforeAndAfterItsVersionIsPlanned) {
  learn_faults({meter_id, get_meter_id(2, 1, 8), get_meter_id(3, 0, 8)});
  freeze_calibration();
  const std::string query =
      "?feeder=" + get_json(fmt::format("/v1/topology/latest?bus={}", meter_id - 4))["feeders"][0]["id"].dump();
  publish_snapshots(1);
  transfer_section(2, 1, true);
  EXPECT_EQ(list_faulty_entries(query), std::set{meter_id});
  publish_snapshots(1);
  start_gateway(0);
  EXPECT_EQ(list_faulty_entries(query), std::set{meter_id});
}

TEST_P(MovingCalibrationTest, EntryFollowsItsSubstationToAnotherArea) {
  learn_faults({meter_id});
  freeze_calibration();
  const Json version = get_json("/v1/topology/latest").at("topology_version");
  activate_model(make_network({0, 1, 2, 3}));
  expect_entry(meter_id, true);
  const std::string target = "/v1/calibration/rollback?request_id=rollback&to=" + version.dump();
  ASSERT_EQ(post_body(target, "").status, 200);
  expect_entry(meter_id, true);
}

// Has one area and one worker per substation. Every second substation has a faulty meter, so the first calibration
// does not cover the others.
class HalfCalibratedCluster : public SubstationCluster {
 public:
  explicit HalfCalibratedCluster(int area_count) {
    cluster = protocol::describe_test_cluster(protocol::kDefaultPeriod, area_count);
    cluster.periods_per_calibration_sample = 1;
    for (int substation = 2; std::ssize(substations_) < area_count; substation += 2) {
      substations_.insert(substation);
      if (substation % 4 == 0) {
        faulty_meter_ids.insert(get_meter_id(substation, 0, 8));
      }
    }
    start_substations(make_network(substations_));
    lose_messages([this](const std::string& receiver, const protocol::Envelope& message) {
      if (message.calibration_report().has_entry()) {
        proposal_digests_.insert(message.calibration_report().entry().proposals().digest());
      }
      for (const protocol::Blob& blob : message.store().get_reply().blobs()) {
        if (receiver.starts_with("worker") && proposal_digests_.contains(blob.reference().digest())) {
          loaded_bytes_[receiver] += blob.content().size();
        }
      }
      return false;
    });
  }

  // Both return the bytes of proposals that the busiest worker has loaded so far.
  std::size_t learn_faults() {
    for (int round = 0;
         round < kMovingRoundLimit && get_json("/v1/calibration").at("finding_count") != faulty_meter_ids.size();
         ++round) {
      publish_snapshots(kSnapshotsPerMovingRound);
    }
    EXPECT_EQ(get_json("/v1/calibration").at("finding_count"), faulty_meter_ids.size());
    EXPECT_EQ(post_body("/v1/calibration/freeze?request_id=freeze", "").status, 200);
    return audit_and_get_loaded_bytes();
  }
  std::size_t add_first_substation() {
    substations_.insert(0);
    activate_model(make_network(substations_));
    return audit_and_get_loaded_bytes();
  }

 private:
  std::size_t audit_and_get_loaded_bytes() {
    EXPECT_EQ(get_json(fmt::format("/v1/estimates/{}/audit", publish_snapshots(2))).at("confirmed"), true);
    const std::size_t byte_count = std::ranges::max(std::views::values(loaded_bytes_));
    fmt::print("{} areas: at most {} bytes\n", substations_.size(), byte_count);
    return byte_count;
  }

  std::set<int> substations_;
  std::set<Digest> proposal_digests_;
  std::map<std::string, std::size_t> loaded_bytes_{{"", 0}};
};

TEST(CalibrationLoadTest, WorkerLoadsOnlyTheProposalsOfItsAreas) {
  HalfCalibratedCluster small(12);
  HalfCalibratedCluster large(48);
  const std::size_t small_byte_count = small.learn_faults();
  EXPECT_GT(small_byte_count, 0);
  EXPECT_LE(large.learn_faults(), 2 * small_byte_count);
  EXPECT_LE(large.add_first_substation(), 2 * small.add_first_substation());
}

}  // namespace
}  // namespace gridse::api
