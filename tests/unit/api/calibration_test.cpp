// Calibration on a simulated cluster, with a generated network under field conditions.

#include "coordinator/maintenance/calibration_scheduler.h"
#include "grid/network_json.h"
#include "records/calibration/proposals.h"
#include "support/renumbered_network.h"
#include "synthetic/frame_encoder.h"
#include "synthetic/generator/snapshot_generator.h"
#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

constexpr int kSnapshotsPerRound = 6;
constexpr int kRoundLimit = 12;

// The parameter is the area size. The smaller one gives several areas, and so groups of feeders.
class CalibrationTest : public testing::TestWithParam<Index>, public ServiceCluster {
 public:
  CalibrationTest() {
    cluster.periods_per_calibration_sample = 1;
    start_services(generator.get_network(), {.target_area_size = GetParam()});
  }

  // Expects each to be complete, and returns the ID of the last.
  SnapshotId publish_snapshots(int count) {
    SnapshotId snapshot_id = 0;
    for (int index = 0; index < count; ++index) {
      const auto sensors = generator.generate_snapshot(10 * snapshot_count_++).scenario.sensors;
      snapshot_id = begin_snapshot();
      for (const auto& frame : synthetic::encode_frames(catalog_, sensors, synthetic::WireFormat::kBinary)) {
        start_request({"POST",
                       fmt::format("/v1/snapshots/{}/streams/{}?model_version=1", snapshot_id, frame.stream),
                       {},
                       frame.body},
                      0);
      }
      const Json estimate = get_json(fmt::format("/v1/estimates/{}?wait_ms=2000&table=zones", snapshot_id));
      EXPECT_EQ(estimate.at("status"), "published") << estimate;
      EXPECT_THAT(estimate.dump(), testing::Not(testing::HasSubstr("stale")));
    }
    return snapshot_id;
  }

  Json get_calibration_version() { return get_json("/v1/calibration").at("calibration_version"); }
  std::string get_findings(const Json& version) {
    return get_json(fmt::format("/v1/topology/{}/findings", version.dump())).at("findings").dump();
  }
  // Returns what is learned about the elements.
  std::string get_entries(const Json& version) {
    Json calibration = get_json(fmt::format("/v1/topology/{}/calibration", version.dump()));
    calibration.erase("tolerances");
    return calibration.dump();
  }

  // Returns the topology version of the next update.
  Json publish_until_update() {
    const Json previous = get_calibration_version();
    for (int index = 0; index < kRoundLimit * kSnapshotsPerRound && get_calibration_version() == previous; ++index) {
      publish_snapshots(1);
    }
    EXPECT_NE(get_calibration_version(), previous);
    return get_calibration_version();
  }

  Json post_change(const std::string& target) {
    const Exchange& exchange = post_body("/v1/calibration/" + target, "");
    EXPECT_EQ(exchange.status, 200) << exchange.body;
    return exchange.parse_body();
  }

  void expect_confirmed_audit(SnapshotId snapshot_id) {
    EXPECT_EQ(get_json(fmt::format("/v1/estimates/{}/audit", snapshot_id)).at("mismatched_feeder_ids"), Json::array());
  }

  void restart_nodes(protocol::NodeRole role) {
    std::ranges::for_each(cluster.get_nodes(role), std::bind_front(&CalibrationTest::start_node, this));
  }

  synthetic::SnapshotGenerator generator{{.scale = 0.02, .conditions = {synthetic::kFieldEffects}}};

 private:
  grid::SensorCatalog catalog_{generator.get_network()};
  std::uint64_t snapshot_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(AreaSize, CalibrationTest, testing::Values(100, 100'000), testing::PrintToStringParamName());

TEST_P(CalibrationTest, UpdateIsAVersionThatChangesNeitherTheModelNorEarlierEstimates) {
  const std::string model = send_request({.target = "/v1/topology/1/network"}).body;
  const SnapshotId first_id = publish_snapshots(1);
  const std::string weights_target = fmt::format("/v1/estimates/{}/weights", first_id);
  const std::string weights = send_request({.target = weights_target}).body;

  const Json version = publish_until_update();
  const Json change = get_json("/v1/calibration/changes").at("changes").at(0);
  EXPECT_EQ(change.at("topology_version"), version);
  EXPECT_EQ(change.at("calibration_action"), "update");
  EXPECT_EQ(change.at("author"), "gridse");
  EXPECT_EQ(change.at("update"), Json::object());
  EXPECT_TRUE(get_entries(version) != get_entries(1));
  const SnapshotId calibrated_id = publish_snapshots(1);
  publish_until_update();
  for (const SnapshotId snapshot_id : {first_id, calibrated_id, publish_snapshots(1)}) {
    expect_confirmed_audit(snapshot_id);
  }
  start_gateway(0);
  EXPECT_TRUE(send_request({.target = weights_target}).body == weights);
  EXPECT_TRUE(send_request({.target = "/v1/topology/latest/network"}).body == model);
  EXPECT_TRUE(get_json("/v1/topology/latest/corrected-network") != Json::parse(model));
}

TEST_P(CalibrationTest, ContinuesWhileWorkersAndCoordinatorsRestartAfterEveryRound) {
  for (int round = 0; round < kRoundLimit && get_calibration_version().is_null(); ++round) {
    publish_snapshots(kSnapshotsPerRound + 3);
    restart_nodes(protocol::NodeRole::kWorker);
    restart_nodes(protocol::NodeRole::kCoordinator);
    simulation.run_for(cluster.period);
  }
  EXPECT_FALSE(get_calibration_version().is_null());
  expect_confirmed_audit(publish_snapshots(1));
}

TEST_P(CalibrationTest, TwinRunsTheJobsThatAPrimaryDoesNotReport) {
  std::map<std::pair<SnapshotId, Id>, std::string> primaries;
  lose_messages([&primaries](const std::string& receiver, const protocol::Envelope& message) {
    bool is_primary = false;
    for (const protocol::CalibrationJob& job : message.calibration_jobs().jobs()) {
      is_primary =
          primaries.try_emplace({job.snapshot_id(), job.state().feeder_id()}, receiver).first->second == receiver;
    }
    return is_primary;
  });
  publish_until_update();
  EXPECT_THAT(send_request({.target = "/metrics"}).body, testing::HasSubstr("gridse_calibration_unfinished_jobs 0\n"));
}

TEST_P(CalibrationTest, FreezeOvertakesARunningRound) {
  int proposal_count = 0;
  lose_messages([&](const std::string& /*receiver*/, const protocol::Envelope& message) {
    if (message.calibration_report().has_entry() && proposal_count++ == 0) {
      simulation.schedule_event(Duration(0),
                                [this] { start_request({"POST", "/v1/calibration/freeze?request_id=a"}, 0); });
    }
    return false;
  });
  const Json version = publish_until_update();
  publish_snapshots(2);
  const int first_round_count = proposal_count;
  publish_snapshots(3 * kSnapshotsPerRound);
  EXPECT_EQ(proposal_count, first_round_count);
  EXPECT_EQ(get_calibration_version(), version);
  EXPECT_EQ(get_json("/v1/calibration").at("frozen"), true);
  EXPECT_EQ(get_json("/v1/calibration").at("parts"), Json::array());

  post_change("resume?request_id=b");
  publish_until_update();
  EXPECT_NE(get_json("/v1/calibration").at("parts"), Json::array());
}

TEST_P(CalibrationTest, RollbackRestoresAndFreezesAnEarlierCalibration) {
  const Json first = publish_until_update();
  EXPECT_TRUE(get_entries(publish_until_update()) != get_entries(first));
  for (const Json& source : {Json(1), first}) {
    const std::string target = fmt::format("rollback?request_id={0}&to={0}", source.dump());
    const Json change = post_change(target);
    EXPECT_EQ(change.at("author"), "admin");
    EXPECT_EQ(change.at("restored_topology_version"), source);
    EXPECT_EQ(post_change(target), change);
    EXPECT_TRUE(get_entries(change.at("topology_version")) == get_entries(source));
    EXPECT_EQ(get_findings(change.at("topology_version")), get_findings(source));
    EXPECT_EQ(get_json("/v1/calibration").at("frozen"), true);
    expect_confirmed_audit(publish_snapshots(1));
  }
}

TEST_P(CalibrationTest, SwitchingAndActivationKeepTheCalibration) {
  publish_until_update();
  const std::string entries = get_entries(post_change("freeze?request_id=a").at("topology_version"));
  open_line(generator.get_network().lines.back().id);
  const Exchange& activation = start_request(
      {"POST", "/v1/models?request_id=b", {}, net::share_bytes(grid::format_network(generator.get_network()))}, 0);
  const SnapshotId snapshot_id = publish_snapshots(3);
  ASSERT_EQ(activation.status, 200);
  EXPECT_TRUE(get_entries(activation.parse_body().at("topology_version")) == entries);
  EXPECT_EQ(get_json("/v1/calibration").at("frozen"), true);
  expect_confirmed_audit(snapshot_id);
}

TEST_P(CalibrationTest, EntriesFollowTheirElementsThroughARenumberingAndARollback) {
  constexpr Id kShift = 2;
  const grid::Network labelled = grid::add_external_ids(generator.get_network());
  ASSERT_EQ(post_body("/v1/models?request_id=labelled", grid::format_network(labelled)).status, 200);
  publish_until_update();
  const Json source = post_change("freeze?request_id=a").at("topology_version");
  Json expected = Json::parse(get_entries(source));
  ASSERT_FALSE(expected.at("branches").empty());
  for (Json& entries : expected) {
    for (std::size_t index = 0; entries.is_array() && index < entries.size(); ++index) {
      for (const char* key : {"id", "measured_object", "feeder_id"}) {
        if (entries[index].contains(key)) entries[index][key] = entries[index][key].get<Id>() + kShift;
      }
    }
  }
  const grid::Network shifted = grid::renumber_network(labelled, [](Id id) { return id + kShift; });
  const Exchange& activation = post_body("/v1/models?request_id=shifted", grid::format_network(shifted));
  ASSERT_EQ(activation.status, 200) << activation.body;
  EXPECT_TRUE(get_entries(activation.parse_body().at("topology_version")) == expected.dump());
  expect_confirmed_audit(publish_snapshots(2));
  post_change("rollback?request_id=b&to=1");
  EXPECT_TRUE(get_entries(post_change("rollback?request_id=c&to=" + source.dump()).at("topology_version")) ==
              expected.dump());
  post_change("resume?request_id=d");
  publish_until_update();
}

TEST_P(CalibrationTest, CorrectedNetworkIncludesTheResistanceTolerance) {
  post_change("freeze?request_id=a");
  publish_snapshots(kSnapshotsPerRound);
  const double resistance = get_json("/v1/topology/latest").at("tolerances").at("resistance");
  ASSERT_GT(resistance, 0.01);
  const grid::Network corrected =
      grid::parse_network(send_request({.target = "/v1/topology/latest/corrected-network"}).body);
  EXPECT_DOUBLE_EQ(corrected.lines.at(0).r1, generator.get_network().lines.at(0).r1 * (1 + resistance));
}

TEST_P(CalibrationTest, NextRoundRemovesTheFindingOfACorrectedTap) {
  const grid::Transformer& transformer =
      *std::ranges::min_element(generator.get_network().transformers, {}, &grid::Transformer::u2);
  const auto report_tap = [&](int position) {
    const Json update{{"transformer", Json::array({{{"id", transformer.id}, {"tap_pos", position}}})}};
    const Json request{{"request_id", fmt::format("tap{}", position)}, {"update", update}};
    EXPECT_EQ(post_body("/v1/topology/changes", request.dump()).status, 200);
  };
  const auto is_listed = [&](const Json& version) {
    return get_findings(version).find(fmt::format(R"("id":{},)", transformer.id)) != std::string::npos;
  };
  const int position = transformer.tap_pos.value_or(0);
  report_tap(position > 0 ? position - 1 : position + 1);
  for (int count = 0; !is_listed(publish_until_update()); ++count) {
    ASSERT_LT(count, kRoundLimit);
  }
  report_tap(position);
  publish_snapshots(kSnapshotsPerRound + 2);
  EXPECT_FALSE(is_listed(get_calibration_version()));
}

TEST_F(ServiceTest, InvalidCalibrationRequestAddsNoVersion) {
  EXPECT_EQ(post_body("/v1/calibration/freeze?request_id=a", "").status, 200);
  EXPECT_EQ(post_body("/v1/calibration/resume?request_id=a", "").status, 409);
  EXPECT_THAT(post_body("/v1/calibration/resume", "").body, testing::HasSubstr("request_id: "));
  EXPECT_THAT(post_body("/v1/calibration/rollback?request_id=b", "").body, testing::HasSubstr("to: "));
  EXPECT_EQ(post_body("/v1/calibration/rollback?request_id=b&to=9", "").status, 404);
  EXPECT_EQ(send_request({"POST", "/v1/calibration/resume?request_id=b", {{"Authorization", "Bearer viewer"}}}).status,
            403);
  EXPECT_EQ(send_request({.target = "/v1/topology/1/calibration?feeder=77"}).status, 404);
  EXPECT_EQ(get_json("/v1/calibration").at("topology_version"), 2);
}

// Replaces the workers' reports with ones that have new proposals whenever the job allows them.
TEST(CalibrationTimingTest, JobsRunAlthoughASnapshotIsAlwaysInFlight) {
  ServiceCluster service;
  service.cluster = protocol::describe_test_cluster(Duration(100));
  service.start_services(service.network.get_network());
  int report_count = 0;
  service.lose_messages([&report_count](const std::string&, const protocol::Envelope& message) {
    report_count += message.has_calibration_report() ? 1 : 0;
    return false;
  });
  for (int count = 0; count < 90; ++count) {
    const SnapshotId time_ms = service.begin_snapshot();
    // Each stream is one period later than the previous one.
    for (int index = 0; index < ThreeFeederNetwork::kFeederCount; ++index) {
      const std::string stream = ThreeFeederNetwork::get_stream_name(index);
      const SnapshotId snapshot_id = time_ms - (index * service.cluster.period.count());
      const auto body = net::share_bytes(grid::encode_binary_frame(service.network.make_frame(stream, snapshot_id)));
      service.start_request({"POST", fmt::format("/v1/snapshots/{}/streams/{}", snapshot_id, stream), {}, body}, 0);
    }
  }
  EXPECT_GE(report_count, ThreeFeederNetwork::kFeederCount);
}

TEST(CalibrationLimitTest, FeederThatAlwaysWinsStoresOnlyItsBurst) {
  ServiceCluster service;
  service.cluster.periods_per_calibration_sample = service.cluster.samples_per_calibration_round = 1;
  service.start_services(service.network.get_network());
  protocol::SimulatedNode& reporter = service.simulation.start_node("reporter");
  const protocol::Blob proposals = protocol::make_blob(protocol::encode_proposals({}), protocol::kPermanentSnapshotId,
                                                       service.cluster.get_node_names(protocol::NodeRole::kStore));
  for (const auto& [name, disk] : service.disks) {
    disk->write_blobs({&proposals});
  }
  std::map<Id, int> improvement_counts;
  std::map<Id, int> proposal_counts;
  service.lose_messages([&](const std::string& /*receiver*/, const protocol::Envelope& message) {
    for (const protocol::CalibrationJob& job : message.calibration_jobs().jobs()) {
      protocol::Envelope reply;
      protocol::CalibrationReport& report = *reply.mutable_calibration_report();
      *report.mutable_state() = job.state();
      report.mutable_state()->set_snapshot_id(job.snapshot_id());
      improvement_counts[job.state().feeder_id()] += job.allows_improvement() ? 1 : 0;
      if (job.allows_new_findings()) {
        ++proposal_counts[job.state().feeder_id()];
        report.mutable_entry()->set_snapshot_id(job.snapshot_id());
        *report.mutable_entry()->mutable_proposals() = proposals.reference();
      }
      reporter.set_timer(Duration(0), [&, reply] {
        broadcast_message(reporter, service.cluster.get_node_names(protocol::NodeRole::kCoordinator), reply);
      });
    }
    return message.has_calibration_jobs();
  });
  for (int round = 0; round < protocol::kRoundsPerCalibrationRefill * 3 / 2; ++round) {
    service.publish_snapshot();
  }
  ASSERT_FALSE(proposal_counts.empty());
  EXPECT_THAT(improvement_counts, testing::Each(testing::Pair(testing::_, protocol::kCalibrationBurstLimit / 2)));
  EXPECT_THAT(proposal_counts, testing::Each(testing::Pair(testing::_, protocol::kCalibrationBurstLimit + 1)));
}

}  // namespace
}  // namespace gridse::api
