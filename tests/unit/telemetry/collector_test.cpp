#include "telemetry/collector.h"

#include <gmock/gmock.h>

#include <numbers>

#include "common/input_error.h"
#include "telemetry/mqtt/payload.h"
#include "telemetry/mqtt/timestamp.h"
#include "unit/telemetry/collector_fixture.h"

namespace gridse::telemetry {
namespace {

using enum grid::Origin;
using testing::ElementsAre;

TEST_F(CollectorTest, ReleasesACompleteFrameAtOnceAndKeepsTheFirstValue) {
  start_collector("ratio,sign", "mq/t#s.p,1022,kW,2,-1\nmq/t#q.0,1022,var");
  publish_payload(10, R"({"s": {"p": 1.5}, "x": 1})", 0);
  publish_payload(20, R"({"s": {"p": 9}})", 0);
  publish_payload(30, R"({"q": ["7"]})", 100);
  advance_time(5000);
  EXPECT_THAT(release_times_, ElementsAre(30));
  EXPECT_THAT(get_values(0).measured, ElementsAre(-3000, 7));
  EXPECT_EQ(get_origin(0), kMeasured);
  EXPECT_EQ(get_counter("duplicate_values"), 1);
  EXPECT_EQ(get_counter("unmapped_values"), 1);
}

TEST_F(CollectorTest, DefaultWaitIncludesAMeterThatIs900MillisecondsLate) {
  timing_.input_cutoff = Milliseconds(950);
  timing_.wait = TelemetryConfig().get_wait(timing_.input_cutoff);
  start_collector("", "mq/t#p,1022,W\nmq/t#q,1022,var");
  publish_payload(900, R"({"p": 5})", 0);
  advance_time(timing_.input_cutoff.count() - 1);
  EXPECT_THAT(get_values(0).measured, ElementsAre(5, std::nullopt));
  EXPECT_LT(timing_.get_last_release_delay(), timing_.input_cutoff);
}

TEST_F(CollectorTest, NeverUsesAValueOfAnotherTimeWithoutARule) {
  start_collector("", "mq/t,20,V");
  publish_payload(0, "1", 2000);
  publish_payload(10, "2", std::nullopt, /*is_retained=*/true);
  publish_payload(101, "3");
  publish_payload(330, "4", 0);
  advance_time(5000);
  EXPECT_TRUE(frames_.empty());
  for (const char* name : {"early_values", "retained_values_without_time", "unaligned_values", "late_values"})
    EXPECT_EQ(get_counter(name), 1) << name;
}

TEST_F(CollectorTest, ConvertsPhasorsAndKeepsMagnitudesWithoutAnAngle) {
  using enum SampleKind;
  start_collector("sign,angle_offset_deg", "pdc/1#V,20,V_LN,1,90\npdc/1#I,23,A,-1");
  send_phasors(0, {{"V", 100, 0.5, 0, kVoltagePhasor}, {"I", 5, 0.25, 0.004, kCurrentPhasor}});
  EXPECT_THAT(get_values(0).measured, ElementsAre(100 * std::numbers::sqrt3, 0.5 + std::numbers::pi / 2));
  EXPECT_THAT(get_values(0, 1).measured, ElementsAre(5, 0.25 + std::numbers::pi));
  EXPECT_DOUBLE_EQ(get_values(0, 1).component_sigma[1].value(), 0.005);
  send_phasors(2000, {{"V", 100, {}, 0, kVoltagePhasor}, {"I", 5, {}, 0, kCurrentPhasor}});
  EXPECT_THAT(get_values(2000, 1).measured, ElementsAre(5, std::nullopt));
  EXPECT_FALSE(get_values(2000).measured[1]);
  send_phasors(4000, {{"V", 1, 0, 0, kCurrentPhasor}, {"I", 5, 0, 0, kCurrentPhasor}, {"I", 6, 0, 0, kCurrentPhasor}});
  EXPECT_FALSE(frames_.contains(4000));
  EXPECT_EQ(get_counter("invalid_values", kPhasorSource), 3);
}

TEST_F(CollectorTest, HoldsACurrentWithoutARowForItsAngle) {
  start_collector("hold_s", "mq/t,23,A,60");
  publish_payload(-1000, "5");
  advance_time(500);
  EXPECT_THAT(get_values(0).measured, ElementsAre(5, std::nullopt));
}

TEST_F(CollectorTest, UsesASynchronizedAngleOnlyAtItsExactTime) {
  start_collector("", "mq/t#u,20,V\nmq/t#a,20,rad");
  publish_payload(10, R"({"u": 1, "a": 2})", 5);
  publish_payload(2010, R"({"u": 1, "a": 2})", 2000);
  EXPECT_THAT(get_values(0).measured, ElementsAre(1, std::nullopt));
  EXPECT_THAT(get_values(2000).measured, ElementsAre(1, 2));
}

TEST_F(CollectorTest, AsymmetricVoltageNeedsOnlyOnePhase) {
  start_collector("phase,accuracy", "mq/t#2,21,V_LN,C,1\nmq/t#0,21,V,a,3\nmq/t#1,21,V,b,2");
  publish_payload(0, "[230, 231, 232]");
  publish_payload(2000, "[null, null, 232]");
  publish_payload(4000, "[null, null, null]");
  EXPECT_EQ(frames_.at(0)[0].phases[2].measured[0], 232);
  EXPECT_EQ(get_values(0).sigma, 3);
  EXPECT_EQ(frames_.size(), 2);
}

TEST_F(CollectorTest, HeldValueWidensUntilItsAgeLimitAndThenYieldsToThePseudoMeasurement) {
  peers_ = {"peer"};
  start_collector("hold_s,drift,pseudo", "mq/t#p,1022,W,4,40,1000\nmq/t#q,1022,var,4,40,500");
  publish_payload(0, R"({"p": 7, "q": 8})");
  advance_time(6500);
  EXPECT_THAT(std::vector({get_origin(0), get_origin(2000), get_origin(4000), get_origin(6000)}),
              ElementsAre(kMeasured, kHeld, kHeld, kPseudo));
  EXPECT_DOUBLE_EQ(get_values(2000).component_sigma[0].value(), std::sqrt(1700));
  EXPECT_EQ(get_values(4000), (grid::SensorValues{{7, 8}, {}, {50, 50}}));
  EXPECT_EQ(get_values(6000), (grid::SensorValues{{1000, 500}, {}, {300, 150}}));

  collector_->get_statuses()[kBroker].mark_disconnected("test");
  advance_time(8500);
  EXPECT_THAT(release_times_, ElementsAre(0, 2300, 4300, 6325, 8350));
}

TEST_F(CollectorTest, HeldValueIsNeverFromTheFutureAndEndsWithAnInvalidOne) {
  start_collector("hold_s", "mq/t,20,V,60");
  publish_payload(-1000, "1", -30'000, /*is_retained=*/true);
  publish_payload(200, "9");
  publish_payload(200, "2");
  publish_payload(900, "3", -20'000);
  publish_payload(3000, "null");
  advance_time(5000);
  EXPECT_EQ(get_values(0).measured[0], 1);
  EXPECT_EQ(get_values(2000).measured[0], 2);
  EXPECT_EQ(frames_.size(), 2);
}

TEST_F(CollectorTest, TopicConfirmsAnOnChangeValueUntilAMessageMayBeLost) {
  start_collector("hold_s,on_change", "mq/t#u,20,V,2,yes");
  publish_payload(-1000, R"({"u": 1})");
  publish_payload(1000, "{}");
  publish_payload(3000, "{}");
  collector_->get_statuses()[kBroker].mark_interrupted();
  publish_payload(5000, "{}");
  advance_time(7000);
  EXPECT_THAT(release_times_, ElementsAre(300, 2300, 4300));
  EXPECT_EQ(get_origin(4000), kHeld);
}

TEST_F(CollectorTest, BadQualityAndPlainTextConfirmNoOnChangeValue) {
  start_collector("hold_s,on_change", "mq/t#u,20,V,2,yes");
  publish_payload(-1000, R"({"u": 1})");
  publish_payload(1000, R"({"valid": false})");
  publish_payload(3000, "offline");
  advance_time(5000);
  EXPECT_THAT(release_times_, ElementsAre(300));
}

TEST_F(CollectorTest, PurePseudoMeasurementFollowsItsProfileWithoutWaiting) {
  start_collector("pseudo,profile", ",1022,kW,2,home\n,1022,kvar,1");
  advance_time(0);
  // 16:00 local time is a third of the way from the factor 4 at noon to the factor 1 at midnight.
  EXPECT_THAT(get_values(0).measured, ElementsAre(testing::Optional(testing::DoubleEq(6000)), 1000));
  EXPECT_EQ(get_origin(0), kPseudo);
}

TEST_F(CollectorTest, ResumesAfterAPauseOrAClockStepWithoutABacklog) {
  start_collector("pseudo", ",1022,kW,2\n,1022,kvar,1");
  time_ms_ = 601'000;
  advance_time(602'000);
  time_ms_ = 9000;
  advance_time(10'000);
  EXPECT_THAT(release_times_, ElementsAre(602'000, 10'000));
}

TEST_F(CollectorTest, ReportsOnlyValidSwitchStatesAndTaps) {
  start_collector("sign", "mq/t#open,10,status,-1\nmq/t#tap,11,tap\nmq/t#load,13,status");
  publish_payload(0, R"({"open": true, "tap": 3, "load": 0.5})", 700);
  run_cluster(Milliseconds(100));
  ASSERT_EQ(records_.size(), 2);
  EXPECT_EQ(records_[1].update_json(), R"({"line":[{"id":10,"from_status":0,"to_status":0}]})");
  EXPECT_EQ(records_[1].effective_time_ms(), kSnapshotId + 700);
  EXPECT_EQ(get_counter("invalid_values"), 2);
}

TEST_F(CollectorTest, ReadsStatusWordsAndReportsUnknownOnes) {
  start_collector("", "mq/t,10,status\nmq/t#POWER,13,status");
  for (const char* payload : {"on", "Closed\r\n", "true", "1", R"({"POWER":"ON"})"})
    EXPECT_EQ(publish_status(payload), 1) << payload;
  for (const char* payload : {"OFF", R"("open")", "False", "0.0"}) EXPECT_EQ(publish_status(payload), 0) << payload;
  EXPECT_EQ(describe_source().unknown_switch_count(), 0);
  EXPECT_EQ(publish_status("overpower"), std::nullopt);
  EXPECT_EQ(describe_source().unknown_switch_count(), 1);
  EXPECT_THAT(collector_->get_statuses()[kBroker].get_last_error(), testing::HasSubstr(R"("overpower" is unknown)"));
}

TEST_F(CollectorTest, DoublePointStatusChangesNothingInTransit) {
  start_collector("open_values,closed_values", "mq/t,10,status,1.0 | Tripped,2");
  EXPECT_THAT(std::vector({publish_status("2"), publish_status("0"), publish_status("1"), publish_status("3"),
                           publish_status("tripped")}),
              ElementsAre(1, std::nullopt, 0, std::nullopt, 0));
  EXPECT_EQ(get_counter("invalid_values"), 2);
}

TEST_F(CollectorTest, DoublePointStatusWithoutAMappingIsNotReadAsSinglePoint) {
  start_collector("", "mq/t,10,status");
  for (const char* payload : {"2", "0", "1"}) EXPECT_EQ(publish_status(payload), std::nullopt) << payload;
}

TEST_F(CollectorTest, NumericStatusWithoutADeclaredEncodingIsAConfigurationError) {
  start_collector("", "mq/t,10,status", StatusEncoding::kUndeclared);
  for (const char* payload : {"1", "0", R"("1")", "2"}) EXPECT_EQ(publish_status(payload), std::nullopt) << payload;
  EXPECT_EQ(describe_source().unknown_switch_count(), 1);
  EXPECT_THAT(make_report().configuration_error(), testing::ContainsRegex("row 2, .*status_encoding"));
  EXPECT_THAT(std::vector({publish_status("true"), publish_status("OFF")}), ElementsAre(1, 0));
  EXPECT_EQ(make_report().configuration_error(), "");
}

TEST_F(CollectorTest, SourcesStatusEncodingAppliesOnlyToNumbersOfRowsWithoutValues) {
  start_collector("open_values,closed_values", "mq/t,10,status\nmq/t#s,13,status,0,1", StatusEncoding::kDoublePoint);
  EXPECT_THAT(std::vector({publish_status("1"), publish_status("0"), publish_status("2"), publish_status("3")}),
              ElementsAre(0, std::nullopt, 1, std::nullopt));
  for (const char* payload : {"true", "on", R"({"s": 1})"}) EXPECT_EQ(publish_status(payload), 1) << payload;
}

TEST_F(CollectorTest, AnalogChannelIsNoStatusWithoutValuesButADigitalBitIs) {
  start_collector("", "pdc/1#A,10,status\npdc/1#D,13,status");
  send_phasors(0, {{"A", 1}, {.key = "D", .value = 1, .kind = SampleKind::kBoolean}});
  EXPECT_THAT(list_missing_points(kPhasorSource), ElementsAre(0));
}

TEST_F(CollectorTest, RetainedMessageDoesNotUndoALiveOneOfTheSameConnection) {
  start_collector("hold_s", "mq/t#s,10,status\nmq/t#p,1022,kW,900");
  publish_payload(0, R"({"s": "moving", "p": 2})");
  publish_payload(10, R"({"s": 1, "p": 1})", std::nullopt, /*is_retained=*/true);
  advance_time(2500);
  EXPECT_EQ(describe_source().unknown_switch_count(), 1);
  EXPECT_EQ(get_values(2000).measured[0], 2000);
}

TEST_F(CollectorTest, MeterThatIsLaterThanTheWaitIsHeldOrReportedAsMissing) {
  start_collector("hold_s", "mq/t#u,20,V,4\nmq/t#p,1022,W");
  publish_payload(900, R"({"u": 7, "p": 1})", 0);
  advance_time(2500);
  ASSERT_EQ(frames_.at(2000).size(), 1);
  EXPECT_EQ(get_values(2000).measured[0], 7);
  EXPECT_EQ(get_origin(2000), kHeld);
  EXPECT_EQ(get_counter("late_values"), 1);
  EXPECT_THAT(list_missing_points(), ElementsAre(1));
}

TEST_F(CollectorTest, HonorsConventionalQualityAndTimeKeys) {
  start_collector("", "mq/t#u.value,20,V");
  for (const auto& [members, is_used] :
       std::vector<std::pair<std::string, bool>>{{R"("quality": "Good", "valid": 1, "invalid": false)", true},
                                                 {R"("Time": "2027-01-15T10:00:02", "t": 21.5, "q": 7)", true},
                                                 {R"("other": {"quality": "bad", "ts": 1700000000})", true},
                                                 {R"("quality": "invalid")", false},
                                                 {R"("quality": 0)", false},
                                                 {R"("valid": false)", false},
                                                 {R"("q": {"validity": "questionable"})", false},
                                                 {R"("timestamp": "2026-01-15T08:00:00Z")", false},
                                                 {R"("Time": "1970-01-01T00:00:09")", false},
                                                 {R"("ts": 1700000000)", false}}) {
    EXPECT_EQ(is_payload_used(R"({"u": {"value": 1}, )" + members + "}"), is_used) << members;
    EXPECT_EQ(is_payload_used(R"({"u": {"value": 1, )" + members + "}}"), is_used) << members;
  }
}

TEST_F(CollectorTest, RequiresTheQualityAndTimeKeysThatARowNames) {
  start_collector("quality_key,good_values,time_key,hold_s", "mq/t#u,20,V,Meta.Code,192|216,At,60");
  EXPECT_FALSE(is_payload_used(R"({"u": 1, "Meta": {"Code": 192}, "At": "2026-01-15T08:00:00Z"})"));
  EXPECT_EQ(get_counter("expired_values"), 1);
  EXPECT_FALSE(collector_->get_monitor().has_delivered(0));
  EXPECT_TRUE(is_payload_used(R"({"u": 1, "Meta": {"Code": 216}, "At": "2027-01-15 13:30:01.950+05:30"})"));
  EXPECT_TRUE(is_payload_used(R"({"u": 1, "Meta": {"Code": 192}, "At": 1800000004000000, "valid": 0})"));
  EXPECT_THAT(std::vector({get_origin(2000), get_origin(4000)}), testing::Each(kMeasured));
  for (const char* payload :
       {R"({"u": 1, "Meta": {"Code": 0}, "At": 1800000006})", R"({"u": 1, "At": 1800000008})",
        R"({"u": 1, "Meta": {"Code": 192}})", R"({"u": 1, "Meta": {"Code": 192}, "At": "2027-01-15T08:00:12"})"}) {
    EXPECT_FALSE(is_payload_used(payload)) << payload;
  }
}

TEST_F(CollectorTest, RowCanDisableTheConventionalKeys) {
  start_collector("quality_key,time_key", "mq/t#u,20,V,none,none");
  EXPECT_TRUE(is_payload_used(R"({"u": 1, "quality": 87, "time": "1970-01-01T00:00:09Z"})"));
}

TEST_F(CollectorTest, AddsTheRowsOfOnePowerAndDeliversEachPowerSeparately) {
  start_collector("sign,accuracy", "mq/t#in,1022,kW,,3\nmq/t#out,1022,W,-1,4000\nmq/t#q,1022,var");
  publish_payload(0, R"({"in": 1, "out": 3000, "q": null})");
  publish_payload(2000, R"({"in": 1, "out": null, "q": 5})");
  EXPECT_THAT(get_values(0).measured, ElementsAre(-2000, std::nullopt));
  EXPECT_THAT(get_values(2000).measured, ElementsAre(std::nullopt, 5));
  const grid::Reading reading =
      grid::decode_frame(model_->network.catalog, "default", grid::encode_binary_frame(frames_.at(0)))[0].reading;
  EXPECT_DOUBLE_EQ(reading.variance[0], 25e-6);
  EXPECT_FALSE(reading.is_usable(1));
}

TEST_F(CollectorTest, SourceIsSilentOnceItsMeasurementsHaveExpired) {
  start_collector("hold_s", "mq/t#u,20,V\nmq/t#p,1022,W,20\nmq/t#s,10,status");
  EXPECT_TRUE(describe_source().is_silent());
  publish_payload(0, R"({"u": 1, "p": 1, "s": 1})");
  advance_time(7000);
  EXPECT_THAT(list_missing_points(), ElementsAre(1));
  EXPECT_FALSE(describe_source().is_silent());
  advance_time(21'000);
  EXPECT_TRUE(describe_source().is_silent());
  EXPECT_EQ(describe_source().unknown_switch_count(), 0);
  collector_->get_statuses()[kBroker].mark_disconnected("test");
  collector_->get_statuses()[kBroker].mark_connected();
  EXPECT_EQ(describe_source().unknown_switch_count(), 1);
}

TEST_F(CollectorTest, DoesNotWaitForAPointThatHasMissedThreeOfItsIntervals) {
  start_collector("", "mq/t#u,20,V\nmq/t#p,1022,W");
  for (std::int64_t time_ms = 0; time_ms <= 10'000; time_ms += 2000) {
    publish_payload(time_ms + 10, R"({"u": 1})");
    if (time_ms >= 8000) publish_payload(time_ms + 200, R"({"p": 1})", time_ms);
  }
  EXPECT_THAT(release_times_, ElementsAre(325, 2325, 4325, 6050, 8050, 10'200));
}

TEST_F(CollectorTest, FrameOfAReconnectedSourceHasTheLastRank) {
  start_collector("hold_s", "mq/t,20,V,60");
  publish_payload(0, "1");
  advance_time(2000);
  collector_->get_statuses()[kBroker].mark_disconnected("test");
  collector_->get_statuses()[kBroker].mark_connected();
  advance_time(5000);
  EXPECT_THAT(release_times_, ElementsAre(0, 2350, 4300));
}

TEST_F(CollectorTest, AwaitsThePointsOfASourceAgainAfterItsOutage) {
  peers_ = {"peer"};
  start_collector("", "pdc/1#V,20,V\nmq/t,1022,W");
  collector_->get_statuses()[kBroker].mark_disconnected("test");
  for (std::int64_t time_ms = 0; time_ms <= 8000; time_ms += 2000) send_phasors(time_ms, {{"V", 1}});
  collector_->get_statuses()[kBroker].mark_connected();
  send_phasors(10'000, {{"V", 1}});
  publish_payload(10'200, "1", 10'000);
  EXPECT_THAT(release_times_, ElementsAre(350, 2350, 4350, 6350, 8350, 10'200));
  EXPECT_EQ(frames_.at(10'000).size(), 2);
}

TEST_F(CollectorTest, LoneGatewayDoesNotAwaitADisconnectedSource) {
  start_collector("", "pdc/1#V,20,V\nmq/t,1022,W");
  collector_->get_statuses()[kBroker].mark_disconnected("test");
  send_phasors(0, {{"V", 1}});
  advance_time(100);
  collector_->get_statuses()[kPhasorSource].mark_disconnected("test");
  advance_time(2400);
  EXPECT_THAT(release_times_, ElementsAre(25));
  EXPECT_EQ(failure_times_, (std::map<std::int64_t, std::int64_t>{{2000, 2000}}));
}

TEST_F(CollectorTest, StreamFailsOnlyIfEachGatewayHasBeenDisconnectedSinceBeforeTheSnapshot) {
  peers_ = {"peer"};
  start_collector("", "pdc/1#V,20,V");
  collector_->get_statuses()[kPhasorSource].mark_disconnected("test");
  const auto state_link = [this](std::int64_t time_ms, protocol::SourceLinks::State state, std::int64_t since_ms) {
    advance_time(time_ms);
    protocol::Envelope message;
    message.mutable_source_links()->set_time_ms(kSnapshotId + time_ms);
    protocol::SourceLinks::Link& link = *message.mutable_source_links()->add_links();
    link.set_source("pdc");
    link.set_state(state);
    link.set_since_ms(kSnapshotId + since_ms);
    collector_->handle_peer_message("peer", message, kSnapshotId + time_ms);
  };
  state_link(1, protocol::SourceLinks::CONNECTED, -1000);
  state_link(2001, protocol::SourceLinks::IDLE, 1990);  // It may have received the snapshot's values.
  state_link(3990, protocol::SourceLinks::IDLE, 1990);  // It may have connected since.
  state_link(6001, protocol::SourceLinks::IDLE, 1990);
  advance_time(8400);
  EXPECT_EQ(failure_times_, (std::map<std::int64_t, std::int64_t>{{6000, 6001}}));
}

TEST_F(CollectorTest, AwaitsEveryPointAgainAfterAPause) {
  start_collector("", "pdc/1#V,20,V\nmq/t,1022,W");
  // The phasor's interval is two periods, so it alone has not missed three intervals in the pause.
  for (std::int64_t time_ms = 0; time_ms <= 4000; time_ms += 2000) {
    if (time_ms != 2000) send_phasors(time_ms, {{"V", 1}});
    publish_payload(time_ms + 200, "1", time_ms);
  }
  time_ms_ = 13'000;
  send_phasors(14'000, {{"V", 1}});
  publish_payload(14'200, "1", 14'000);
  EXPECT_EQ(frames_.at(14'000).size(), 2);
}

TEST(PayloadTest, ReadsNumbersThatJsonForbids) {
  EXPECT_EQ(mqtt::decode_payload("06.000\n").samples.at(0).value, 6);
  std::vector<std::optional<double>> values;
  for (const Sample& sample : mqtt::decode_payload(R"({"a\" b": [nan, -Infinity, -01.5, +2, true, null]})").samples) {
    values.push_back(sample.value);
    EXPECT_THAT(sample.key, testing::StartsWith("a\" b."));
  }
  EXPECT_THAT(values, ElementsAre(std::nullopt, std::nullopt, -1.5, 2, 1, std::nullopt));
}

TEST(TimestampTest, ReadsEveryNotationOfOneInstant) {
  for (const char* text : {"2027-01-15T08:00:00Z", "2027-01-15T03:00-05", "20270115T090000+0100",
                           "2027-01-15 07:59:59,9999+00:00", "1800000000", "1800000000000000000"}) {
    EXPECT_EQ(mqtt::parse_timestamp(mqtt::decode_payload(text).samples.at(0)).value().time_ms, kSnapshotId) << text;
  }
}

TEST_F(CollectorTest, RejectsATimeThatIsNotInMilliseconds) {
  EXPECT_EQ(mqtt::decode_payload(R"({"time_ms": 1800000000000})").time_ms, kSnapshotId);
  for (const char* payload : {R"({"time_ms": 1800000000})", R"({"time_ms": "noon"})"}) {
    EXPECT_EQ(mqtt::decode_payload(payload).time_ms, std::nullopt) << payload;
    EXPECT_THAT(mqtt::decode_payload(payload).time_error, testing::HasSubstr("milliseconds")) << payload;
  }
  // The payload is decoded for the rows that name another time_key. No other row uses a part of it.
  start_collector("hold_s,on_change", "mq/t#u,20,V\nmq/t#s,10,status\nmq/t#a.p,1022,kW,900,yes");
  for (const char* time : {"1800000000", R"("noon")"}) {
    EXPECT_TRUE(is_payload_used(R"({"u": 230, "s": 1, "a": {"p": 1}})"));
    EXPECT_THAT(list_missing_points(), testing::IsEmpty());
    const std::size_t frame_count = frames_.size();
    publish_payload(time_ms_ + 1500, fmt::format(R"({{"time_ms": {}, "u": 231, "s": 0, "a": {{"p": 2}}}})", time));
    advance_time(time_ms_ + 500);
    EXPECT_EQ(frames_.size(), frame_count) << time;
    run_cluster(Milliseconds(10));
    EXPECT_THAT(changes_, testing::IsEmpty()) << time;
    EXPECT_EQ(list_missing_points().size(), 3) << time;
    EXPECT_THAT(collector_->get_statuses()[kBroker].get_last_error(), testing::HasSubstr("milliseconds"));
  }
  for (const char* payload : {R"({"u": 1,5})", R"({"u": 23)"}) {
    EXPECT_THROW(mqtt::decode_payload(payload), InputError) << payload;
  }
}

}  // namespace
}  // namespace gridse::telemetry
