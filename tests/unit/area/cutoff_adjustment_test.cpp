#include "area/cutoff_adjustment.h"

#include <gtest/gtest.h>

namespace gridse::protocol {
namespace {

TEST(CutoffAdjustmentTest, ShortAttemptsRestoreTheCutoffsOnlyWithoutShedding) {
  CommitRecord head;
  const auto record_attempts = [&head](Duration duration) {
    for (int count = 0; count < 3; ++count) {
      record_attempt_duration(CommitRecord(head), {.attempt_duration = duration}, head);
    }
    return adjust_cutoffs({}, head).inputs;
  };
  const Duration early_cutoff = record_attempts(Duration(400));
  EXPECT_LT(early_cutoff, Cutoffs().inputs);
  head.mutable_load_shedding()->set_shed_fraction(0.5);
  EXPECT_EQ(record_attempts(Duration(100)), early_cutoff);
  head.clear_load_shedding();
  EXPECT_EQ(record_attempts(Duration(100)), Cutoffs().inputs);
}

TEST(CutoffAdjustmentTest, OnlyTheSecondInterruptedAttemptAfterAStartMovesTheCutoffs) {
  CommitRecord head;
  const SnapshotLoad load{.was_interrupted = true, .attempt_duration = Duration(280)};
  record_attempt_duration(CommitRecord(head), load, head);
  EXPECT_EQ(adjust_cutoffs({}, head).inputs, Cutoffs().inputs);
  record_attempt_duration(CommitRecord(head), load, head);
  EXPECT_LT(adjust_cutoffs({}, head).inputs, Cutoffs().inputs);
}

}  // namespace
}  // namespace gridse::protocol
