// Known issues of held values. Each test states the correct behavior as an expected failure.

#include <gtest/gtest-spi.h>

#include "unit/ingest/collector_fixture.h"

namespace gridse::ingest {
namespace {

class KnownHoldLimitTest : public CollectorTest {
 protected:
  void restart_with_invalid_row() {
    model_->map.incomplete_streams = {0};
    const auto on_frame = [this](const StreamFrame&) { release_times_.push_back(time_ms_); };
    collector_.emplace(*model_, timing_, kSnapshotId + time_ms_, Collector::Handlers{on_frame});
    collector_->get_statuses()[kBroker].mark_connected();
  }

  // Publishes `payload` at six snapshots, and returns the delay of the last frame.
  Milliseconds measure_release_delay(std::string_view payload) {
    for (std::int64_t time_ms = 0; time_ms <= 10'000; time_ms += 2000) publish_payload(time_ms + 10, payload);
    advance_time(11'000);
    return Milliseconds(release_times_.at(5) - 10'000);
  }
};

TEST_F(KnownHoldLimitTest, SilentMeterAndStoppedPointDoNotDelayTheFrame) {
  start_collector("hold_s", "mq/t#u,20,V\nmq/t#p,1022,W,60\nmq/t#i,23,A");
  const Milliseconds delay = measure_release_delay(R"({"u": 1})");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay, timing_.wait), "delay");
}

TEST_F(KnownHoldLimitTest, InvalidRowAndStoppedPointDoNotDelayTheFrame) {
  start_collector("", "mq/t#u,20,V\nmq/t#i,23,A");
  restart_with_invalid_row();
  const Milliseconds delay = measure_release_delay(R"({"u": 1})");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay, timing_.wait), "delay");
}

TEST_F(KnownHoldLimitTest, SilentMeterDoesNotDelayAFrameWithoutAnExpectedPoint) {
  start_collector("hold_s", "mq/t#u,20,V,60\nmq/t#p,1022,W,60");
  publish_payload(-1000, R"({"u": 1})");
  const Milliseconds delay = measure_release_delay("{}");
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(delay, timing_.get_release_delay(FrameRank::kIncomplete)), "delay");
}

TEST_F(KnownHoldLimitTest, FrameWithAnInvalidRowLeavesTheOtherGatewayItsWholeWait) {
  start_collector("", "mq/t#u,20,V");
  restart_with_invalid_row();
  const Milliseconds delay = measure_release_delay(R"({"u": 1})");
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(delay, timing_.wait), "delay");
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

// Only the other gateway receives the withdrawal at -700 ms. It sends no frame, and its report follows the snapshot.
TEST_F(KnownHoldLimitTest, WithdrawnValueIsNotHeldBeforeTheOtherGatewaysReport) {
  start_collector("hold_s", "mq/t,20,V,60");
  publish_payload(-1000, "1");
  collector_->handle_progress(kBroker, kSnapshotId - 900);
  collector_->get_statuses()[kBroker].set_stalled(true);
  advance_time(500);
  collector_->handle_peer_range(kBroker, {kSnapshotId - 5000, kSnapshotId});
  advance_time(3000);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(frames_.contains(0)), "frames_");
}

}  // namespace
}  // namespace gridse::ingest
