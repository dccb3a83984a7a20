// The generated network on nodes of limited capacity. All durations are virtual and deterministic.

#include <cmath>

#include "grid/network_json.h"
#include "synthetic/frame_encoder.h"
#include "synthetic/generator/snapshot_generator.h"
#include "unit/roles/cluster_fixture.h"

namespace gridse::protocol {
namespace {

bool is_complete(const SnapshotOutcome& outcome) {
  return is_published(outcome.record) && outcome.get_stale_zones().empty() &&
         outcome.manifest.missing_streams().empty();
}

class CapacityTest : public ClusterTest {
 public:
  CapacityTest() {
    synthetic::SnapshotGenerator generator({.scale = 0.25});
    frames_ = synthetic::encode_frames(grid::SensorCatalog(generator.get_network()),
                                       generator.generate_snapshot(0).scenario.sensors, synthetic::WireFormat::kBinary);
    set_network(grid::format_network(generator.get_network()));
    cluster = describe_test_cluster(kDefaultPeriod, kWorkerCount);
    simulation.get_fault_model().get_compute_duration = [this](const std::string& name) {
      return reserve_node(name, name.starts_with("worker")    ? worker_task_ms
                                : name.starts_with("gateway") ? gateway_task_ms
                                                              : 1);
    };
    simulation.get_fault_model().get_message_delays = [this](const auto&, const auto& receiver,
                                                             const Envelope& message) {
      if (receiver.starts_with("coordinator")) {
        ++received_message_counts[receiver];
        if (coordinator_message_ms > 0) {
          return std::vector{reserve_node(receiver, coordinator_message_ms)};
        }
      }
      if (!message.store().has_put_request()) {
        return std::vector{Duration(1)};
      }
      const double megabytes = static_cast<double>(message.store().put_request().ByteSizeLong()) / 1e6;
      written_megabytes[receiver] += megabytes;
      return std::vector{reserve_node(receiver, store_ms_per_megabyte * megabytes)};
    };
  }

  SnapshotOutcome run_generated_snapshot() {
    const SnapshotId snapshot_id = begin_snapshot();
    for (const auto& [name, gateway] : gateways) {
      busy_end_times_ms_.erase(name);  // A gateway discards the queued frames of an expired snapshot without decoding.
      for (const synthetic::EncodedFrame& frame : frames_) {
        gateway->submit_frame(snapshot_id, frame.stream, *frame.body, [](const auto&) {});
        simulation.run_for(Duration(0));  // Ends the batch, because gateway_task_ms is the cost of one frame.
      }
    }
    return wait_for_outcome(snapshot_id);
  }

  // Sets `cost` to `overloaded_cost` for 40 snapshots, and then restores it.
  void expect_partial_estimates_and_recovery(double& cost, double overloaded_cost) {
    ASSERT_TRUE(is_complete(run_generated_snapshot()));
    const double normal_cost = std::exchange(cost, overloaded_cost);
    int published_count = 0;
    for (int index = 0; index < 40; ++index) {
      const SnapshotOutcome outcome = run_generated_snapshot();
      EXPECT_FALSE(is_complete(outcome));
      published_count += index >= 30 && is_published(outcome.record) ? 1 : 0;
    }
    EXPECT_GE(published_count, 7);
    cost = normal_cost;
    busy_end_times_ms_.clear();
    run_generated_snapshot();
    EXPECT_TRUE(is_complete(run_generated_snapshot()));
  }

  double worker_task_ms = 2.8;
  double gateway_task_ms = 0.1;
  double store_ms_per_megabyte = 1;
  // By store.
  std::map<std::string, double> written_megabytes;
  // The main thread's time per received message. At 0, messages do not queue.
  double coordinator_message_ms = 0;
  // By coordinator.
  std::map<std::string, int> received_message_counts;

 private:
  static constexpr int kWorkerCount = 5;

  // A node serves its work in FIFO order. Returns the time until the new work ends.
  Duration reserve_node(const std::string& name, double duration_ms) {
    const auto time_ms = static_cast<double>(simulation.get_time_ms() - Simulation::kStartTimeMs);
    double& end_time_ms = busy_end_times_ms_[name];
    end_time_ms = std::max(end_time_ms, time_ms) + duration_ms;
    return Duration(std::lround(std::ceil(end_time_ms - time_ms)));
  }

  std::vector<synthetic::EncodedFrame> frames_;
  std::map<std::string, double> busy_end_times_ms_;
};

TEST_F(CapacityTest, SurvivorsRunTheFeedersOfAFailedWorkerBeforeOtherBackups) {
  worker_options.running_pass_limit = 1;
  start_cluster();
  run_generated_snapshot();
  const Duration normal_wait = run_generated_snapshot().wait;
  begin_snapshot();
  simulation.run_for(cluster.period - Duration(1));
  simulation.get_node("worker-0").kill();
  const SnapshotOutcome outcome = run_generated_snapshot();
  EXPECT_TRUE(is_complete(outcome));
  // Each survivor has 1.25 times its usual work. Running all of its backups would double it.
  EXPECT_LT(outcome.wait.count(), normal_wait.count() * 7 / 5);
}

TEST_F(CapacityTest, BackupsOmitTheirPassesUntilThePrimaryFailsAfterItsFactors) {
  worker_task_ms = 0.5;
  start_cluster();
  const Duration normal_wait = run_generated_snapshot().wait;
  std::size_t pass_count = 0;
  bool has_failed = false;
  drop_messages([&](const auto& sender, const auto& receiver, const Envelope& message) {
    pass_count += receiver == "coordinator-0" ? message.factor_batch().reports_size() : 0;
    return has_failed && receiver == "worker-0" && sender.starts_with("coordinator") && message.has_correction_batch();
  });
  const SnapshotOutcome normal = run_generated_snapshot();
  EXPECT_TRUE(is_complete(normal));
  EXPECT_EQ(pass_count, normal.feeders.size());
  has_failed = true;
  const SnapshotOutcome outcome = run_generated_snapshot();
  EXPECT_TRUE(is_complete(outcome));
  EXPECT_LT(outcome.wait, normal_wait + Duration(50));
}

TEST_F(CapacityTest, AssignmentNamesEachReceiverOfProgressNotices) {
  worker_task_ms = 20;
  std::map<std::string, std::set<std::string>> assigned_backups;
  std::map<std::string, std::set<std::string>> notified_backups;
  drop_messages([&](const auto& sender, const auto& receiver, const Envelope& message) {
    if (message.has_assignment()) {
      assigned_backups[receiver].insert(message.assignment().backups().begin(), message.assignment().backups().end());
    } else if (message.has_progress_notice()) {
      notified_backups[sender].insert(receiver);
    }
    return false;
  });
  start_cluster();
  ASSERT_TRUE(is_complete(run_generated_snapshot()));
  EXPECT_FALSE(notified_backups.empty());
  std::erase_if(assigned_backups, [](const auto& entry) { return entry.second.empty(); });
  EXPECT_EQ(notified_backups, assigned_backups);
}

// Passes take far longer than the standby delay, and one worker's messages pause as on a busy machine.
TEST_F(CapacityTest, BusyWorkersRepeatNoPassOnceTheHedgeDelaysHaveAdapted) {
  worker_task_ms = 20;
  start_cluster();
  std::size_t pass_count = 0;
  auto& get_delays = simulation.get_fault_model().get_message_delays;
  get_delays = [&, get_normal_delays = get_delays](const auto& sender, const auto& receiver, const Envelope& message) {
    pass_count += receiver == "coordinator-0" ? message.factor_batch().reports_size() : 0;
    const Duration pause(sender == "worker-0" ? 60 - (simulation.get_time_ms() % 60) : 0);
    return std::vector{get_normal_delays(sender, receiver, message).front() + pause};
  };
  const std::size_t feeder_count = run_generated_snapshot().feeders.size();
  EXPECT_GT(pass_count, feeder_count);
  run_generated_snapshot();
  run_generated_snapshot();
  pass_count = 0;
  for (int count = 0; count < 5; ++count) {
    EXPECT_TRUE(is_complete(run_generated_snapshot()));
  }
  EXPECT_EQ(pass_count, 5 * feeder_count);
}

TEST_F(CapacityTest, BackupsTakeOverFromAPrimaryThatIsAliveButSlow) {
  start_cluster();
  const Duration normal_wait = run_generated_snapshot().wait;
  auto& get_duration = simulation.get_fault_model().get_compute_duration;
  get_duration = [get_normal_duration = get_duration](const std::string& name) {
    return name == "worker-0" ? Duration(1000) : get_normal_duration(name);
  };
  const SnapshotOutcome outcome = run_generated_snapshot();
  EXPECT_TRUE(is_complete(outcome));
  EXPECT_LT(outcome.wait, 2 * normal_wait);
}

// In the following tests a complete snapshot would take about 7 s, which is five times the commit cutoff.
TEST_F(CapacityTest, OverloadedStoresShedFeeders) {
  start_cluster();
  run_generated_snapshot();
  written_megabytes.clear();
  ASSERT_TRUE(is_complete(run_generated_snapshot()));
  expect_partial_estimates_and_recovery(store_ms_per_megabyte, 7000 / written_megabytes.at("store-0"));
}

TEST_F(CapacityTest, OverloadedGatewaysShedFeeders) {
  start_cluster();
  expect_partial_estimates_and_recovery(gateway_task_ms, 64);
}

// An open bug. tests/system/test_known_protocol_issues.py expects this test to fail.
TEST_F(CapacityTest, DISABLED_OverloadedCoordinatorsShedFeeders) {
  start_cluster();
  run_generated_snapshot();
  received_message_counts.clear();
  ASSERT_TRUE(is_complete(run_generated_snapshot()));
  expect_partial_estimates_and_recovery(coordinator_message_ms, 7000.0 / received_message_counts.at("coordinator-0"));
}

}  // namespace
}  // namespace gridse::protocol
