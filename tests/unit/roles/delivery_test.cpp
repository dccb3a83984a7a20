// Gateways whose encoding of an estimate is slow, while everything else is fast.

#include "unit/roles/cluster_fixture.h"

namespace gridse::protocol {
namespace {

using namespace std::chrono_literals;

class DeliveryTest : public ClusterTest {
 public:
  DeliveryTest() {
    start_cluster();
    start_gateway("gateway-0");
    start_gateway("gateway-1");
    simulation.run_for(3s);
  }

  // Its read path encodes one estimate at a time.
  void start_gateway(const std::string& name) {
    SimulatedNode& node = simulation.start_node(name);
    node.add_role(make_membership_follower(node, cluster, NodeRole::kGateway));
    Ingest* ingest = gateways[name] = &node.add_role(make_ingest(node, cluster));
    node.add_message_handler([=, this, &node, last_id = SnapshotId{0}, end_time = Duration(0)](
                                 const std::string&, const Envelope& message) mutable {
      const Publication& publication = message.proposed_publication().publication();
      if (publication.snapshot_id() <= last_id) {
        return;
      }
      last_id = publication.snapshot_id();
      const Duration time(simulation.get_time_ms());
      end_time = std::max(end_time, time) + encoding_durations[name];
      node.set_timer(end_time - time, [ingest, last_id] { ingest->record_delivery(last_id); });
      longest_wait = std::max(longest_wait, end_time - Duration(last_id));
    });
  }

  std::vector<CommitRecord> run_snapshots(int count) {
    std::vector<CommitRecord> records(count);
    std::ranges::generate(records, [this] { return run_snapshot().record; });
    return records;
  }

  std::map<std::string, Duration> encoding_durations;
  Duration longest_wait{0};
};

TEST_F(DeliveryTest, LateDeliveryStartsSheddingThatLastsUntilTheOverloadEnds) {
  encoding_durations = {{"gateway-0", 1700ms}, {"gateway-1", 1700ms}};
  EXPECT_GT(run_snapshots(3).back().load_shedding().shed_fraction(), 0);
  run_snapshots(4);
  for (const CommitRecord& record : run_snapshots(10)) {
    EXPECT_GT(record.load_shedding().shed_fraction(), 0);
  }
  encoding_durations.clear();
  run_snapshots(3);
  expect_complete_estimate(run_snapshot());
}

TEST_F(DeliveryTest, SnapshotsAreSkippedInsteadOfABacklog) {
  constexpr Duration kEncodingDuration = 4500ms;
  encoding_durations = {{"gateway-0", kEncodingDuration}, {"gateway-1", kEncodingDuration}};
  const std::vector<CommitRecord> records = run_snapshots(20);
  EXPECT_LE(longest_wait.count(), (cluster.cutoffs.commit + kEncodingDuration).count());
  EXPECT_LE(std::ranges::count_if(records, is_published), 3);
  EXPECT_GE(std::ranges::count(records, DELIVERY_BACKLOG, &CommitRecord::skip_cause), 5);
  encoding_durations.clear();
  run_snapshots(5);
  expect_complete_estimate(run_snapshot());
}

TEST_F(DeliveryTest, EstimateThatNoSheddingMakesTimelyIsSkipped) {
  simulation.get_fault_model().get_message_delays = [](auto&&, auto&&, const Envelope& message) {
    return std::vector{message.has_proposed_publication() ? 1700ms : 1ms};
  };
  int late_count = 0;
  for (int count = 0; count < 20; ++count) {
    late_count += is_published(run_snapshot().record) ? 1 : 0;
  }
  EXPECT_LE(late_count, 3);
}

// An open bug. tests/system/test_known_protocol_issues.py expects this test to fail.
TEST_F(DeliveryTest, DISABLED_FirstEstimatesOfAnOverloadAreNotLate) {
  encoding_durations = {{"gateway-0", 1700ms}, {"gateway-1", 1700ms}};
  EXPECT_EQ(std::ranges::count_if(run_snapshots(3), is_published), 0);
}

TEST_F(DeliveryTest, FailedRecoveryPublishesNoLateEstimate) {
  const decltype(encoding_durations) slow_durations = {{"gateway-0", 1700ms}, {"gateway-1", 1700ms}};
  encoding_durations = slow_durations;
  run_snapshots(8);
  encoding_durations.clear();
  for (int count = 0; run_snapshot().record.load_shedding().is_overloaded(); ++count) {
    ASSERT_LT(count, 40);
  }
  encoding_durations = slow_durations;
  EXPECT_EQ(std::ranges::count_if(run_snapshots(8), is_published), 0);
  encoding_durations.clear();
  run_snapshots(5);
  expect_complete_estimate(run_snapshot());
}

// An open bug. tests/system/test_known_protocol_issues.py expects this test to fail.
TEST_F(DeliveryTest, DISABLED_SlowerOfTwoOverloadedGatewaysHasABoundedBacklog) {
  constexpr Duration kEncodingDuration = 4500ms;
  encoding_durations = {{"gateway-0", kEncodingDuration}, {"gateway-1", 1200ms}};
  run_snapshots(20);
  EXPECT_LE(longest_wait.count(), (cluster.cutoffs.commit + kEncodingDuration).count());
}

TEST_F(DeliveryTest, BacklogOfOneGatewayCostsNothing) {
  encoding_durations = {{"gateway-0", 4500ms}};
  for (int count = 0; count < 10; ++count) {
    expect_complete_estimate(run_snapshot());
  }
}

TEST_F(DeliveryTest, LastReportOfADeadGatewayExpires) {
  simulation.get_node("gateway-1").kill();
  encoding_durations = {{"gateway-0", 1h}};
  EXPECT_FALSE(is_published(run_snapshots(4).back()));
  simulation.get_node("gateway-0").kill();
  start_gateway("gateway-1");
  simulation.run_for(3s);
  EXPECT_TRUE(is_published(run_snapshot().record));
}

}  // namespace
}  // namespace gridse::protocol
