#include "coordinator/commit/area_loads.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace gridse::protocol {
namespace {

class AreaLoadsTest : public testing::Test {
 protected:
  static constexpr SnapshotLoad kSkip{.busy_duration = Duration(1400), .is_unfinished = true, .was_interrupted = true};
  static constexpr SnapshotLoad kPublication{.busy_duration = Duration(1000)};

  AreaLoad& set_work(Index area, int work_ms) {
    AreaLoad& load = reports_[area];
    load.set_area(area);
    load.set_work_ms(work_ms);
    return load;
  }

  // Returns the areas that shed feeders afterwards.
  std::vector<Index> add_outcomes(const std::vector<SnapshotLoad>& root_loads) {
    for (const SnapshotLoad& root_load : root_loads) {
      AreaLoads loads;
      for (const auto& [area, load] : reports_) {
        loads.add_load("area-0", load);
      }
      if (has_busy_worker_) {
        loads.record_busy_worker();
      }
      CommitRecord record;
      loads.update_shedding(head_, root_load, kAreaCount, Cutoffs(), area_nodes_, record);
      head_ = record;
    }
    std::vector<Index> areas;
    for (Index area = 0; area < kAreaCount; ++area) {
      if (select_area_shedding(head_, area).shed_fraction() > 0) {
        areas.push_back(area);
      }
    }
    return areas;
  }

  bool has_busy_worker_ = false;
  AreaNodes area_nodes_;

 private:
  static constexpr Index kAreaCount = 100;

  std::map<Index, AreaLoad> reports_;
  CommitRecord head_;
};

TEST_F(AreaLoadsTest, SkipsAndABusyWorkerShedNoAreaThatIsFast) {
  has_busy_worker_ = true;
  set_work(3, 400).set_ingest_ms(900);
  EXPECT_THAT(add_outcomes({kSkip, kSkip, kSkip}), testing::IsEmpty());
}

TEST_F(AreaLoadsTest, SlowAreaShedsAloneFromItsSecondSkipUntilItIsFast) {
  set_work(3, 400);
  set_work(7, 1000);
  EXPECT_THAT(add_outcomes({kPublication, kPublication, kSkip, kPublication}), testing::IsEmpty());
  EXPECT_THAT(add_outcomes({kSkip}), testing::ElementsAre(7));
  set_work(7, 350);
  EXPECT_THAT(add_outcomes({kPublication}), testing::IsEmpty());
}

TEST_F(AreaLoadsTest, WaitWithoutAResultCountsOnlyWhileAWorkerIsBusy) {
  set_work(7, 50).set_stalled_ms(1000);
  EXPECT_THAT(add_outcomes({kSkip, kSkip, kSkip}), testing::IsEmpty());
  has_busy_worker_ = true;
  EXPECT_THAT(add_outcomes({kSkip, kSkip}), testing::ElementsAre(7));
}

TEST_F(AreaLoadsTest, SheddingEndsWithoutAPublication) {
  set_work(7, 1000);
  ASSERT_THAT(add_outcomes(std::vector(6, kSkip)), testing::ElementsAre(7));
  set_work(7, 0);
  EXPECT_THAT(add_outcomes(std::vector(15, SnapshotLoad{.is_unfinished = true})), testing::IsEmpty());
}

TEST_F(AreaLoadsTest, FastAreaKeepsSheddingOnlyIfItSharesANodeWithASlowOne) {
  area_nodes_ = {{3, {"store-0"}}, {5, {"store-1"}}, {7, {"store-1", "store-2"}}};
  for (const Index area : {3, 5, 7}) {
    set_work(area, 1000);
  }
  ASSERT_THAT(add_outcomes({kSkip, kSkip}), testing::ElementsAre(3, 5, 7));
  set_work(3, 100);
  set_work(5, 100);
  EXPECT_THAT(add_outcomes({kPublication}), testing::ElementsAre(5, 7));
}

TEST_F(AreaLoadsTest, WithdrawalCountsAsASkipOfItsArea) {
  for (const Index area : {3, 7}) {
    AreaLoad& load = set_work(area, area == 3 ? 200 : 1200);
    load.set_shard_wait_ms(140);
    load.set_is_finished(true);
  }
  set_work(5, 1200).set_is_finished(true);
  EXPECT_THAT(add_outcomes({kPublication, kPublication}), testing::ElementsAre(7));
}

// The reports are those of slow workers and of meters that are up to 1,200 ms late. Only the workers recover.
TEST_F(AreaLoadsTest, LateSourcesDoNotProlongShedding) {
  AreaLoad& load = set_work(7, 0);
  load.set_stalled_ms(450);
  load.set_ingest_ms(1180);
  load.set_lacks_known_frame(true);
  ASSERT_THAT(add_outcomes(std::vector(4, kSkip)), testing::ElementsAre(7));
  load.set_stalled_ms(50);
  load.set_ingest_ms(1100);
  load.set_lacks_known_frame(false);
  load.set_is_finished(true);
  EXPECT_THAT(add_outcomes(std::vector(4, SnapshotLoad{.busy_duration = Duration(1110)})), testing::IsEmpty());
}

}  // namespace
}  // namespace gridse::protocol
