// Known issues of held values. Each test states the correct behavior as an expected failure.

#include <gtest/gtest-spi.h>

#include "unit/ingest/collector_fixture.h"

namespace gridse::ingest {
namespace {

using KnownHoldLimitTest = CollectorTest;

TEST_F(KnownHoldLimitTest, OlderInvalidSampleDoesNotEndANewerHold) {
  start_collector("hold_s", "mq/t,20,V,60");
  publish_payload(-1000, "1", -1000);
  publish_payload(-900, "null", -3'600'000);
  advance_time(1000);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(frames_.contains(0)), "frames_");
}

// The meter's clock is 200 ms slow.
TEST_F(KnownHoldLimitTest, ValueDirectlyAfterALastWillWithoutATimeIsHeld) {
  start_collector("hold_s", "mq/t,20,V,60");
  publish_payload(-1000, "offline");
  publish_payload(-900, "1", -1100);
  advance_time(1000);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(frames_.contains(0)), "frames_");
}

// The switch was open from -2900 to -2100 ms, before the gateway started, and the log has neither change.
TEST_F(KnownHoldLimitTest, RetainedValueFromBeforeAnUnloggedReclosingIsNotHeld) {
  start_collector("hold_s", "mq/t#i,23,A,60\nmq/bay#s,13,status");
  publish_payload(-1000, R"({"i": 0})", -2500, /*is_retained=*/true);
  topic_ = "bay";
  publish_payload(-1000, R"({"s": 1})", -2100, /*is_retained=*/true);
  ASSERT_EQ(reports_.size(), 1);
  advance_time(1000);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(frames_.empty()), "frames_");
}

// Only the other gateway receives the withdrawal at -700 ms. It sends no frame, and its answer follows the snapshot.
TEST_F(KnownHoldLimitTest, WithdrawnValueIsNotHeldBeforeTheOtherGatewaysAnswer) {
  start_collector("hold_s", "mq/t,20,V,60");
  publish_payload(-1000, "1");
  collector_->handle_progress(kBroker, kSnapshotId - 900);
  collector_->get_statuses()[kBroker].set_stalled(true);
  advance_time(500);
  collector_->merge_hold_state(0, {{{{std::nullopt, kSnapshotId - 700}}, kSnapshotId - 700, kSnapshotId}},
                               kSnapshotId + 500);
  advance_time(3000);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(frames_.contains(0)), "frames_");
}

}  // namespace
}  // namespace gridse::ingest
