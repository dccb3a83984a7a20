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

// Another gateway needs this time to continue the confirmations after its outage.
TEST_F(KnownHoldLimitTest, RefetchedLiveValueIsKnownUntilTheSourcesProgress) {
  start_collector("hold_s,on_change", "mq/t,20,V,60,yes");
  publish_payload(-1400, "1", -5000);
  collector_->get_statuses()[kBroker].mark_interrupted();
  publish_payload(-1000, "1", -5000, /*is_retained=*/true);
  collector_->handle_progress(kBroker, kSnapshotId);
  const HoldState state = collector_->get_substitutes().find_state(0, 0).value();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(state.known_until_ms, kSnapshotId), "known_until_ms");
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
  collector_->merge_hold_state(0, {{{std::nullopt, kSnapshotId - 700}}, kSnapshotId - 700, kSnapshotId},
                               kSnapshotId + 500);
  advance_time(3000);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(frames_.contains(0)), "frames_");
}

}  // namespace
}  // namespace gridse::ingest
