#include "cluster/log_keys.h"
#include "coordinator/topology/request_queue.h"
#include "records/topology_record.h"
#include "unit/roles/cluster_fixture.h"

namespace gridse::protocol {
namespace {

std::string make_tie_update(bool is_closed) {
  return fmt::format(R"({{"line":[{{"id":{},"from_status":{:d}}}]}})", ThreeFeederNetwork::kTieId, is_closed);
}

class SwitchingStormTest : public ClusterTest {
 protected:
  // Submits a change without waiting. Consecutive changes switch different loads, through different gateways.
  void submit_load_change(Duration report_delay, const std::string& padding = "") {
    const auto& loads = network.get_network().sym_loads;
    const std::size_t index = submitted_count_++;
    const std::string update = fmt::format(R"({{"sym_load":[{{"id":{},"status":{}}}]{}}})",
                                           loads[index % loads.size()].id, index / loads.size() % 2, padding);
    gateways.at(fmt::format("gateway-{}", index % gateways.size()))
        ->submit_topology_change({std::to_string(index), simulation.get_time_ms() - report_delay.count(), update},
                                 [this](const TopologyChangeResult& result) { results_.push_back(result); });
  }

  void schedule_changes(int count, Duration interval, Duration report_delay) {
    for (int index = 0; index < count; ++index) {
      simulation.schedule_event(index * interval, [this, report_delay] { submit_load_change(report_delay); });
    }
  }

  void expect_one_version_per_change() {
    std::set<TopologyVersion> versions;
    for (const TopologyChangeResult& result : results_) {
      ASSERT_EQ(result.status, IngestStatus::kAccepted) << result.message;
      versions.insert(result.record.version());
    }
    ASSERT_EQ(versions.size(), submitted_count_);
    EXPECT_EQ(*versions.rbegin(), submitted_count_ + kInitialTopologyVersion);
  }

  // Of the blobs on one store whose expiry is in the inclusive range.
  std::size_t count_stored_bytes(SnapshotId first_expiry_id, SnapshotId last_expiry_id = kNoExpiry) {
    MemoryBlobDisk& disk = *disks.at("store-0");
    std::size_t byte_count = 0;
    for (const BlobReference& reference : disk.list_blobs(std::nullopt, disk.get_blob_count())) {
      if (const SnapshotId id = get_expiry_id(reference); first_expiry_id <= id && id <= last_expiry_id) {
        byte_count += disk.read_blob(reference).value().size();
      }
    }
    return byte_count;
  }

  std::size_t submitted_count_ = 0;
  std::vector<TopologyChangeResult> results_;
};

TEST_F(SwitchingStormTest, ThousandLateChangesPerSecondCostNoSnapshotAndUnderTwoKilobytesEach) {
  constexpr int kChangeCount = 8000;
  start_cluster();
  const std::size_t initial_byte_count = count_stored_bytes(kNoExpiry);
  std::set<TopologyVersion> planned_versions;
  drop_messages([&](auto&&, auto&&, const Envelope& message) {
    if (message.has_layout_notice()) {
      const auto layouts = decode_record<PlannedLayouts>(message.layout_notice().record());
      planned_versions.insert(layouts.entries().rbegin()->version());
    }
    return false;
  });
  run_snapshot();
  schedule_changes(kChangeCount, Duration(1), cluster.period);
  for (const SnapshotOutcome& outcome : {run_snapshot(), run_snapshot(), run_snapshot()}) {
    expect_complete_estimate(outcome, cluster.cutoffs.get_freeze_cutoff() + 2 * kPromptWait);
  }
  simulation.run_for(2 * cluster.period);
  expect_one_version_per_change();
  // An append that is in flight at the freeze cutoff causes a second layout.
  EXPECT_LE(planned_versions.size(), 2 * (kChangeCount / cluster.period.count() + 1));
  EXPECT_LT(count_keys("gridse/topology/record/"), 3 * coordinator_options.archive_record_count);
  EXPECT_LT(count_stored_bytes(kNoExpiry) - initial_byte_count, 2000 * kChangeCount);
}

TEST_F(SwitchingStormTest, BurstBetweenTwoSnapshotsIsPlannedBeforeTheNextOne) {
  start_cluster();
  const SnapshotId snapshot_id = run_snapshot().record.snapshot_id() + cluster.period.count();
  simulation.run_for(cluster.period / 2);
  schedule_changes(20, Duration(1), Duration(0));
  simulation.get_fault_model().get_disk_duration = [&](auto&&) {
    return Duration(simulation.get_time_ms() < snapshot_id ? 200 : 1);
  };
  expect_complete_estimate(run_snapshot());
  expect_one_version_per_change();
}

TEST_F(SwitchingStormTest, ChangeAfterTheFreezeCutoffIsTooLateForTheSnapshotInFlight) {
  start_cluster();
  const SnapshotId snapshot_id = begin_snapshot();
  simulation.run_for(cluster.cutoffs.get_freeze_cutoff() - Duration(20));
  const TopologyRecord included = change_topology({"a", snapshot_id - 1500, make_tie_update(true)}).record;
  simulation.run_for(Duration(30));
  const TopologyRecord late = change_topology({"b", snapshot_id - 1480, make_tie_update(false)}).record;
  EXPECT_FALSE(included.has_too_late_for());
  EXPECT_EQ(late.too_late_for().last_snapshot_id(), snapshot_id);
  send_frames(snapshot_id);
  const Publication first = wait_for_outcome(snapshot_id).record.last_publication();
  EXPECT_EQ(first.topology_version(), included.version());
  EXPECT_FALSE(first.has_too_late_for());
  const Publication second = run_snapshot().record.last_publication();
  EXPECT_EQ(second.topology_version(), late.version());
  EXPECT_EQ(second.too_late_for().first_snapshot_id(), snapshot_id);
}

TEST_F(SwitchingStormTest, EveryReportBeforeTheFreezeCutoffAppliesToAnUndecidedSnapshot) {
  start_cluster();
  const SnapshotId snapshot_id = begin_snapshot();
  schedule_changes(3, Duration(180), Duration(500));
  simulation.run_for(cluster.cutoffs.get_freeze_cutoff());
  send_frames(snapshot_id);
  expect_one_version_per_change();
  EXPECT_EQ(wait_for_outcome(snapshot_id).manifest.topology_version(), results_.back().record.version());
}

TEST_F(SwitchingStormTest, ChangeThatOvertakesACommitAtTheCutoffCostsNoSnapshot) {
  start_cluster();
  const SnapshotId snapshot_id = begin_snapshot();
  simulation.run_for(cluster.cutoffs.factors);
  simulation.get_fault_model().get_transaction_delays = [&](auto&&, const Transaction& transaction) {
    const bool is_commit = std::ranges::any_of(transaction.on_success, [](const Operation& operation) {
      const auto* put = std::get_if<PutOperation>(&operation);
      return put != nullptr && put->key == kCommitLog.get_head_key();
    });
    const Duration remaining = Duration(snapshot_id - simulation.get_time_ms()) + cluster.cutoffs.commit;
    return FaultModel::TransactionDelays{.request = std::max(remaining + Duration(is_commit ? 20 : 10), Duration(1))};
  };
  send_frames(snapshot_id);
  schedule_changes(1, Duration(0), Duration(0));
  expect_complete_estimate(wait_for_outcome(snapshot_id), cluster.cutoffs.commit + kPromptWait);
}

TEST_F(SwitchingStormTest, PlansLastAsLongAsTheEstimatesThatUseThem) {
  cluster.retention = 4 * cluster.period;
  mark_aggregates_saved();
  coordinator_options.plan_renewal_snapshot_count = 4;
  start_cluster();
  change_topology({"a", std::nullopt, make_tie_update(true)});
  std::deque outcomes{run_snapshot(), run_snapshot(), run_snapshot()};
  const SnapshotId first_expiry_id = get_expiry_id(outcomes.front().manifest.layout());
  for (int count = 0; count < 30; ++count) {
    expect_complete_estimate(outcomes.emplace_back(run_snapshot()));
    EXPECT_THAT(audit_outcome(outcomes.front()).mismatched_feeder_ids, testing::IsEmpty());
    outcomes.pop_front();
  }
  EXPECT_EQ(count_stored_bytes(1, first_expiry_id), 0);
}

TEST_F(SwitchingStormTest, AssignmentsHaveTheAddressesOfRenewedPlans) {
  cluster.retention = 4 * cluster.period;
  mark_aggregates_saved();
  coordinator_options.plan_renewal_snapshot_count = 4;
  const auto assignments = std::make_shared<std::map<std::string, Assignment>>();
  drop_messages([assignments](const std::string& /*sender*/, const std::string& receiver, const Envelope& message) {
    if (message.has_assignment()) {
      (*assignments)[receiver] = message.assignment();
    }
    return false;
  });
  start_cluster();
  change_topology({"a", std::nullopt, make_tie_update(true)});
  for (int count = 0; count < 20; ++count) {
    const SnapshotId snapshot_id = run_snapshot().record.snapshot_id();
    ASSERT_FALSE(assignments->empty());
    for (const auto& [worker, assignment] : *assignments) {
      for (const BlobReference& plan : assignment.plans()) {
        ASSERT_GE(get_expiry_id(plan), snapshot_id) << worker << " after " << count << " snapshots";
      }
    }
  }
}

TEST_F(SwitchingStormTest, IdleClusterRenewsNoPlanUntilFramesReturn) {
  coordinator_options.plan_renewal_snapshot_count = 4;
  start_cluster();
  change_topology({"a", std::nullopt, make_tie_update(true)});
  run_snapshot();
  simulation.run_for(cluster.period);
  const std::size_t byte_count = count_stored_bytes(1);
  simulation.run_for(30 * cluster.period);
  start_cluster();
  EXPECT_EQ(count_stored_bytes(1), byte_count);
  const SnapshotOutcome outcome = run_snapshot();
  expect_complete_estimate(outcome, 2 * kPromptWait);
  EXPECT_GE(get_expiry_id(outcome.manifest.layout()), outcome.record.snapshot_id());
}

TEST_F(SwitchingStormTest, LargeUpdatesBypassEtcdAndSurviveARestart) {
  start_cluster();
  const std::string update = make_tie_update(true) + std::string(469'000, ' ');
  EXPECT_EQ(change_topology({"a", std::nullopt, update}).record.update_json(), update);
  for (const auto& [key, entry] : simulation.get_key_value_store().get_entries()) {
    EXPECT_LT(entry.value.size(), coordinator_options.inline_update_byte_limit) << key;
  }
  start_cluster();
  EXPECT_EQ(change_topology({"a", std::nullopt, update}).record.version(), 2);
  EXPECT_EQ(change_topology({"a", std::nullopt, update + ' '}).status, IngestStatus::kConflict);
  submit_load_change(Duration(0));
  expect_complete_estimate(run_snapshot());
}

// Release 0.1.0 wrote such records.
TEST_F(SwitchingStormTest, LargeRecordsAreArchivedAndReadInBoundedPages) {
  coordinator_options.inline_update_byte_limit = 500'000;
  start_cluster();
  std::size_t largest_read_count = 0;
  simulation.get_fault_model().get_transaction_delays = [&](auto&&, const Transaction& transaction) {
    for (const Operation& operation : transaction.on_success) {
      const auto* range = std::get_if<RangeOperation>(&operation);
      if (range != nullptr && range->key.starts_with("gridse/topology/record/")) {
        largest_read_count = std::max<std::size_t>(largest_read_count, range->limit);
      }
    }
    return FaultModel::TransactionDelays();
  };
  for (int count = 0; count < 40; ++count) {
    submit_load_change(Duration(0), std::string(469'000, ' '));
  }
  simulation.run_for(cluster.period);
  EXPECT_LE(count_keys("gridse/topology/record/"), 5);
  start_cluster();
  submit_load_change(Duration(0));
  expect_complete_estimate(run_snapshot());
  expect_one_version_per_change();
  EXPECT_LE(largest_read_count, 4);
}

TEST_F(SwitchingStormTest, RequestBeyondTheCoordinatorsQueuesIsRefusedAtOnce) {
  cluster = describe_test_cluster(kDefaultPeriod, 3, /*gateway_count=*/3);
  start_cluster();
  simulation.get_fault_model().get_transaction_delays = [](auto&&...) {
    return FaultModel::TransactionDelays{.request = Duration(20)};
  };
  for (std::size_t count = 0; count <= RequestQueue::kRequestCountLimit; ++count) {
    submit_load_change(Duration(0));
  }
  simulation.run_for(Duration(10));
  ASSERT_EQ(results_.size(), 1);
  EXPECT_EQ(results_.front().status, IngestStatus::kUnavailable);
  results_.clear();
  --submitted_count_;
  simulation.run_for(cluster.period);
  expect_one_version_per_change();
}

}  // namespace
}  // namespace gridse::protocol
