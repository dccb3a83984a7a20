// Payloads whose value, quality or time is not where it usually is.

#include "unit/telemetry/collector_fixture.h"

namespace gridse::telemetry {
namespace {

TEST_F(CollectorTest, OtherStructureInPlaceOfAValueEndsItsHold) {
  start_collector("hold_s,on_change", "mq/t#u.v,20,V,60,yes");
  for (const char* payload : {R"({"u": null})", R"({"u": "error"})", R"({"u": {"v": {"error": 1}}})",
                              R"({"u": {"v": []}})", "null", "offline", ""}) {
    ASSERT_TRUE(is_payload_used(R"({"u": {"v": 1}})"));
    EXPECT_FALSE(is_payload_used(payload)) << payload;
    EXPECT_EQ(list_missing_points().size(), 1) << payload;
  }
  ASSERT_TRUE(is_payload_used(R"({"u": {"v": 1}})"));
  for (const char* heartbeat : {R"({"u": {}})", R"({"x": null})", "1"}) EXPECT_TRUE(is_payload_used(heartbeat));
}

TEST_F(CollectorTest, TextHeartbeatRenewsAnUnchangedValue) {
  start_collector("hold_s,on_change", "mq/t#u,20,V,1,yes");
  ASSERT_TRUE(is_payload_used(R"({"u": 1})"));
  for (const char* heartbeat : {"alive", "Online\n", R"("OK")"}) EXPECT_TRUE(is_payload_used(heartbeat)) << heartbeat;
}

TEST_F(CollectorTest, TextHeartbeatRenewsAPlainValue) {
  start_collector("hold_s,on_change", "mq/t,20,V,1,yes");
  ASSERT_TRUE(is_payload_used("1"));
  EXPECT_TRUE(is_payload_used("alive"));
  EXPECT_FALSE(is_payload_used("offline"));
  EXPECT_FALSE(is_payload_used("alive"));
}

TEST_F(CollectorTest, BooleanIsANumberOnlyIfZeroAndOneAreTheStates) {
  for (const auto& [cells, expected] : std::vector<std::pair<std::string, std::optional<int>>>{
           {"1,2", std::nullopt}, {"0|1,2", std::nullopt}, {"1|false,2|true", 1}, {"0,1", 1}, {"1,0", 0}}) {
    start_collector("open_values,closed_values", "mq/t,10,status," + cells);
    EXPECT_EQ(publish_status("true"), expected) << cells;
  }
}

TEST_F(CollectorTest, BooleanIsNoMeasurementOrTap) {
  start_collector("hold_s", "mq/t,20,V,60\nmq/tap,11,tap");
  ASSERT_TRUE(is_payload_used("5"));
  ASSERT_TRUE(is_payload_used("true"));
  EXPECT_EQ(frames_.rbegin()->second.at(0).phases[0].measured[0], 5);
  EXPECT_FALSE(is_payload_used("false"));
  topic_ = "tap";
  EXPECT_EQ(publish_status("1"), 1);
  for (const char* payload : {"false", "true"}) EXPECT_EQ(publish_status(payload), std::nullopt) << payload;
}

TEST_F(CollectorTest, QualityFalseIsNotTheCodeZero) {
  start_collector("good_values", "mq/t#u,20,V,0");
  EXPECT_TRUE(is_payload_used(R"({"u": 1, "quality": 0})"));
  for (const char* member : {R"("quality": false)", R"("Quality": [0, false])", R"("q": "false")"}) {
    EXPECT_FALSE(is_payload_used(fmt::format(R"({{"u": 1, {}}})", member))) << member;
  }
  start_collector("good_values,quality_key", "mq/t#u,20,V,0,quality.error");
  EXPECT_TRUE(is_payload_used(R"({"u": 1, "quality": {"error": false}})"));
}

TEST_F(CollectorTest, InvalidTimeMakesOnlyTheRowsThatUseItUnknown) {
  start_collector("time_key", "mq/t#a,10,status\nmq/t#b,13,status,none");
  publish_status(R"({"a": 1, "b": 1})");
  EXPECT_EQ(publish_status(R"({"time_ms": 5000, "a": 0, "b": 0})"), 0);
  EXPECT_THAT(list_missing_points(), testing::ElementsAre(0));
}

TEST_F(CollectorTest, KeyThatDiffersInCaseHidesNoQualityOrTime) {
  start_collector("", "mq/t#P,20,V");
  EXPECT_FALSE(is_payload_used(R"({"P": 1, "Q": 0, "q": "invalid"})"));
  EXPECT_FALSE(is_payload_used(R"({"P": 1, "T": 21.5, "t": 1799996400})"));
  EXPECT_TRUE(is_payload_used(R"({"P": 1, "Q": 0, "q": "good"})"));
}

TEST_F(CollectorTest, NamedKeyIsTheOneWithItsSpelling) {
  start_collector("quality_key,good_values", "mq/t#P,20,V,q,0");
  EXPECT_FALSE(is_payload_used(R"({"P": 1, "Q": 0, "q": 7})"));
  EXPECT_TRUE(is_payload_used(R"({"P": 1, "Q": 7, "q": 0})"));
}

TEST_F(CollectorTest, NumericShortQualityCountsIfTheRowListsCodes) {
  start_collector("good_values", "mq/t#P,20,V,192|216");
  for (const char* payload : {R"({"P": 1, "q": "24"})", R"({"P": 1, "q": 24})"}) {
    EXPECT_FALSE(is_payload_used(payload)) << payload;
  }
  for (const char* payload : {R"({"P": 1, "Q": 5, "q": "192"})", R"({"P": 1, "q": 24, "quality": 216})"}) {
    EXPECT_TRUE(is_payload_used(payload)) << payload;
  }
}

TEST_F(CollectorTest, ShortKeyThatIsNoGoodCodeIsRefusedUntilTheRowNamesTheQuality) {
  start_collector("good_values", "mq/t#P,20,V,192");
  for (const char* payload : {R"({"P": 1, "Q": 39.1})", R"({"P": 1, "Q": 39})"}) {
    EXPECT_FALSE(is_payload_used(payload)) << payload;
    EXPECT_THAT(collector_->get_statuses()[kBroker].get_last_error(), testing::HasSubstr("set quality_key to Q"));
  }
  start_collector("good_values,quality_key", "mq/t#P,20,V,192,none");
  EXPECT_TRUE(is_payload_used(R"({"P": 1, "Q": 39})"));
}

TEST_F(CollectorTest, StructuredQualityIsNotGoodByDefault) {
  start_collector("", "mq/t#a.u,20,V");
  for (const auto& [members, is_used] :
       std::vector<std::pair<std::string, bool>>{{R"("quality": {"invalid": true})", false},
                                                 {R"("Quality": ["good", "invalid"])", false},
                                                 {R"("quality": ["good"])", true},
                                                 {R"("quality": [])", true},
                                                 {R"("quality": {"validity": "good", "source": "process"})", true},
                                                 {R"("b": {"quality": ["invalid"]}, "air_quality": [3])", true}}) {
    EXPECT_EQ(is_payload_used(R"({"a": {"u": 1}, )" + members + "}"), is_used) << members;
  }
}

TEST_F(CollectorTest, DateIsReadOrRefusedButNotIgnored) {
  start_collector("", "mq/t#u,20,V");
  const auto is_time_used = [this](std::string_view time) {
    return is_payload_used(fmt::format(R"({{"u": 1, "timestamp": "{}"}})", time));
  };
  EXPECT_TRUE(is_time_used("2027-01-15T09:00:00+01:00[Europe/Paris]"));
  EXPECT_TRUE(is_time_used("2027-01-15 08:00:02 UTC"));
  EXPECT_TRUE(is_time_used("2027-01-15t08:00:04z"));
  EXPECT_TRUE(is_time_used("2027-01-15T03:00:06\u221205:00"));
  for (const char* time : {"2027-01-15T08:00:00+01:00[Europe/Paris]", "2027-01-15 07:00:00 UTC", "2027-01-15t07:00:00z",
                           "2027-015T07:00:00Z", "2027-01-15 07:00:00 CET"}) {
    EXPECT_FALSE(is_time_used(time)) << time;
  }
}

TEST_F(CollectorTest, DateInAnyFormatIsRefusedAndAnUptimeIsIgnored) {
  start_collector("", "mq/t#u,20,V");
  for (const char* time :
       {"08.01.2027 07:47:01", "01/08/2027 07:47:03 AM", "Fri, 08 Jan 2027 07:47:05 GMT", "20270108074707",
        "202701080747", "20270108074707123", "8/1/27, 7.47", "07:47 08-01-27", "8. 1. 27 7:47", "8 mars 2027 07h47",
        "08-OKT-26 07:47", "Jan  8 07:47:05", "/Date(1799394425000)/"}) {
    EXPECT_FALSE(is_payload_used(fmt::format(R"({{"u": 1, "time": "{}"}})", time))) << time;
  }
  for (const char* time : {"12T01:02:03", "3 days, 01:02:03.2027", "1.02:03:04.500", "2027:01:02.5", "P1DT2H3M4S",
                           "21.5 C", "86400", "20279908074707", "1950h12m3s", "1950d 4h12m", "2027 days, 01:02:03"}) {
    EXPECT_TRUE(is_payload_used(fmt::format(R"({{"u": 1, "time": "{}"}})", time))) << time;
  }
}

TEST_F(CollectorTest, UptimeInWordsIsNoDate) {
  start_collector("", "mq/t#u,20,V");
  for (const char* time : {"up 1950 hours", "1950 hours, 12:03", "up 1950s", "0d 0h 2000s", "1950T01:02:03",
                           "1950.01:02:03", "1950 d 01:02:03", "PT1950H12M", "1950:01:02:03", "1950 h 12 min"}) {
    EXPECT_TRUE(is_payload_used(fmt::format(R"({{"u": 1, "time": "{}"}})", time))) << time;
  }
  for (const char* time : {"8 Mai 2027 um 07:47", "2027d008 07:47:01", "2027D008T07:47:01", "2027:008:07:47:01"}) {
    EXPECT_FALSE(is_payload_used(fmt::format(R"({{"u": 1, "time": "{}"}})", time))) << time;
  }
}

}  // namespace
}  // namespace gridse::telemetry
