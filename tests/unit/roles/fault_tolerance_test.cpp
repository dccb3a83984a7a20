#include "cluster/log_keys.h"
#include "cluster/placement/placement.h"
#include "cluster/scheduling.h"
#include "unit/roles/cluster_fixture.h"

namespace gridse::protocol {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class FaultToleranceTest : public ClusterTest {
 protected:
  // A pass takes 3 s once it reaches the zone whose ID is assigned to the result.
  std::optional<Id>& start_cluster_with_stalls() {
    worker_options.before_zone_estimate = [this](SnapshotId, Id zone_id) {
      is_task_stalled_ |= zone_id == stalled_zone_id_;
      return !is_task_stalled_;
    };
    simulation.get_fault_model().get_compute_duration = [this](auto&&) {
      return Duration(std::exchange(is_task_stalled_, false) ? 3000 : 1);
    };
    start_cluster();
    return stalled_zone_id_;
  }

 private:
  std::optional<Id> stalled_zone_id_;
  bool is_task_stalled_ = false;
};

auto match_stale_zone(Id zone_id, SnapshotId last_fresh_snapshot_id) {
  return testing::AllOf(testing::Property(&StaleZone::zone_id, zone_id),
                        testing::Property(&StaleZone::last_fresh_snapshot_id, last_fresh_snapshot_id));
}

TEST_F(FaultToleranceTest, OneMachineFailingAtAnyPointAddsNoWait) {
  for (int failure_time_ms = 0; failure_time_ms < 25; ++failure_time_ms) {
    SCOPED_TRACE(failure_time_ms);
    start_cluster();
    const SnapshotId snapshot_id = begin_snapshot();
    send_frames(snapshot_id);
    simulation.run_for(Duration(failure_time_ms));
    for (const char* name : {"gateway-0", "worker-0", "coordinator-0", "store-0"}) {
      simulation.get_node(name).kill();
    }
    expect_complete_estimate(wait_for_outcome(snapshot_id));
    expect_complete_estimate(run_snapshot());
  }
}

TEST_F(FaultToleranceTest, ConflictAfterOtherFramesIsNamedWithAreaNodes) {
  cluster = describe_test_cluster(kDefaultPeriod, /*worker_count=*/3, /*gateway_count=*/2, /*store_count=*/3,
                                  /*area_node_count=*/2);
  start_cluster();
  run_snapshot();
  const SnapshotId snapshot_id = begin_snapshot();
  send_frames(snapshot_id, 2);
  simulation.run_for(Duration(10));
  std::vector<grid::SensorUpdate> degraded_frame = network.make_frame("stream-0", snapshot_id);
  degraded_frame.pop_back();
  gateways.at("gateway-0")
      ->submit_frame(snapshot_id, "stream-0", grid::encode_binary_frame(degraded_frame),
                     [](const FrameResult& result) { EXPECT_EQ(result.status, IngestStatus::kConflict); });
  send_frames(snapshot_id);
  EXPECT_THAT(wait_for_outcome(snapshot_id).manifest.conflicting_streams(), testing::ElementsAre("stream-0"));
}

TEST_F(FaultToleranceTest, HeartbeatsAndNoticesSurviveTheFailureOfAnyAreaNode) {
  // The last two have area nodes as their parents.
  cluster = describe_test_cluster(kDefaultPeriod, /*worker_count=*/10, /*gateway_count=*/2, /*store_count=*/3,
                                  /*area_node_count=*/10);
  start_cluster();
  expect_complete_estimate(run_snapshot());
  for (const char* name : {"area-0", "area-1", "area-8"}) {
    SCOPED_TRACE(name);
    simulation.get_node(name).kill();
    expect_complete_estimate(run_snapshot());
    simulation.run_for(2 * kFailureTimeout);
    EXPECT_EQ(read_placement().workers_size(), 10);
    EXPECT_EQ(gateways.at("gateway-0")->find_unready_reason(), std::nullopt);
    start_cluster();
  }
}

TEST_F(FaultToleranceTest, BackupWithoutItsOwnSlicesWaitsForALivePrimary) {
  start_cluster();
  simulation.get_fault_model().get_compute_duration = [](const std::string& name) {
    return Duration(name.starts_with("worker") ? 60 : 1);
  };
  run_snapshot();
  std::set<std::string> reporting_workers;
  drop_messages([&](const std::string& sender, const auto&, const Envelope& message) {
    for (const FactorReport& report : message.factor_batch().reports()) {
      if (report.feeder_id() == ThreeFeederNetwork::get_line_id(2, 0)) {
        reporting_workers.insert(sender);
      }
    }
    return false;
  });
  const SnapshotId snapshot_id = begin_snapshot();
  const std::string stream = ThreeFeederNetwork::get_stream_name(2);
  send_frame("gateway-0", snapshot_id, stream, grid::encode_binary_frame(network.make_frame(stream, snapshot_id)));
  simulation.run_for(Duration(150));
  EXPECT_EQ(reporting_workers.size(), 1);
}

TEST_F(FaultToleranceTest, SlowDisksCauseNoHedgedCorrection) {
  start_cluster();
  simulation.get_fault_model().get_disk_duration = [](const auto&) { return Duration(60); };
  int correction_count = 0;
  drop_messages([&](const std::string& sender, const auto&, const Envelope& message) {
    correction_count += sender == "coordinator-0" ? message.correction_batch().entries_size() : 0;
    return false;
  });
  const SnapshotOutcome outcome = run_snapshot();
  expect_complete_estimate(outcome, Duration(400));
  EXPECT_EQ(correction_count, std::ssize(outcome.feeders));
}

TEST_F(FaultToleranceTest, HedgesTheCorrectionsOfALiveWorkerThatCannotWrite) {
  start_cluster();
  for (const std::string& worker : cluster.get_node_names(NodeRole::kWorker)) {
    drop_messages([worker](const std::string& sender, const auto&, const Envelope& message) {
      return sender == worker && message.has_store();
    });
    expect_complete_estimate(run_snapshot(), Duration(70));
  }
}

TEST_F(FaultToleranceTest, PausingAnyNodeCostsNoSnapshot) {
  start_cluster();
  for (const NodeDescription& node : cluster.nodes) {
    SCOPED_TRACE(node.name);
    simulation.get_node(node.name).pause();
    expect_complete_estimate(run_snapshot());
    expect_complete_estimate(run_snapshot());
    simulation.get_node(node.name).resume();
    expect_complete_estimate(run_snapshot());
  }
}

TEST_F(FaultToleranceTest, OneWrongClockChangesNothing) {
  start_cluster();
  for (const Duration offset : {Duration(3'600'000), Duration(-3'600'000)}) {
    for (const char* name : {"gateway-0", "worker-0", "coordinator-0", "store-0"}) {
      simulation.get_node(name).set_clock_offset(offset);
    }
    expect_complete_estimate(run_snapshot());
    EXPECT_GE(run_snapshot(0).wait, cluster.cutoffs.commit);
  }
}

TEST_F(FaultToleranceTest, DuplicatedAndReorderedMessagesCountOnce) {
  simulation.get_fault_model().get_message_delays = [count = 0](auto&&...) mutable {
    ++count;
    return std::vector{Duration(count * 7 % 13), Duration(count * 5 % 17), Duration(2000)};
  };
  start_cluster();
  for (int count = 0; count < 3; ++count) {
    expect_complete_estimate(run_snapshot(), Duration(200));
  }
}

TEST_F(FaultToleranceTest, RetransmitsEveryStage) {
  start_cluster();
  for (const auto stage :
       {Envelope::kSliceBatch, Envelope::kFactorBatch, Envelope::kCorrectionBatch, Envelope::kShardBatch}) {
    SCOPED_TRACE(stage);
    drop_messages([this, stage](auto&&, auto&&, const Envelope& message) {
      return message.body_case() == stage && simulation.get_time_ms() % cluster.period.count() < 100;
    });
    expect_complete_estimate(run_snapshot(), cluster.cutoffs.get_resend_interval() + kPromptWait);
  }
}

TEST_F(FaultToleranceTest, WorkerWithoutFramesDoesNotBeatItsSlowTwin) {
  start_cluster();
  simulation.get_fault_model().get_message_delays = [](const auto& sender, const auto& receiver,
                                                       const Envelope& message) {
    const bool is_lost = receiver == "worker-0" && message.has_slice_batch();
    const bool is_slow = sender != "worker-0" && message.has_factor_batch();
    return std::vector<Duration>(is_lost ? 0 : 1, Duration(is_slow ? 600 : 1));
  };
  expect_complete_estimate(run_snapshot(), Duration(650));
}

TEST_F(FaultToleranceTest, CoordinatorWithoutFactorsDoesNotBeatItsSlowTwin) {
  start_cluster();
  simulation.get_fault_model().get_message_delays = [](const auto& sender, const auto& receiver,
                                                       const Envelope& message) {
    const bool is_lost = receiver == "coordinator-0" && sender != "worker-0" && message.has_factor_batch();
    const bool is_slow = receiver == "coordinator-1" && message.has_factor_batch();
    const bool is_slow_shard = receiver == "coordinator-1" && message.has_shard_batch();
    return std::vector<Duration>(is_lost ? 0 : 1, Duration((is_slow ? 650 : 1) + (is_slow_shard ? 100 : 0)));
  };
  expect_complete_estimate(run_snapshot(), Duration(850));
}

TEST_F(FaultToleranceTest, IsolatedCoordinatorDoesNotBeatATwinThatLacksOnlyAStream) {
  start_cluster();
  for (const std::string& isolated : cluster.get_node_names(NodeRole::kCoordinator)) {
    SCOPED_TRACE(isolated);
    drop_messages([isolated](const auto& sender, const auto& receiver, const Envelope& message) {
      return message.has_attempt_notice() ||
             (receiver == isolated && sender != "worker-0" && message.has_factor_batch());
    });
    const SnapshotOutcome outcome = run_snapshot(2);
    EXPECT_THAT(outcome.manifest.missing_streams(), ElementsAre("stream-2"));
    EXPECT_EQ(outcome.get_stale_zones().size(), 0);
  }
}

TEST_F(FaultToleranceTest, RestartedCoordinatorDoesNotSkipItsTwinsAttempt) {
  cluster = describe_test_cluster(Duration(1000));
  start_cluster();
  simulation.get_fault_model().get_transaction_delays = [](const std::string& node_name, const auto&) {
    return FaultModel::TransactionDelays{Duration(node_name == "coordinator-0" ? 800 : 1)};
  };
  run_snapshot();
  const SnapshotId snapshot_id = begin_snapshot();
  simulation.get_node("coordinator-1").kill();
  send_frames(snapshot_id);
  simulation.run_for(cluster.cutoffs.get_skip_cutoff());
  start_node(cluster.get_nodes(NodeRole::kCoordinator).back());
  expect_complete_estimate(wait_for_outcome(snapshot_id), cluster.cutoffs.commit);
}

TEST_F(FaultToleranceTest, FirstSnapshotAfterAPauseHasMoreThanAPeriodToCommit) {
  cluster = describe_test_cluster(Duration(100));
  cluster.cutoffs = {.inputs = Duration(2000), .factors = Duration(3500), .commit = Duration(7000)};
  start_cluster();
  simulation.run_for(2 * cluster.cutoffs.commit);
  simulation.get_fault_model().get_transaction_delays = [this](auto&&...) {
    return FaultModel::TransactionDelays{2 * cluster.period};
  };
  expect_complete_estimate(run_snapshot(), cluster.cutoffs.commit);
}

TEST_F(FaultToleranceTest, StalledZoneAloneIsStale) {
  std::optional<Id>& stalled_zone_id = start_cluster_with_stalls();
  const SnapshotOutcome fresh = run_snapshot();
  const FeederLayout feeder = read_feeder_layouts(fresh.manifest.layout(), get_blob_reader()).back();
  ASSERT_GT(feeder.zone_ids_size(), 1);

  stalled_zone_id = feeder.zone_ids(0);
  for (int count = 0; count < 4; ++count) {
    const SnapshotOutcome outcome = run_snapshot();
    EXPECT_THAT(outcome.get_stale_zones(),
                ElementsAre(match_stale_zone(feeder.zone_ids(0), fresh.record.snapshot_id())));
    EXPECT_LE(outcome.wait, cluster.cutoffs.factors + kPromptWait);
    EXPECT_THAT(audit_outcome(outcome).mismatched_feeder_ids, IsEmpty());
  }
  stalled_zone_id.reset();
  expect_complete_estimate(run_snapshot());
}

TEST_F(FaultToleranceTest, StalledZoneCostsNoSnapshotIfItsWritesOutlastTheTimeAfterTheFactorCutoff) {
  std::optional<Id>& stalled_zone_id = start_cluster_with_stalls();
  stalled_zone_id = read_feeder_layouts(run_snapshot().manifest.layout(), get_blob_reader()).back().zone_ids(0);
  simulation.get_fault_model().get_disk_duration = [](auto&&) { return Duration(170); };
  const SnapshotOutcome outcome = run_snapshot();
  ASSERT_EQ(outcome.record.skip_reason(), "");
  EXPECT_THAT(outcome.get_stale_zones(), ElementsAre(testing::Property(&StaleZone::zone_id, *stalled_zone_id)));
}

TEST_F(FaultToleranceTest, StalledZoneCostsNoSnapshotIfAllDisksStallFromTheFactorCutoffToTheCommitCutoff) {
  std::optional<Id>& stalled_zone_id = start_cluster_with_stalls();
  stalled_zone_id = read_feeder_layouts(run_snapshot().manifest.layout(), get_blob_reader()).back().zone_ids(0);
  const SnapshotId snapshot_id = begin_snapshot();
  send_frames(snapshot_id);
  simulation.run_for(cluster.cutoffs.factors - Duration(10));
  simulation.get_fault_model().get_disk_duration = [](auto&&) { return Duration(350); };
  const SnapshotOutcome outcome = wait_for_outcome(snapshot_id);
  ASSERT_EQ(outcome.record.skip_reason(), "");
  EXPECT_THAT(outcome.get_stale_zones(), ElementsAre(testing::Property(&StaleZone::zone_id, *stalled_zone_id)));
}

TEST_F(FaultToleranceTest, StalledZoneAloneIsStaleIfFramesAreLate) {
  std::optional<Id>& stalled_zone_id = start_cluster_with_stalls();
  stalled_zone_id = read_feeder_layouts(run_snapshot().manifest.layout(), get_blob_reader()).back().zone_ids(0);
  for (const Duration frame_delay : {Duration(750), cluster.cutoffs.inputs - Duration(10)}) {
    const SnapshotId snapshot_id = begin_snapshot();
    simulation.run_for(frame_delay);
    send_frames(snapshot_id);
    EXPECT_THAT(wait_for_outcome(snapshot_id).get_stale_zones(),
                ElementsAre(testing::Property(&StaleZone::zone_id, *stalled_zone_id)));
    simulation.run_for(Duration(4000));
  }
}

TEST_F(FaultToleranceTest, RestartedCoordinatorLearnsOfEarlyFrames) {
  start_cluster();
  const SnapshotId snapshot_id = begin_snapshot() + (2 * cluster.period.count());
  send_frames(snapshot_id);
  simulation.run_for(Duration(500));
  start_node(cluster.get_nodes(NodeRole::kCoordinator).front());
  simulation.run_for(Duration(1500));
  simulation.get_node("coordinator-1").kill();
  expect_complete_estimate(wait_for_outcome(snapshot_id));
}

TEST_F(FaultToleranceTest, TwinCoversAStalledWorker) {
  start_cluster();
  for (const std::string& worker : cluster.get_node_names(NodeRole::kWorker)) {
    simulation.get_fault_model().get_compute_duration = [worker](const std::string& name) {
      return Duration(name == worker ? 3000 : 1);
    };
    expect_complete_estimate(run_snapshot());
    expect_complete_estimate(run_snapshot());
  }
}

TEST_F(FaultToleranceTest, BusyTwinCoversASlowWorkerIfFramesAreLate) {
  start_cluster();
  for (const std::string& worker : cluster.get_node_names(NodeRole::kWorker)) {
    simulation.get_fault_model().get_compute_duration = [worker](const std::string& name) {
      return Duration(name == worker ? 1000 : name.starts_with("worker") ? 100 : 1);
    };
    const SnapshotId snapshot_id = begin_snapshot();
    simulation.run_for(Duration(900));
    send_frames(snapshot_id);
    expect_complete_estimate(wait_for_outcome(snapshot_id), cluster.cutoffs.commit);
  }
}

TEST_F(FaultToleranceTest, FeederStalledOnBothTwinsIsStaleAndLeavesNoBacklog) {
  start_cluster();
  const SnapshotOutcome fresh = run_snapshot();
  const FeederLayout feeder = read_feeder_layouts(fresh.manifest.layout(), get_blob_reader()).back();
  const std::vector<std::string> twins = find_placed_workers(read_placement(), feeder.feeder_id());
  simulation.get_fault_model().get_compute_duration = [&twins](const std::string& name) {
    return Duration(std::ranges::count(twins, name) > 0 ? 3000 : 1);
  };
  for (int count = 0; count < 4; ++count) {
    const SnapshotOutcome outcome = run_snapshot();
    EXPECT_THAT(outcome.get_stale_zones(),
                testing::Contains(match_stale_zone(feeder.zone_ids(0), fresh.record.snapshot_id())));
    for (const FeederManifest& entry : outcome.feeders) {
      EXPECT_NE(entry.has_shard(),
                std::ranges::is_permutation(find_placed_workers(read_placement(), entry.feeder_id()), twins));
    }
    EXPECT_LE(outcome.wait, cluster.cutoffs.factors + kPromptWait);
    EXPECT_THAT(audit_outcome(outcome).mismatched_feeder_ids, IsEmpty());
  }
  simulation.get_fault_model() = {};
  expect_complete_estimate(run_snapshot());
}

TEST_F(FaultToleranceTest, TwinOfAWorkerWithSlowWritesHasAResendIntervalForItsShard) {
  start_cluster();
  const std::string primary = find_placed_workers(read_placement(), run_snapshot().feeders.front().feeder_id()).front();
  // The primary sends keepalives, and the other shards are too slow for an early hedge.
  simulation.get_fault_model().get_message_delays = [&](const auto& sender, auto&&, const Envelope& message) {
    EXPECT_EQ(message.attempt_notice().status().stale_zone_count(), 0);
    const bool is_write = sender.starts_with("worker") && message.store().has_put_request();
    return std::vector{Duration(!is_write ? 1 : sender == primary ? 1000 : 130)};
  };
  const SnapshotId snapshot_id = begin_snapshot();
  simulation.run_for(Duration(850));
  send_frames(snapshot_id);
  expect_complete_estimate(wait_for_outcome(snapshot_id), cluster.cutoffs.commit);
}

TEST_F(FaultToleranceTest, SecondAttemptDoesNotBeatAFirstOneWhoseWorkersAreAlive) {
  start_cluster();
  const std::vector<std::string> twins =
      find_placed_workers(read_placement(), run_snapshot().feeders.back().feeder_id());
  simulation.get_fault_model().get_message_delays = [&](const auto& sender, auto&&, const Envelope& message) {
    const bool is_slow = message.store().has_put_request() && std::ranges::count(twins, sender) > 0;
    return std::vector{Duration(is_slow ? 1250 : 1)};
  };
  expect_complete_estimate(run_snapshot(), cluster.cutoffs.commit);
}

TEST_F(FaultToleranceTest, MalformedReportsOfOnePeerCostNoSnapshot) {
  start_cluster();
  const FeederLayout feeder = read_feeder_layouts(run_snapshot().manifest.layout(), get_blob_reader()).back();
  const SnapshotId snapshot_id = begin_snapshot();
  for (const int fingerprint_count : {0, 2}) {
    Envelope notice;
    notice.mutable_frame_notice()->set_snapshot_id(snapshot_id);
    notice.mutable_frame_notice()->set_model_version(kInitialTopologyVersion);
    FrameList& frames = *notice.mutable_frame_notice()->mutable_frames();
    frames.mutable_streams()->Resize(2, 4'000'000'000);
    for (int fingerprint = 0; fingerprint < fingerprint_count; ++fingerprint) {
      frames.add_fingerprints(fingerprint);
    }
    Envelope factors;
    FactorReport& report = *factors.mutable_factor_batch()->add_reports();
    report.set_snapshot_id(snapshot_id);
    report.set_model_version(kInitialTopologyVersion);
    report.set_plan_digest(feeder.plan().digest());
    report.set_factor("\xff");
    *report.mutable_frames() = frames;
    for (const Envelope& message : {notice, factors}) {
      broadcast_message(simulation.get_node("worker-0"), cluster.get_node_names(NodeRole::kCoordinator), message);
    }
  }
  send_frames(snapshot_id);
  expect_complete_estimate(wait_for_outcome(snapshot_id));
}

TEST_F(FaultToleranceTest, FeederIsStaleWhenBothTwinsFailAfterItsFactor) {
  start_cluster();
  const Placement placement = read_placement();
  const Id feeder_id = placement.feeders().rbegin()->feeder_id();
  const std::vector<std::string> twins = find_placed_workers(placement, feeder_id);
  drop_messages([&twins](auto&&, const std::string& receiver, const Envelope& message) {
    return message.has_correction_batch() && std::ranges::count(twins, receiver) > 0;
  });
  const SnapshotOutcome outcome = run_snapshot();
  ASSERT_TRUE(is_published(outcome.record));
  EXPECT_FALSE(outcome.feeders.back().has_shard());
  EXPECT_FALSE(outcome.get_stale_zones().at(0).has_last_fresh_snapshot_id());
  EXPECT_LE(outcome.wait, cluster.cutoffs.factors + kPromptWait);
  EXPECT_THAT(audit_outcome(outcome).mismatched_feeder_ids, IsEmpty());
}

TEST_F(FaultToleranceTest, LastFreshSnapshotIgnoresUnobservableOnesAndSurvivesARestart) {
  start_cluster();
  const SnapshotOutcome fresh = run_snapshot();
  const FeederManifest feeder = run_snapshot(2).feeders.back();
  ASSERT_GT(feeder.unestimated_zones_size(), 0);
  start_cluster();
  const SnapshotId snapshot_id = begin_snapshot();
  for (const std::string& worker : find_placed_workers(read_placement(), feeder.feeder_id())) {
    simulation.get_node(worker).kill();
  }
  send_frames(snapshot_id);
  EXPECT_THAT(wait_for_outcome(snapshot_id).get_stale_zones(),
              testing::Contains(match_stale_zone(feeder.unestimated_zones(0).zone_id(), fresh.record.snapshot_id())));
}

TEST_F(FaultToleranceTest, FeedersMoveOffDeadWorkersAndBack) {
  start_cluster();
  for (const char* name : {"worker-0", "worker-1"}) {
    simulation.get_node(name).kill();
    for (int count = 0; count < 3; ++count) {
      expect_complete_estimate(run_snapshot());
    }
  }
  EXPECT_THAT(read_placement().workers(), ElementsAre("worker-2"));
  start_node({"worker-0", NodeRole::kWorker});
  expect_complete_estimate(run_snapshot());
  simulation.get_node("worker-2").kill();
  expect_complete_estimate(run_snapshot());
}

TEST_F(FaultToleranceTest, PartitionedCoordinatorDoesNotMoveAllFeedersToItsOwnMachine) {
  start_cluster();
  // machine-0 reaches the stores and etcd, and no other node.
  drop_messages([](const std::string& sender, const std::string& receiver, const Envelope&) {
    return sender.ends_with("-0") != receiver.ends_with("-0") && !sender.starts_with("store") &&
           !receiver.starts_with("store");
  });
  const auto has_single_worker = [this] { return read_placement().workers_size() < 2; };
  EXPECT_FALSE(simulation.run_until(has_single_worker, 5 * cluster.period));
}

TEST_F(FaultToleranceTest, ReconnectedCoordinatorWaitsForHeartbeatsBeforeItEvictsWorkers) {
  start_cluster();
  for (int phase_ms = 0; phase_ms < 2000; phase_ms += 50) {
    drop_messages([](const std::string& sender, const std::string& receiver, const Envelope&) {
      return receiver == "coordinator-0" && !sender.ends_with("-0");
    });
    begin_snapshot();
    simulation.run_for(Duration(4000 + phase_ms));
    // The stores are heard first.
    simulation.get_fault_model().get_message_delays = [](const auto&, const auto&, const Envelope& message) {
      return std::vector{Duration(message.has_heartbeat() ? 700 : 1)};
    };
    const auto has_evicted_worker = [this] { return read_placement().workers_size() < 3; };
    ASSERT_FALSE(simulation.run_until(has_evicted_worker, cluster.period)) << "phase_ms " << phase_ms;
  }
}

TEST_F(FaultToleranceTest, FrameThatWaitsForItsCatalogIsAwaitedBeyondTheInputCutoff) {
  start_cluster();
  const auto index = decode_record<LayoutIndex>(read_blob(run_snapshot().manifest.layout()));
  const Digest catalog_digest = decode_record<Directory>(read_blob(index.directory())).areas(0).catalog().digest();
  const SnapshotId snapshot_id = cluster.round_up_to_snapshot(simulation.get_time_ms());
  const Duration load_time = cluster.cutoffs.inputs + Duration(100);
  simulation.get_fault_model().get_message_delays = [&](const auto&, const auto&, const Envelope& message) {
    const auto& blobs = message.store().get_reply().blobs();
    const bool has_catalog = !blobs.empty() && blobs[0].reference().digest() == catalog_digest;
    return std::vector{has_catalog ? Duration(snapshot_id - simulation.get_time_ms()) + load_time : Duration(1)};
  };
  start_node({"gateway-1", NodeRole::kGateway});
  ASSERT_EQ(begin_snapshot(), snapshot_id);
  send_frames(snapshot_id, 2);
  const std::string stream = ThreeFeederNetwork::get_stream_name(2);
  gateways.at("gateway-1")
      ->submit_frame(snapshot_id, stream, grid::encode_binary_frame(network.make_frame(stream, snapshot_id)),
                     [](const auto&) {});
  expect_complete_estimate(wait_for_outcome(snapshot_id), load_time + kPromptWait);
}

TEST_F(FaultToleranceTest, SkipsUnlessAMajorityOfStoresHasTheShards) {
  start_cluster();
  disks.at("store-0")->set_full(true);
  expect_complete_estimate(run_snapshot());
  disks.at("store-1")->set_full(true);
  EXPECT_THAT(run_snapshot().record.skip_reason(), HasSubstr("not durable"));
}

TEST_F(FaultToleranceTest, DecidesEverySnapshotAfterAnEtcdOutage) {
  start_cluster();
  simulation.get_fault_model().get_transaction_delays = [](auto&&...) {
    return FaultModel::TransactionDelays{.request = std::nullopt};
  };
  for (int count = 0; count < 25; ++count) {
    send_frames(begin_snapshot());
  }
  EXPECT_EQ(gateways.at("gateway-0")->find_unready_reason(), "etcd does not answer");
  simulation.get_fault_model() = {};
  expect_complete_estimate(run_snapshot());
  EXPECT_LT(read_commit_log().size(), 25);
}

TEST_F(FaultToleranceTest, LongElectionCostsNoSnapshot) {
  start_cluster();
  const SnapshotId snapshot_id = begin_snapshot();
  simulation.get_fault_model().get_transaction_delays = [](auto&&...) {
    return FaultModel::TransactionDelays{.request = std::nullopt};
  };
  send_frames(snapshot_id);
  simulation.run_for(cluster.period);
  simulation.get_fault_model() = {};
  send_frames(snapshot_id + cluster.period.count());
  expect_complete_estimate(wait_for_outcome(snapshot_id), cluster.period + kPromptWait);
  expect_complete_estimate(wait_for_outcome(snapshot_id + cluster.period.count()), cluster.cutoffs.commit);
}

TEST_F(FaultToleranceTest, CoordinatorStopsIfEtcdLosesARecord) {
  start_cluster();
  const MemoryKeyValueStore old_contents = simulation.get_key_value_store();
  run_snapshot();
  simulation.get_key_value_store() = old_contents;
  EXPECT_THAT([this] { run_snapshot(); }, testing::ThrowsMessage<std::runtime_error>(HasSubstr("etcd has lost")));
}

}  // namespace
}  // namespace gridse::protocol
