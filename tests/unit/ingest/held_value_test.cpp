// Which value a snapshot gets, and which of two gateways is first.

#include "unit/ingest/collector_fixture.h"

namespace gridse::ingest {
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

TEST_F(CollectorTest, RestartedGatewayHasTheLastRankWhileAnotherMayHoldAValue) {
  start_collector("hold_s", "mq/t#u,20,V\nmq/t#p,1022,W,9");
  for (std::int64_t time_ms = 0; time_ms <= 10'000; time_ms += 2000) publish_payload(time_ms + 10, R"({"u": 1})");
  advance_time(11'000);
  EXPECT_THAT(release_times_, ElementsAre(350, 2350, 4350, 6075, 8075, 10'050));
}

TEST_F(CollectorTest, RestartedGatewayTakesTheWholeWaitWhileAnotherMayExpectASlowPoint) {
  start_collector("hold_s", "mq/t#u,20,V\nmq/t#p,1022,W,60\nmq/t#i,23,A");
  for (std::int64_t time_ms = 0; time_ms <= 10'000; time_ms += 2000) publish_payload(time_ms + 10, R"({"u": 1})");
  advance_time(11'000);
  EXPECT_EQ(release_times_.back(), 10'350);
}

TEST_F(CollectorTest, StoppedPointIsNotAwaitedOnceAnotherGatewayReportsNoSlowPoint) {
  start_collector("hold_s", "mq/t#u,20,V\nmq/t#p,1022,W,60\nmq/t#i,23,A");
  FrameAssembler& assembler = collector_->get_assembler();
  for (std::int64_t time_ms = 0; time_ms <= 6000; time_ms += 2000) {
    // This report may be from before the end of the outage.
    assembler.record_peer_without_slow_point(kBroker, kSnapshotId - 1600);
    publish_payload(time_ms + 10, R"({"u": 1})");
  }
  advance_time(7000);
  assembler.record_peer_without_slow_point(kPhasorSource, kSnapshotId + 7000);
  EXPECT_TRUE(assembler.may_peer_expect_slow_point(kBroker));
  assembler.record_peer_without_slow_point(kBroker, kSnapshotId + 7000);
  EXPECT_FALSE(assembler.may_peer_expect_slow_point(kBroker));
  publish_payload(8010, R"({"u": 1})");
  advance_time(9000);
  EXPECT_THAT(release_times_, ElementsAre(350, 2350, 4350, 6350, 8075));
}

TEST_F(CollectorTest, SourceIsSlowWhileAPointWithALongIntervalIsExpected) {
  start_collector("", "mq/t,20,V");
  publish_payload(0, "1");
  EXPECT_TRUE(collector_->get_assembler().find_slow_sources().empty());
  publish_payload(4000, "1");
  advance_time(15'000);
  EXPECT_THAT(collector_->get_assembler().find_slow_sources(), ElementsAre(kBroker));
  advance_time(17'000);
  EXPECT_TRUE(collector_->get_assembler().find_slow_sources().empty());
}

TEST_F(CollectorTest, HeldValueFromBeforeAnOutageHasTheLastRank) {
  start_collector("hold_s", "mq/t,20,V,60");
  publish_payload(-1000, "1");
  collector_->get_statuses()[kBroker].mark_interrupted();
  publish_payload(5000, "2");
  advance_time(7000);
  EXPECT_THAT(release_times_, ElementsAre(350, 2350, 4350, 6300));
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

TEST_F(CollectorTest, KeepsWaitingForAPointWhoseValuesAreLate) {
  start_collector("", "pdc/1#V,20,V\nmq/t,1022,W");
  for (std::int64_t time_ms = 0; time_ms <= 10'000; time_ms += 2000) {
    send_phasors(time_ms, {{"V", 1}});
    publish_payload(time_ms + 1000, "1", time_ms);
  }
  EXPECT_EQ(release_times_.back(), 10'325);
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
  const auto count_unknown = [this] {
    return collector_->get_monitor().summarize_sources(kSnapshotId + time_ms_)[kPhasorSource].unknown_switch_count;
  };
  send_phasors(0, {{.key = "D", .value = 1, .kind = SampleKind::kBoolean}});
  EXPECT_EQ(count_unknown(), 0);
  send_phasors(8000, {{.key = "Renamed", .value = 0, .kind = SampleKind::kBoolean}});
  EXPECT_EQ(count_unknown(), 1);
}

}  // namespace
}  // namespace gridse::ingest
