// Which value a snapshot gets, and which of two gateways is first.

#include "unit/telemetry/collector_fixture.h"

namespace gridse::telemetry {
namespace {

using enum grid::Origin;
using testing::ElementsAre;

TEST_F(CollectorTest, HoldsTheLastValueOfAMeterThatReportsSeveralTimesWithinTheWait) {
  start_collector("hold_s", "mq/t,20,V,60");
  publish_payload(-250, "1");
  publish_payload(150, "2");
  publish_payload(250, "3");
  advance_time(500);
  EXPECT_EQ(get_values(0).measured[0], 1);
}

TEST_F(CollectorTest, UsesTheValueThatIsNearestToTheSnapshot) {
  start_collector("", "mq/t,20,V");
  publish_payload(-90, "1", -100);
  publish_payload(10, "2", 0);
  publish_payload(110, "3", 100);
  publish_payload(1990, "4", 1980);
  advance_time(3000);
  EXPECT_EQ(get_values(0).measured[0], 2);
  EXPECT_EQ(get_values(2000).measured[0], 4);
  EXPECT_THAT(release_times_, testing::Contains(testing::AllOf(testing::Ge(2030), testing::Le(2050))));
}

TEST_F(CollectorTest, InvalidValueForTheSnapshotIsNotReplacedByAHeldOne) {
  start_collector("hold_s", "mq/t,20,V,60");
  publish_payload(-1000, "1");
  publish_payload(5, "null");
  advance_time(500);
  EXPECT_TRUE(frames_.empty());
}

TEST_F(CollectorTest, InvalidValueWithAFutureTimeEndsAHold) {
  start_collector("hold_s", "mq/t,20,V,60");
  publish_payload(-1000, "1", -1000);
  publish_payload(1000, "null", 61'000);
  advance_time(3000);
  EXPECT_THAT(frames_, ElementsAre(testing::Key(0)));
}

TEST_F(CollectorTest, RetainedValueWithoutATimeEndsTheHoldOfAnother) {
  start_collector("hold_s", "mq/t,20,V,60");
  publish_payload(-1000, "1");
  collector_->get_statuses()[kBroker].mark_interrupted();
  publish_payload(-900, "1", std::nullopt, /*is_retained=*/true);
  publish_payload(1000, "2", std::nullopt, /*is_retained=*/true);
  advance_time(3000);
  EXPECT_THAT(frames_, ElementsAre(testing::Key(0)));
}

TEST_F(CollectorTest, WaitsForAnOmittedValueUnlessMessagesAreDeclaredComplete) {
  start_collector("hold_s", "mq/t#u,20,V,60\nmq/t#p,1022,W\nmq/t#s,10,status\nmq/other,23,A");
  for (const std::int64_t time_ms : {0, 2000, 4000}) {
    model_->config.sources[kBroker].has_complete_messages = time_ms == 4000;
    topic_ = "t";
    publish_payload(time_ms + 5, time_ms == 0 ? R"({"u": 1, "p": 2})" : R"({"p": 2})", time_ms);
    topic_ = "other";
    publish_payload(time_ms + 90, "3", time_ms);
  }
  advance_time(5000);
  EXPECT_THAT(release_times_, ElementsAre(90, 2300, 4090));
  EXPECT_EQ(frames_.at(4000).size(), 3);
  EXPECT_EQ(get_origin(4000), kHeld);
}

TEST_F(CollectorTest, KeepsWaitingForAPointWhoseValuesAreLate) {
  start_collector("", "pdc/1#V,20,V\nmq/t,1022,W");
  for (std::int64_t time_ms = 0; time_ms <= 10'000; time_ms += 2000) {
    send_phasors(time_ms, {{"V", 1}});
    publish_payload(time_ms + 1000, "1", time_ms);
  }
  EXPECT_EQ(release_times_.back(), 10'325);
}

TEST_F(CollectorTest, KeepsWaitingForAPmuWhoseBlocksAreWithheld) {
  start_collector("", "pdc/1#V,20,V\nmq/t,1022,W");
  for (std::int64_t time_ms = 0; time_ms <= 10'000; time_ms += 2000) {
    publish_payload(time_ms, "1");
    collector_->handle_message(kPhasorSource, {.group = "1", .time_ms = kSnapshotId + time_ms, .is_withheld = true},
                               kSnapshotId + time_ms);
  }
  advance_time(11'000);
  EXPECT_EQ(release_times_.back(), 10'325);
}

TEST_F(CollectorTest, ValueWithTheTimeOfItsLastChangeReturnsAfterAWithdrawal) {
  start_collector("hold_s,on_change", "mq/t#u.v,20,V,60,yes");
  constexpr std::string_view kValue = R"({"u": {"v": 1, "t": 1799999990}})";
  publish_payload(-1000, kValue, -1000);
  publish_payload(1000, "offline");
  publish_payload(3000, kValue, 3000);
  publish_payload(5000, "offline");
  publish_payload(7000, kValue);
  advance_time(9000);
  EXPECT_THAT(frames_, ElementsAre(testing::Key(0), testing::Key(4000), testing::Key(8000)));
}

TEST_F(CollectorTest, WithdrawalWithAnOlderTimeOrNoneEndsAHold) {
  start_collector("hold_s", "mq/t,20,V,60");
  publish_payload(-1000, "1", -1000);
  publish_payload(-900, "null", -3'600'000);
  publish_payload(1000, "2", 1200);
  publish_payload(1100, "null");
  advance_time(3000);
  EXPECT_TRUE(frames_.empty());
}

TEST_F(CollectorTest, NewestSampleOfABacklogIsHeldAfterAWithdrawal) {
  start_collector("hold_s", "mq/t#u.v,20,V,60");
  publish_payload(-1000, "offline");
  for (const int value : {1, 3, 2}) {
    publish_payload(time_ms_ + 10, fmt::format(R"({{"u": {{"v": {0}, "t": 179999999{0}}}}})", value));
  }
  advance_time(1000);
  EXPECT_EQ(get_values(0).measured[0], 3);
}

TEST_F(CollectorTest, InvalidSampleDoesNotDiscardTheRestOfABacklog) {
  start_collector("hold_s", "mq/t#u.v,20,V,60");
  publish_payload(-1000, "offline");
  publish_payload(-990, R"({"u": {"v": 1, "t": 1799999991}})");
  publish_payload(-980, R"({"u": {"v": null, "t": 1799999992}})");
  publish_payload(-970, R"({"u": {"v": 3, "t": 1799999993}})");
  advance_time(1000);
  EXPECT_EQ(get_values(0).measured[0], 3);
}

TEST_F(CollectorTest, FetchedLastSampleOfABacklogReplacesAnEarlierOne) {
  start_collector("hold_s", "mq/t#u.v,20,V,60");
  publish_payload(-1000, "offline");
  publish_payload(-990, R"({"u": {"v": 1, "t": 1799999991}})");
  collector_->get_statuses()[kBroker].mark_interrupted();
  publish_payload(-500, R"({"u": {"v": 2, "t": 1799999992}})", std::nullopt, /*is_retained=*/true);
  advance_time(1000);
  EXPECT_EQ(get_values(0).measured[0], 2);
}

TEST_F(CollectorTest, SampleFromBeforeAWithdrawnValueIsNotHeld) {
  start_collector("hold_s", "mq/t,20,V,60");
  publish_payload(-1000, "1", -1000);
  publish_payload(-900, "null", -9000);
  publish_payload(-800, "2", -8000);
  advance_time(1000);
  EXPECT_TRUE(frames_.empty());
}

TEST_F(CollectorTest, CopiedWithdrawalReplacesAFetchedValueWithItsTime) {
  start_collector("hold_s", "mq/t,20,V,60");
  publish_payload(-1400, "1", -5000, /*is_retained=*/true);
  collector_->get_substitutes().merge_register(0, {.records = {{std::nullopt, kSnapshotId - 5000}},
                                                   .arrival_time_ms = kSnapshotId - 700,
                                                   .known_until_ms = kSnapshotId - 600});
  advance_time(1000);
  EXPECT_TRUE(frames_.empty());
}

// The other gateway was paused, and has read values 2 and 3 only after the snapshot's time.
TEST_F(CollectorTest, MergeAfterAnUnorderedFetchDoesNotReviveAReplacedValue) {
  start_collector("hold_s", "mq/t,20,V,60");
  publish_payload(-1400, "1");
  publish_payload(-500, "2");
  collector_->get_statuses()[kBroker].mark_interrupted();
  publish_payload(-300, "3", std::nullopt, /*is_retained=*/true);
  advance_time(100);
  collector_->get_substitutes().merge_register(
      0, {.records = {{1, kSnapshotId - 1400, kSnapshotId - 1400}, {3, kSnapshotId + 70, kSnapshotId - 550}},
          .arrival_time_ms = kSnapshotId + 70,
          .known_until_ms = kSnapshotId + 70});
  advance_time(3000);
  EXPECT_THAT(frames_, ElementsAre(testing::Key(2000)));
  EXPECT_EQ(get_values(2000).measured[0], 3);
}

// The other gateway was paused, and has read value 2 only after the snapshot's time.
TEST_F(CollectorTest, MergeDoesNotReviveAValueForAnOpenSnapshot) {
  start_collector("hold_s", "mq/t,20,V,60");
  publish_payload(-1000, "1");
  publish_payload(-500, "2");
  advance_time(200);
  collector_->get_substitutes().merge_register(
      0, {.records = {{1, kSnapshotId - 1000, kSnapshotId - 1000}, {2, kSnapshotId + 150, kSnapshotId - 900}},
          .arrival_time_ms = kSnapshotId + 150,
          .known_until_ms = kSnapshotId + 190});
  advance_time(1000);
  EXPECT_EQ(get_values(0).measured[0], 2);
}

TEST_F(CollectorTest, RetainedValueDoesNotUndoItsSuccessorAfterAGap) {
  start_collector("hold_s", "mq/t,20,V,60");
  publish_payload(-1000, "1", -1000);
  publish_payload(-900, "null", -1000);
  collector_->get_statuses()[kBroker].mark_interrupted();
  publish_payload(-800, "1", -1000, /*is_retained=*/true);
  advance_time(1000);
  EXPECT_TRUE(frames_.empty());
  EXPECT_EQ(list_missing_points().size(), 1);
}

// The meter's clock is 200 ms slow.
TEST_F(CollectorTest, ValueDirectlyAfterALastWillWithoutATimeIsHeld) {
  start_collector("hold_s", "mq/t,20,V,60");
  publish_payload(-1000, "offline");
  publish_payload(-900, "1", -1100);
  advance_time(1000);
  EXPECT_TRUE(frames_.contains(0));
}

TEST_F(CollectorTest, OlderDifferentValueEndsTheConfirmation) {
  start_collector("hold_s,on_change", "mq/t#u,20,V,2,yes");
  publish_payload(-1000, R"({"u": 1})", -1000);
  publish_payload(-900, R"({"u": 2})", -60'000);
  publish_payload(1500, "{}", 1500);
  advance_time(3000);
  EXPECT_FALSE(frames_.contains(2000));
}

TEST_F(CollectorTest, OneMetersFaultDoesNotEndAnothersConfirmation) {
  start_collector("hold_s,on_change", "mq/t#u,20,V,2,yes\nmq/other#p,1022,W,2,yes");
  publish_payload(-1000, R"({"u": 1})");
  topic_ = "other";
  publish_payload(-900, "offline");
  publish_payload(-800, R"({"p": 1})", 5000);
  topic_ = "t";
  publish_payload(1500, "{}");
  advance_time(3000);
  EXPECT_TRUE(frames_.contains(2000));
}

TEST_F(CollectorTest, RepeatedOnChangeValueKeepsItsConfirmations) {
  start_collector("hold_s,on_change", "mq/t#u.v,20,V,2,yes");
  constexpr std::string_view kValue = R"({"u": {"v": 1, "t": 1799999000}})";
  publish_payload(-1000, kValue);
  publish_payload(-900, "{}", -900);
  publish_payload(-800, kValue, std::nullopt, /*is_retained=*/true);
  publish_payload(1500, kValue, 1500);
  advance_time(3000);
  EXPECT_THAT(frames_, ElementsAre(testing::Key(0), testing::Key(2000)));
}

TEST_F(CollectorTest, FetchedOlderValueDoesNotEndAConfirmation) {
  start_collector("hold_s,on_change", "mq/t#u,20,V,2,yes");
  publish_payload(-1000, R"({"u": 1})", -1000);
  publish_payload(-900, R"({"u": 2})", -60'000, /*is_retained=*/true);
  publish_payload(1500, "{}", 1500);
  advance_time(3000);
  EXPECT_EQ(get_values(2000).measured[0], 1);
}

TEST_F(CollectorTest, PhasorUnitsSwitchStateExpiresWithItsChannel) {
  start_collector("", "pdc/1#D,13,status");
  const auto count_unknown = [this] { return describe_source(kPhasorSource).unknown_switch_count(); };
  send_phasors(0, {{.key = "D", .value = 1, .kind = SampleKind::kBoolean}});
  EXPECT_EQ(count_unknown(), 0);
  send_phasors(8000, {{.key = "Renamed", .value = 0, .kind = SampleKind::kBoolean}});
  EXPECT_EQ(count_unknown(), 1);
}

}  // namespace
}  // namespace gridse::telemetry
