// Workers whose main thread is busy for longer than the failure timeout.

#include "unit/roles/cluster_fixture.h"

namespace gridse::protocol {
namespace {

// The parameter is the number of area nodes, through which the heartbeats pass.
class EvictionTest : public ClusterTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr int kWorkerCount = 5;

  EvictionTest() {
    cluster = describe_test_cluster(kDefaultPeriod, kWorkerCount, 2, 3, GetParam());
    start_cluster();
    run_snapshot();
    drop_messages([this](auto&&, auto&&, const Envelope& message) {
      if (message.has_placement_notice()) {
        least_worker_count_ = std::min(least_worker_count_, read_placement().workers_size());
      }
      return false;
    });
  }

  void pause_worker(int index, Duration duration) {
    SimulatedNode& node = simulation.get_node(fmt::format("worker-{}", index));
    node.pause();
    simulation.schedule_event(duration, [&node] { node.resume(); });
  }

  // Over the placements that have been written.
  int least_worker_count_ = kWorkerCount;
};

TEST_P(EvictionTest, WorkersThatAreBusyAtOnceKeepTheirFeeders) {
  for (int index = 0; index < kWorkerCount; ++index) {
    pause_worker(index, Duration(2500 + (500 * index)));
  }
  simulation.run_for(Duration(10'000));
  EXPECT_EQ(least_worker_count_, kWorkerCount);
}

TEST_P(EvictionTest, OnlyTheFirstOfSeveralBusyWorkersIsEvicted) {
  for (int index = 0; index < 2 * kWorkerCount; ++index) {
    pause_worker(index % kWorkerCount, Duration(4500));
    for (int count = 0; count < 4; ++count) {
      EXPECT_THAT(run_snapshot().get_stale_zones(), testing::IsEmpty());
    }
    EXPECT_EQ(std::exchange(least_worker_count_, kWorkerCount), index == 0 ? kWorkerCount - 1 : kWorkerCount);
  }
}

TEST_P(EvictionTest, TimeoutReturnsToItsDefault) {
  pause_worker(0, Duration(4500));
  simulation.run_for(std::chrono::minutes(3));
  simulation.get_node("worker-1").kill();
  simulation.run_for(kFailureTimeout + cluster.period);
  EXPECT_EQ(read_placement().workers_size(), kWorkerCount - 1);
}

TEST_P(EvictionTest, EarlierPauseDoesNotDelayTheReplacementOfBothTwins) {
  pause_worker(0, Duration(4500));
  simulation.run_for(Duration(10'000));
  const Placement placement = read_placement();
  for (const Index worker : placement.feeders(0).workers()) {
    simulation.get_node(placement.workers(static_cast<int>(worker))).kill();
  }
  simulation.run_for(kFailureTimeout + cluster.period);
  EXPECT_EQ(read_placement().workers_size(), kWorkerCount - 2);
  EXPECT_THAT(run_snapshot().get_stale_zones(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, EvictionTest, testing::Values(0, 2));

}  // namespace
}  // namespace gridse::protocol
