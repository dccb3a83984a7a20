#include "protocol/load_shedding.h"

#include <gtest/gtest.h>

#include <set>

namespace gridse::protocol {
namespace {

TEST(LoadSheddingTest, EndsEvenIfEveryPublicationIsLate) {
  LoadShedding state;
  for (const double expected_fraction : {0.0, 0.75, 0.9375, 0.9375}) {
    state = update_load_shedding(state, /*is_published=*/false, {.last_work = Duration(1300)}, {});
    EXPECT_EQ(state.shed_fraction(), expected_fraction);
  }
  for (int index = 0; index < 45; ++index) {
    EXPECT_TRUE(index > 25 || state.shed_fraction() > 0.9);
    state = update_load_shedding(state, /*is_published=*/true, {.last_work = Duration(1300)}, {});
  }
  EXPECT_EQ(state.shed_fraction(), 0);
}

TEST(LoadSheddingTest, DelayOfSourcesDoesNotDelayRecovery) {
  LoadShedding state;
  state.set_shed_fraction(0.9);
  const ProgressTimes progress{.last_frame = Duration(350), .last_work = Duration(400)};
  EXPECT_EQ(update_load_shedding(state, /*is_published=*/true, progress, {}).shed_fraction(), 0);
}

double compute_next_shed_fraction(double shed_fraction, int work_ms, int delivery_wait_ms) {
  LoadShedding state;
  state.set_shed_fraction(shed_fraction);
  const ProgressTimes progress{.last_work = Duration(work_ms), .delivery_wait = Duration(delivery_wait_ms)};
  return update_load_shedding(state, /*is_published=*/true, progress, {}).shed_fraction();
}

TEST(LoadSheddingTest, StartsOnlyIfTheDeliveryIsLateAndTheWorkIsSlow) {
  EXPECT_EQ(compute_next_shed_fraction(0, 900, 1600), 0.5);
  EXPECT_EQ(compute_next_shed_fraction(0, 900, 1300), 0);
  EXPECT_EQ(compute_next_shed_fraction(0, 300, 1600), 0);
}

TEST(LoadSheddingTest, OneLateGatewayCountsOnlyIfThereIsNoOther) {
  ClusterDescription cluster{.nodes = {{"a", NodeRole::kGateway}}};
  EXPECT_EQ(find_delivery_wait({{"a", Duration(1800)}}, cluster), Duration(1800));
  cluster.nodes.push_back({"b", NodeRole::kGateway});
  EXPECT_EQ(find_delivery_wait({{"a", Duration(1800)}}, cluster), Duration(0));
  EXPECT_EQ(find_delivery_wait({{"a", Duration(1800)}, {"b", Duration(90)}}, cluster), Duration(90));
}

TEST(LoadSheddingTest, DoesNotStartAfterThePromptDeliveryOfALateEstimate) {
  const ProgressTimes progress{
      .last_work = Duration(720), .delivery_wait = Duration(1420), .previous_manifest = Duration(1390)};
  EXPECT_EQ(update_load_shedding({}, /*is_published=*/true, progress, {}).shed_fraction(), 0);
}

TEST(LoadSheddingTest, ConvergesToTimelyDeliveriesAndEndsWithTheFirstFastSnapshot) {
  double shed_fraction = 0;
  int wait_ms = 0;
  for (int index = 0; index < 100; ++index) {
    const auto work_ms = static_cast<int>(400 + (800 * (1 - shed_fraction)));
    shed_fraction = compute_next_shed_fraction(shed_fraction, work_ms, std::exchange(wait_ms, 2 * work_ms));
    EXPECT_TRUE(index < 3 || wait_ms < 1400) << index;
  }
  EXPECT_NEAR(wait_ms, 1175, 75);
  EXPECT_EQ(compute_next_shed_fraction(shed_fraction, 100, wait_ms), 0);
}

TEST(LoadSheddingTest, AdmitsEveryFeederInTurnWithinTheCostLimit) {
  Layout area;
  for (int index = 0; index < 40; ++index) {
    area.add_feeders()->set_cost(index % 10 == 0 ? 91 : 1);
  }
  LoadShedding state;
  state.set_shed_fraction(0.75);
  std::set<int> admitted_indices;
  for (SnapshotId snapshot_id = 0; snapshot_id < 100'000; snapshot_id += 2000) {
    const AdmittedFeeders admitted = select_admitted_feeders(state, snapshot_id, area);
    std::uint64_t cost = 0;
    for (int index = 0; index < area.feeders_size(); ++index) {
      if (!admitted.is_shed(index)) {
        cost += area.feeders(index).cost();
        admitted_indices.insert(index);
      }
    }
    EXPECT_EQ(cost, 100);
  }
  EXPECT_EQ(admitted_indices.size(), 40);
}

}  // namespace
}  // namespace gridse::protocol
