#include "cluster/load_shedding.h"

#include <gtest/gtest.h>

#include <set>
#include <utility>

namespace gridse::protocol {
namespace {

TEST(LoadSheddingTest, StartsAtTheSecondSaturatedSnapshotAndEndsEvenIfEveryPublicationIsLate) {
  LoadShedding state;
  for (const double expected_fraction : {0.0, 0.5, 0.75, 0.875, 0.9375, 0.9375}) {
    state = update_load_shedding(state, {.busy_duration = Duration(1300), .was_interrupted = true}, {});
    EXPECT_EQ(state.shed_fraction(), expected_fraction);
  }
  for (int index = 0; index < 15; ++index) {
    EXPECT_TRUE(index > 7 || state.shed_fraction() > 0.9);
    state = update_load_shedding(state, {.busy_duration = Duration(1300)}, {});
  }
  EXPECT_EQ(state.shed_fraction(), 0);
}

TEST(LoadSheddingTest, NeitherAnOutageNorALateStartIsSaturation) {
  for (const SnapshotLoad& load : {SnapshotLoad{.busy_duration = Duration(1000)},
                                   SnapshotLoad{.busy_duration = Duration(500), .was_interrupted = true}}) {
    LoadShedding state;
    for (int count = 0; count < 5; ++count) {
      state = update_load_shedding(state, load, {});
      EXPECT_EQ(state.shed_fraction(), 0);
    }
  }
}

TEST(LoadSheddingTest, SlowTreeNeitherStartsNorProlongsShedding) {
  const SnapshotLoad load{
      .busy_duration = Duration(1400), .tree_duration = Duration(900), .is_unfinished = true, .was_interrupted = true};
  EXPECT_FALSE(update_load_shedding({}, load, {}).is_overloaded());
  LoadShedding state;
  state.set_shed_fraction(0.5);
  EXPECT_EQ(update_load_shedding(state, load, {}).shed_fraction(), 0.5);
  for (int count = 0; count < 3; ++count) {
    const Duration area_duration(static_cast<int>(300 + (200 * (1 - state.shed_fraction()))));
    state = update_load_shedding(
        state, {.busy_duration = Duration(1390), .tree_duration = Duration(1390) - area_duration}, {});
  }
  EXPECT_EQ(state.shed_fraction(), 0);
}

TEST(LoadSheddingTest, IdleAreaRecoversInFourSnapshotsAfterAFailedRecovery) {
  LoadShedding state;
  state.set_shed_fraction(15.0 / 16);
  state.set_has_tried_recovery(true);
  for (int count = 0; count < 4; ++count) {
    EXPECT_GT(state.shed_fraction(), count < 3 ? 0.9 : 0);
    state = update_load_shedding(state, {.busy_duration = Duration(1300), .tree_duration = Duration(1200)}, {});
  }
  EXPECT_EQ(state.shed_fraction(), 0);
}

TEST(LoadSheddingTest, UnfinishedSnapshotWithoutEvidenceChangesNothing) {
  LoadShedding state;
  state.set_shed_fraction(0.75);
  EXPECT_EQ(update_load_shedding(state, {.busy_duration = Duration(100), .is_unfinished = true}, {}).shed_fraction(),
            0.75);
}

TEST(LoadSheddingTest, EndsWithTheFirstFastSnapshot) {
  LoadShedding state;
  state.set_shed_fraction(0.9);
  EXPECT_EQ(update_load_shedding(state, {.busy_duration = Duration(100)}, {}).shed_fraction(), 0);
}

// A CPU quota: the first 300 ms of a period's work run at full speed, and the rest ten times more slowly.
TEST(LoadSheddingTest, FailedRecoveryIsNotRepeatedUnderTheSameLoad) {
  LoadShedding state;
  int skip_count = 0;
  for (int index = 0; index < 25; ++index) {
    const double work_ms = 1300 * (1 - state.shed_fraction());
    const Duration duration(static_cast<int>(work_ms + (9 * std::max(work_ms - 300, 0.0))));
    const bool is_skipped = duration > Cutoffs().commit;
    skip_count += index >= 10 && is_skipped ? 1 : 0;
    state = update_load_shedding(state,
                                 {.busy_duration = std::min(duration, Cutoffs().commit),
                                  .is_unfinished = is_skipped,
                                  .was_interrupted = is_skipped},
                                 {});
  }
  EXPECT_LE(skip_count, 3);
}

TEST(LoadSheddingTest, ConvergesToTimelyCommitsAndEndsWithTheFirstFastSnapshot) {
  LoadShedding state;
  Duration total_work(0);
  for (int index = 0; index < 125; ++index) {
    const auto work = Duration(static_cast<int>(800 + (1600 * (1 - state.shed_fraction()))));
    const bool is_late = work > Cutoffs().commit;
    state = update_load_shedding(
        state,
        {.busy_duration = std::min(work, Cutoffs().commit), .is_unfinished = is_late, .was_interrupted = is_late}, {});
    EXPECT_EQ(is_late, index < 3) << index;
    total_work += index >= 25 ? work : Duration(0);
  }
  EXPECT_NEAR((total_work / 100).count(), 1175, 75);
  EXPECT_EQ(update_load_shedding(state, {.busy_duration = Duration(100)}, {}).shed_fraction(), 0);
}

TEST(LoadSheddingTest, ProbesOfALastingOverloadCostNoSnapshot) {
  for (const int fixed_ms : {0, 300, 600, 900, 1100}) {
    for (const int proportional_ms : {1500, 2500, 4000}) {
      LoadShedding state;
      for (int index = 0; index < 200; ++index) {
        const Duration work(static_cast<int>(fixed_ms + (proportional_ms * (1 - state.shed_fraction()))));
        const bool is_late = work > Cutoffs().commit;
        EXPECT_FALSE(is_late && index >= 6) << fixed_ms << " " << proportional_ms << " " << index;
        state = update_load_shedding(
            state,
            {.busy_duration = std::min(work, Cutoffs().commit), .is_unfinished = is_late, .was_interrupted = is_late},
            {});
      }
    }
  }
}

TEST(LoadSheddingTest, AdmitsTheLargestFeederAsOftenAsItsTurnComes) {
  Layout area;
  for (const int cost : {100, 20, 25, 30}) {
    area.add_feeders()->set_cost(cost);
  }
  std::array<int, 4> admission_counts{};
  for (SnapshotId snapshot_id = 0; snapshot_id < 200'000; snapshot_id += 2000) {
    for (int index = 0; index < area.feeders_size(); ++index) {
      admission_counts.at(index) += select_admitted_feeders(0.85, snapshot_id, area).is_shed(index) ? 0 : 1;
    }
  }
  EXPECT_GE(std::ranges::min(admission_counts), 20);
}

TEST(LoadSheddingTest, AdmitsEveryFeederInTurnWithinTheCostLimit) {
  Layout area;
  for (int index = 0; index < 40; ++index) {
    area.add_feeders()->set_cost(index % 10 == 0 ? 91 : 1);
  }
  std::set<int> admitted_indices;
  for (SnapshotId snapshot_id = 0; snapshot_id < 100'000; snapshot_id += 2000) {
    const AdmittedFeeders admitted = select_admitted_feeders(0.75, snapshot_id, area);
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
