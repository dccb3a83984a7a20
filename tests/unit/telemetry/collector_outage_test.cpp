// Messages that have waited, and values that an outage or a topology change makes obsolete.

#include "unit/telemetry/collector_fixture.h"

namespace gridse::telemetry {
namespace {

using testing::ElementsAre;
using testing::Key;

TEST_F(CollectorTest, ValueThatMayHaveWaitedIsNotMeasuredAndAgesFromItsEarliestTime) {
  start_collector("hold_s", "mq/t,20,V,5");
  Message message = mqtt::decode_payload("1");
  message.group = "t";
  message.max_delay = Milliseconds(4000);
  advance_time(-60);
  collector_->handle_message(kBroker, message, kSnapshotId + time_ms_);
  advance_time(3000);
  ASSERT_THAT(frames_, ElementsAre(Key(0)));
  EXPECT_EQ(get_origin(0), grid::Origin::kHeld);
}

TEST_F(CollectorTest, WithdrawalThatMayHaveWaitedEndsAHoldFromItsEarliestTime) {
  start_collector("hold_s", "mq/t,20,V,60");
  publish_payload(-1000, "1");
  Message message = mqtt::decode_payload("null");
  message.group = "t";
  message.max_delay = Milliseconds(1900);
  advance_time(2200);
  collector_->handle_message(kBroker, message, kSnapshotId + time_ms_);
  advance_time(3000);
  EXPECT_THAT(frames_, ElementsAre(Key(0)));
}

TEST_F(CollectorTest, ValueInThePeriodOfADelayedWithdrawalDoesNotReviveTheHold) {
  start_collector("hold_s", "mq/t,20,V,60");
  publish_payload(-1000, "1");
  Message message = mqtt::decode_payload("null");
  message.group = "t";
  message.max_delay = Milliseconds(1900);
  advance_time(2200);
  collector_->handle_message(kBroker, message, kSnapshotId + time_ms_);
  publish_payload(2250, "2");
  advance_time(5000);
  EXPECT_THAT(frames_, ElementsAre(Key(0), Key(4000)));
}

TEST_F(CollectorTest, FrameOfAStalledSourceKeepsTheLastRank) {
  start_collector("", "pdc/1#V,20,V\nmq/t,1022,W");
  collector_->get_statuses()[kBroker].set_stalled(true);
  for (std::int64_t time_ms = 0; time_ms <= 8000; time_ms += 2000) send_phasors(time_ms, {{"V", 1}});
  advance_time(9000);
  EXPECT_THAT(release_times_, ElementsAre(350, 2350, 4350, 6350, 8350));
}

TEST_F(CollectorTest, SwitchingEndsAHoldFromItsTimeUntilTheNextValue) {
  start_collector("hold_s", "mq/t,23,A,60");
  publish_payload(-1000, "1");
  collector_->handle_log_update(
      std::vector<protocol::LoggedChange>{{kSnapshotId + 500, 0, {{.id = 13, .statuses = {false}}}}},
      kSnapshotId - 900);
  publish_payload(3000, "2");
  advance_time(5000);
  EXPECT_THAT(frames_, ElementsAre(Key(0), Key(4000)));
}

class SwitchingTimeTest : public CollectorTest {
 protected:
  SwitchingTimeTest() { start_collector("hold_s", "mq/t#i,23,A,60\nmq/t#s,13,status"); }

  // Replaces the gateway, which has then only read the log and fetched a value from `time_ms`.
  void restart_gateway(std::int64_t time_ms) {
    run_cluster(Milliseconds(50));
    start_collector("hold_s", "mq/t#i,23,A,60\nmq/t#s,13,status");
    publish_payload(time_ms_, R"({"i": 1})", time_ms, /*is_retained=*/true);
  }

  void expect_no_hold_until_next_value() {
    publish_payload(3000, R"({"i": 2})");
    advance_time(5000);
    EXPECT_THAT(frames_, ElementsAre(Key(4000)));
  }
};

TEST_F(SwitchingTimeTest, DelayedReportWithoutATimeEndsHoldsUpToItsArrival) {
  publish_payload(-200, R"({"i": 1})", -900);
  Message message = mqtt::decode_payload(R"({"s": 0})");
  message.group = "t";
  message.max_delay = Milliseconds(3000);
  collector_->handle_message(kBroker, message, kSnapshotId + time_ms_);
  restart_gateway(-900);
  expect_no_hold_until_next_value();
}

TEST_F(SwitchingTimeTest, TimeInWholeSecondsEndsHoldsOfThatSecond) {
  publish_payload(-200, R"({"s": 0})", -1000);
  restart_gateway(-500);
  expect_no_hold_until_next_value();
}

TEST_F(SwitchingTimeTest, ReportThatConfirmsAnEntryEndsHoldsUpToItsOwnTime) {
  protocol::TopologyRequest entry;
  entry.set_update_json(R"({"sym_load":[{"id":13,"status":0}]})");
  append_version(entry);
  run_cluster(Milliseconds(1000));
  publish_payload(-500, R"({"s": 0})", -510);
  restart_gateway(-900);
  expect_no_hold_until_next_value();
}

// The switch was open from -2900 to -2100 ms, before the gateway started, and the log has neither change.
TEST_F(SwitchingTimeTest, FetchedValueFromBeforeAnUnloggedReclosingIsNotHeld) {
  restart_gateway(-2500);
  publish_payload(-1000, R"({"s": 1})", -2100, /*is_retained=*/true);
  expect_no_hold_until_next_value();
}

TEST_F(SwitchingTimeTest, ReclosingThatIsNeverLoggedEndsHolds) {
  publish_payload(-200, R"({"s": 0})", -1300);
  publish_payload(-200, R"({"i": 0})", -900);
  publish_payload(-200, R"({"s": 1})", -500);
  expect_no_hold_until_next_value();
}

TEST_F(SwitchingTimeTest, ExactTimeKeepsTheEarlierSnapshotAndTheNextValue) {
  publish_payload(-900, R"({"i": 1})");
  publish_payload(200, R"({"s": 0})", 150);
  publish_payload(210, R"({"i": 2})", 160);
  run_cluster(Milliseconds(50));
  advance_time(3000);
  EXPECT_THAT(frames_, ElementsAre(Key(0), Key(2000)));
}

class RestartedHoldTest : public CollectorTest, public testing::WithParamInterface<std::tuple<bool, bool>> {};

// The line opens and closes, the load's power is reported, and then the tap changes, which does not affect that power.
TEST_P(RestartedHoldTest, RetainedStateDoesNotMergeItsChangeWithLaterOnes) {
  const auto [has_device_time, is_log_first] = GetParam();
  start_collector("hold_s", "mq/t#p,1022,W,60\nmq/t#s,10,from_status");
  collector_->await_log();
  const auto log_change = [this](std::int64_t time_ms, const grid::ElementChange& change) {
    collector_->handle_log_update(
        std::vector<protocol::LoggedChange>{{kSnapshotId + time_ms, kSnapshotId + time_ms + 20, {change}}},
        kSnapshotId + time_ms_);
  };
  const std::optional<std::int64_t> state_time_ms = has_device_time ? std::optional(-8100) : std::nullopt;
  publish_payload(-1000, R"({"p": 1})", -6100, /*is_retained=*/true);
  log_change(-10'100, {.id = 10, .statuses = {false}});
  if (!is_log_first) publish_payload(-1000, R"({"s": 1})", state_time_ms, /*is_retained=*/true);
  log_change(-8100, {.id = 10, .statuses = {true}});
  log_change(-4100, {.id = 11, .tap_pos = 1});
  collector_->handle_log_update(true, kSnapshotId + time_ms_);
  if (is_log_first) publish_payload(-1000, R"({"s": 1})", state_time_ms, /*is_retained=*/true);
  advance_time(1000);
  EXPECT_THAT(frames_, ElementsAre(Key(0)));
}

INSTANTIATE_TEST_SUITE_P(AllOrders, RestartedHoldTest, testing::Combine(testing::Bool(), testing::Bool()));

TEST_F(CollectorTest, LaterChangesDoNotReviveAnEndedHold) {
  start_collector("hold_s", "mq/t,23,A,60");
  publish_payload(-1000, "1");
  bool status = true;
  for (const std::int64_t time_ms : {-500, 100, 250}) {
    status = !status;
    collector_->handle_log_update(
        std::vector<protocol::LoggedChange>{{kSnapshotId + time_ms, 0, {{.id = 13, .statuses = {status}}}}},
        kSnapshotId - 400);
  }
  advance_time(3000);
  EXPECT_TRUE(frames_.empty());
}

TEST_F(CollectorTest, NoValueIsHeldWhileChangesMayBeMissing) {
  start_collector("hold_s", "mq/t,23,A,60");
  collector_->handle_log_update(false, kSnapshotId + time_ms_);
  publish_payload(-1000, "1");
  advance_time(1000);
  collector_->handle_log_update(true, kSnapshotId + time_ms_);
  advance_time(3000);
  EXPECT_THAT(frames_, ElementsAre(Key(2000)));
}

class StoppedPointTest : public CollectorTest {
 protected:
  // Publishes `payload` at six snapshots, and returns the delay of the last frame.
  Milliseconds measure_release_delay(std::string_view payload) {
    for (std::int64_t time_ms = 0; time_ms <= 10'000; time_ms += 2000) publish_payload(time_ms + 10, payload);
    advance_time(11'000);
    return Milliseconds(release_times_.at(5) - 10'000);
  }
};

TEST_F(StoppedPointTest, SilentMeterAndStoppedPointDoNotDelayTheFrame) {
  start_collector("hold_s", "mq/t#u,20,V\nmq/t#p,1022,W,60\nmq/t#i,23,A");
  EXPECT_LT(measure_release_delay(R"({"u": 1})"), timing_.wait);
}

TEST_F(StoppedPointTest, SilentMeterDoesNotDelayAFrameWithoutAnExpectedPoint) {
  start_collector("hold_s", "mq/t#u,20,V,60\nmq/t#p,1022,W,60");
  publish_payload(-1000, R"({"u": 1})");
  EXPECT_LE(measure_release_delay("{}"), timing_.get_release_delay(FrameRank::kIncomplete));
}

}  // namespace
}  // namespace gridse::telemetry
