// Late, jittering and dead streams, and cutoffs that follow the duration of an attempt.

#include "cluster/placement/placement.h"
#include "unit/roles/cluster_fixture.h"

namespace gridse::protocol {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class StreamTimingTest : public ClusterTest {
 public:
  // By stream. One without a delay sends nothing.
  using Delays = std::array<std::optional<Duration>, ThreeFeederNetwork::kFeederCount>;

  SnapshotOutcome run_delayed_snapshot(const Delays& delays) {
    const SnapshotId snapshot_id = begin_snapshot();
    for (int index = 0; const std::optional<Duration>& delay : delays) {
      const std::string stream = ThreeFeederNetwork::get_stream_name(index++);
      const std::string body = grid::encode_binary_frame(network.make_frame(stream, snapshot_id));
      if (delay) {
        simulation.schedule_event(*delay, [=, this] {
          for (const auto& [name, gateway] : gateways) {
            if (simulation.get_node(name).is_alive()) {
              gateway->submit_frame(snapshot_id, stream, body, [](const auto&) {});
            }
          }
        });
      }
    }
    return wait_for_outcome(snapshot_id);
  }

  void expect_estimate_without_last_stream(const SnapshotOutcome& outcome, Duration minimum_wait) {
    EXPECT_THAT(outcome.manifest.missing_streams(), ElementsAre("stream-2"));
    EXPECT_THAT(outcome.get_stale_zones(), IsEmpty());
    EXPECT_GE(outcome.wait.count(), minimum_wait.count());
    EXPECT_LE(outcome.wait.count(), (minimum_wait + kPromptWait).count());
    EXPECT_THAT(audit_outcome(outcome).mismatched_feeder_ids, IsEmpty());
  }

  void start_with_silent_stream() {
    start_cluster();
    for (int count = 0; count < 3; ++count) {
      expect_estimate_without_last_stream(run_snapshot(2), cluster.cutoffs.inputs);
    }
    expect_estimate_without_last_stream(run_snapshot(2), 0ms);
  }
};

TEST_F(StreamTimingTest, WaitsForLateAndJitteringStreams) {
  start_cluster();
  for (const Delays& delays : {Delays{30ms, 500ms, 900ms}, Delays{900ms, 900ms, 900ms}, Delays{900ms, 100ms, 400ms}}) {
    expect_complete_estimate(run_delayed_snapshot(delays), 900ms + kPromptWait);
  }
}

TEST_F(StreamTimingTest, UsesTheNextFrameOfAJitteringStreamThatMissedASnapshot) {
  start_cluster();
  run_delayed_snapshot({0ms, 0ms, 600ms});
  run_snapshot();
  run_snapshot(2);
  expect_complete_estimate(run_delayed_snapshot({0ms, 0ms, 900ms}), 900ms + kPromptWait);
}

TEST_F(StreamTimingTest, DeclaredFailureDelaysNothingAndAppliesToOneSnapshot) {
  start_cluster();
  expect_complete_estimate(run_delayed_snapshot({0ms, 0ms, 800ms}), 800ms + kPromptWait);
  const SnapshotId snapshot_id = begin_snapshot();
  EXPECT_EQ(gateways.at("gateway-1")->declare_stream_failed(snapshot_id, "stream-2").status, IngestStatus::kAccepted);
  send_frames(snapshot_id, 2);
  expect_estimate_without_last_stream(wait_for_outcome(snapshot_id), 0ms);
  expect_complete_estimate(run_delayed_snapshot({0ms, 0ms, 800ms}), 800ms + kPromptWait);
}

TEST_F(StreamTimingTest, UsesABurstOfFramesThatExtendsBeyondTheInputCutoff) {
  start_cluster();
  expect_complete_estimate(run_delayed_snapshot({900ms, 945ms, 1000ms}), 1000ms + kPromptWait);
}

TEST_F(StreamTimingTest, UsesAFrameThatArrivesDuringAnAttemptWithoutADeadStream) {
  start_cluster();
  expect_estimate_without_last_stream(run_delayed_snapshot({0ms, 957ms}),
                                      957ms + (cluster.cutoffs.get_resend_interval() / 2));
}

TEST_F(StreamTimingTest, SilentStreamAddsNoWaitAfterARestartOrWithAMachineDown) {
  start_with_silent_stream();
  start_cluster();
  expect_estimate_without_last_stream(run_snapshot(2), 0ms);
  for (const char* name : {"gateway-0", "worker-0", "coordinator-0", "store-0"}) {
    simulation.get_node(name).kill();
  }
  expect_estimate_without_last_stream(run_snapshot(2), 0ms);
}

TEST_F(StreamTimingTest, NewlyDeadStreamAndFailedMachineCostOnlyTheInputCutoff) {
  start_cluster();
  for (const char* name : {"gateway-0", "worker-0", "coordinator-0", "store-0"}) {
    simulation.get_node(name).kill();
  }
  expect_estimate_without_last_stream(run_snapshot(2), cluster.cutoffs.inputs);
}

TEST_F(StreamTimingTest, OnlyTheCommitFollowsTheInputCutoff) {
  start_cluster();
  run_snapshot();
  simulation.get_fault_model().get_compute_duration = [](const std::string& name) {
    return name.starts_with("gateway") ? 1ms : 150ms;
  };
  expect_estimate_without_last_stream(run_snapshot(2), cluster.cutoffs.inputs);
}

TEST_F(StreamTimingTest, FactorWithoutAnAbsentFrameIsNotRequestedAgain) {
  start_cluster();
  run_snapshot();
  simulation.get_fault_model().get_compute_duration = [](const std::string& name) {
    return name.starts_with("coordinator") ? 800ms : 1ms;
  };
  int request_count = 0;
  drop_messages([&](const auto& sender, auto&&, const Envelope& message) {
    for (const FactorRequest::Entry& entry : message.factor_request().entries()) {
      request_count += sender == "coordinator-0" && !entry.optional_streams().empty() ? 1 : 0;
    }
    return false;
  });
  EXPECT_TRUE(is_published(run_snapshot(2).record));
  EXPECT_EQ(request_count, cluster.get_quorums().twin_count);
}

TEST_F(StreamTimingTest, UsesAFrameThatFollowsASpeculativeAttemptAndExpectsItsDelayAfterwards) {
  start_cluster();
  run_snapshot();
  std::set<Digest> solve_digests;
  simulation.get_fault_model().get_message_delays = [&](auto&&, auto&&, const Envelope& message) {
    if (message.has_correction_batch()) {
      solve_digests.insert(message.correction_batch().solve_digest());
    }
    return std::vector{1ms};
  };
  expect_complete_estimate(run_delayed_snapshot({0ms, 0ms, 900ms}), 900ms + kPromptWait);
  EXPECT_EQ(std::exchange(solve_digests, {}).size(), 2);
  for (const Duration delay : {900ms, 100ms, 949ms}) {
    expect_complete_estimate(run_delayed_snapshot({0ms, 0ms, delay}), delay + kPromptWait);
    EXPECT_EQ(std::exchange(solve_digests, {}).size(), 1);
  }
}

TEST_F(StreamTimingTest, BackupRunsAPassThatItsPrimaryReportedWithOtherInputs) {
  start_with_silent_stream();
  const std::vector<std::string> twins =
      find_placed_workers(read_placement(), run_snapshot(2).feeders.back().feeder_id());
  drop_messages([&](auto&&, const auto& receiver, const Envelope& message) {
    return receiver == twins[0] && std::ranges::any_of(message.slice_batch().entries(), [](const auto& entry) {
             return std::ranges::count(entry.slices(), 2U, &Slice::stream) > 0;
           });
  });
  expect_complete_estimate(run_delayed_snapshot({0ms, 0ms, 0ms}));
}

class SecondCopyTest : public ClusterTest {
 public:
  // Each frame reaches gateway-1 5 ms after gateway-0.
  SnapshotOutcome run_staggered_snapshot() {
    const SnapshotId snapshot_id = begin_snapshot();
    for (const auto& [name, gateway] : gateways) {
      for (int index = 0; index < ThreeFeederNetwork::kFeederCount; ++index) {
        const std::string stream = ThreeFeederNetwork::get_stream_name(index);
        gateway->submit_frame(snapshot_id, stream, grid::encode_binary_frame(network.make_frame(stream, snapshot_id)),
                              [](const auto&) {});
      }
      simulation.run_for(5ms);
    }
    return wait_for_outcome(snapshot_id);
  }
};

TEST_F(SecondCopyTest, GatewayOmitsTheSlicesThatTheOtherHasSentAndStillReceivesTheShards) {
  start_cluster();
  // The passes outlast the arrival of the second copies.
  simulation.get_fault_model().get_compute_duration = [](const std::string& node_name) {
    return node_name.starts_with("worker") ? 5ms : 1ms;
  };
  std::set<std::string> slice_senders;
  std::set<std::string> shard_receivers;
  drop_messages([&](const std::string& sender, const std::string& receiver, const Envelope& message) {
    for (const SliceBatch::Entry& entry : message.slice_batch().entries()) {
      if (!entry.slices().empty()) slice_senders.insert(sender);
    }
    if (message.has_shard_copies()) shard_receivers.insert(receiver);
    return false;
  });
  expect_complete_estimate(run_staggered_snapshot());
  EXPECT_THAT(slice_senders, ElementsAre("gateway-0"));
  EXPECT_THAT(shard_receivers, ElementsAre("gateway-0", "gateway-1"));
  simulation.get_fault_model() = {};
}

TEST_F(SecondCopyTest, WorkersRequestOmittedSlicesThatDoNotArrive) {
  start_cluster();
  for (const std::string_view receiver_prefix : {"worker-0", "worker-1", "worker-"}) {
    drop_messages([receiver_prefix](const std::string& sender, const std::string& receiver, const Envelope& message) {
      return sender == "gateway-0" && receiver.starts_with(receiver_prefix) && message.has_slice_batch();
    });
    expect_complete_estimate(run_staggered_snapshot());
  }
}

TEST_F(StreamTimingTest, WitnessesRevealAFrameThatOneCoordinatorAndOneWorkerMissed) {
  start_cluster();
  const std::vector<std::string> twins =
      find_placed_workers(read_placement(), run_snapshot().feeders.back().feeder_id());
  simulation.get_fault_model().get_message_delays = [&](const auto& sender, const auto& receiver,
                                                        const Envelope& message) {
    const bool is_lost = simulation.get_time_ms() % cluster.period.count() >= 900 &&
                         (receiver == "coordinator-0" || receiver == twins[0]) &&
                         (sender.starts_with("gateway") || sender == twins[1] || sender == "coordinator-1");
    return std::vector<Duration>(is_lost ? 0 : 1,
                                 receiver == "coordinator-1" && message.has_shard_batch() ? 200ms : 1ms);
  };
  expect_complete_estimate(run_delayed_snapshot({0ms, 0ms, 920ms}), 1120ms + kPromptWait);
}

TEST_F(StreamTimingTest, CompleteEstimateWinsAfterAnElectionThatOutlastsTheCommitCutoff) {
  start_cluster();
  drop_messages([](auto&&, const auto& receiver, const Envelope& message) {
    return receiver == "coordinator-0" && message.has_factor_batch();
  });
  simulation.get_fault_model().get_transaction_delays = [this](const auto& name, auto&&) {
    const Duration phase = Duration(simulation.get_time_ms()) % cluster.period;
    const Duration end_phase = name == "coordinator-0" ? 1410ms : 1440ms;
    return FaultModel::TransactionDelays{.request = phase >= 900ms ? std::max(end_phase - phase, 1ms) : 1ms};
  };
  expect_complete_estimate(run_delayed_snapshot({0ms, 0ms, 920ms}), 1440ms + kPromptWait);
}

TEST_F(StreamTimingTest, UsesTheFirstFrameOfASilentStreamIfItPrecedesTheCommit) {
  start_with_silent_stream();
  expect_complete_estimate(run_delayed_snapshot({0ms, 0ms, 8ms}));
}

TEST_F(StreamTimingTest, UsesTheSecondFrameOfASilentStreamThatReturnsLate) {
  start_with_silent_stream();
  expect_estimate_without_last_stream(run_delayed_snapshot({0ms, 0ms, 800ms}), 0ms);
  for (int count = 0; count < 2; ++count) {
    expect_complete_estimate(run_delayed_snapshot({0ms, 0ms, 800ms}), 800ms + kPromptWait);
  }
}

TEST_F(StreamTimingTest, AwaitsAStreamThatSendsEveryFifthSnapshotOnlyWhenItIsDue) {
  start_cluster();
  for (int round = 0; round < 5; ++round) {
    for (int count = 0; count < 3; ++count) {
      run_snapshot(2);
    }
    expect_estimate_without_last_stream(run_snapshot(2), 0ms);
    if (const SnapshotOutcome outcome = run_delayed_snapshot({0ms, 0ms, 300ms}); round >= 2) {
      expect_complete_estimate(outcome, 300ms + kPromptWait);
    }
  }
}

TEST_F(StreamTimingTest, RestartedCoordinatorsAwaitAStreamThatSendsEveryFifthSnapshot) {
  start_cluster();
  // From the fourth round on, they restart one snapshot later in each.
  for (int round = 0; round < 7; ++round) {
    for (int index = 0; index < 4; ++index) {
      if (index == round - 3) {
        for (const NodeDescription& node : cluster.get_nodes(NodeRole::kCoordinator)) start_node(node);
      }
      run_snapshot(2);
    }
    if (const SnapshotOutcome outcome = run_delayed_snapshot({0ms, 0ms, 300ms}); round >= 2) {
      expect_complete_estimate(outcome, 300ms + kPromptWait);
    }
  }
}

TEST_F(StreamTimingTest, StreamThatAlwaysMissesTheInputCutoffStaysSilent) {
  start_with_silent_stream();
  for (int count = 0; count < 3; ++count) {
    expect_estimate_without_last_stream(run_delayed_snapshot({0ms, 0ms, 1600ms}), 0ms);
  }
}

TEST_F(StreamTimingTest, AwaitsTheCorrectionOfARefusedFrameUntilItsStreamIsSilent) {
  start_cluster();
  const auto send_refused_frame = [this] {
    const SnapshotId snapshot_id = begin_snapshot();
    send_frames(snapshot_id, 2);
    std::vector<grid::SensorUpdate> updates = network.make_frame("stream-2", snapshot_id);
    updates.back().id = 999'999;
    for (const auto& [name, gateway] : gateways) {
      EXPECT_EQ(send_frame(name, snapshot_id, "stream-2", grid::encode_binary_frame(updates)).status,
                IngestStatus::kInvalid);
    }
    return snapshot_id;
  };
  const SnapshotId snapshot_id = send_refused_frame();
  simulation.run_for(800ms);
  send_frames(snapshot_id);
  expect_complete_estimate(wait_for_outcome(snapshot_id), 800ms + kPromptWait);
  for (int count = 0; count < 3; ++count) {
    expect_estimate_without_last_stream(wait_for_outcome(send_refused_frame()), cluster.cutoffs.inputs);
  }
  expect_estimate_without_last_stream(wait_for_outcome(send_refused_frame()), 0ms);
}

TEST_F(StreamTimingTest, OutageOfAllSourcesMakesNoStreamSilent) {
  start_cluster();
  run_snapshot();
  simulation.run_for(5 * cluster.period);
  expect_complete_estimate(run_delayed_snapshot({0ms, 0ms, 800ms}), 800ms + kPromptWait);
}

TEST_F(StreamTimingTest, SlowClusterStopsWaitingInTimeAndWaitsAgainOnceItIsFast) {
  start_cluster();
  simulation.get_fault_model().get_disk_duration = [](const auto&) { return 250ms; };
  expect_complete_estimate(run_snapshot(), cluster.cutoffs.commit);
  EXPECT_THAT(run_snapshot(2).manifest.missing_streams(), ElementsAre("stream-2"));
  simulation.get_fault_model() = {};
  expect_complete_estimate(run_snapshot());
  expect_complete_estimate(run_delayed_snapshot({0ms, 0ms, 900ms}), 900ms + kPromptWait);
}

TEST_F(StreamTimingTest, FirstSnapshotOfASlowClusterIsPublishedWithoutADeadStream) {
  start_cluster();
  simulation.get_fault_model().get_compute_duration = [](const std::string& name) {
    return name.starts_with("coordinator") ? 500ms : 1ms;
  };
  EXPECT_TRUE(is_published(run_snapshot(2).record));
}

TEST_F(StreamTimingTest, ClusterThatBecomesSlowLosesAtMostTwoSnapshots) {
  start_cluster();
  for (int count = 0; count < 3; ++count) {
    run_snapshot();
  }
  simulation.get_fault_model().get_compute_duration = [](const std::string& name) {
    return name.starts_with("coordinator") ? 600ms : 1ms;
  };
  for (int count = 0; count < 2; ++count) {
    run_snapshot(2);
  }
  EXPECT_TRUE(is_published(run_snapshot(2).record));
}

TEST_F(StreamTimingTest, OutageOfTheStoresCostsTheNextSnapshotNoLateFrame) {
  start_cluster();
  run_snapshot();
  const auto set_stores_full = [this](bool is_full) {
    disks.at("store-0")->set_full(is_full);
    disks.at("store-1")->set_full(is_full);
  };
  set_stores_full(true);
  for (int count = 0; count < 4; ++count) {
    ASSERT_FALSE(is_published(run_snapshot(2).record));
  }
  set_stores_full(false);
  simulation.run_for(cluster.period);
  expect_complete_estimate(run_delayed_snapshot({0ms, 0ms, 900ms}), 900ms + kPromptWait);
}

TEST_F(StreamTimingTest, OneSlowSnapshotCostsTheNextOneNoLateFrame) {
  start_cluster();
  run_snapshot();
  simulation.get_fault_model().get_disk_duration = [](const auto&) { return 250ms; };
  expect_complete_estimate(run_snapshot(), cluster.cutoffs.commit);
  simulation.get_fault_model() = {};
  expect_complete_estimate(run_delayed_snapshot({0ms, 0ms, 900ms}), 900ms + kPromptWait);
}

TEST_F(StreamTimingTest, LateProposalsStartNoShedding) {
  start_cluster();
  simulation.get_fault_model().get_compute_duration = [](const std::string& name) {
    return name.starts_with("worker") ? 140ms : 1ms;
  };
  simulation.get_fault_model().get_message_delays = [](auto&&, auto&&, const Envelope& message) {
    return std::vector{message.has_proposed_publication() ? 1700ms : 20ms};
  };
  for (int count = 0; count < 6; ++count) {
    expect_complete_estimate(run_snapshot(), cluster.cutoffs.commit);
  }
}

TEST_F(StreamTimingTest, SkipsDueToLateSourcesStartNoShedding) {
  start_cluster();
  for (int count = 0; count < 5; ++count) {
    const CommitRecord record = run_delayed_snapshot({1390ms, 1390ms, 1390ms}).record;
    EXPECT_FALSE(is_published(record));
    EXPECT_EQ(record.load_shedding().shed_fraction(), 0);
  }
  expect_complete_estimate(run_snapshot());
}

}  // namespace
}  // namespace gridse::protocol
