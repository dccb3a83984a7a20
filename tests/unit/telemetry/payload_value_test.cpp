// How a payload's number becomes a value: arrays, exponents, no-data codes, units, damaged strings and local times.

#include "common/input_error.h"
#include "unit/telemetry/collector_fixture.h"

namespace gridse::telemetry {
namespace {

using testing::HasSubstr;
using namespace std::string_literals;

class PayloadValueTest : public CollectorTest {
 protected:
  // Returns a part of the first sensor of the next frame.
  std::optional<double> read_value(std::string_view payload, std::size_t part = 0) {
    if (!is_payload_used(payload)) return std::nullopt;
    return frames_.rbegin()->second.at(0).phases[0].measured[part];
  }
  std::string get_last_error() { return collector_->get_statuses()[kBroker].get_last_error(); }
  void set_time_zone(const std::string& name) {
    std::get<mqtt::ClientOptions>(model_->config.sources[kBroker].options).time_zone = TimeZone(name);
  }
};

TEST_F(PayloadValueTest, ArrayElementsAreSelectedByName) {
  start_collector("", "mq/t#metrics[name=p].value,1022,W\nmq/t#metrics[name=q].value,1022,var");
  EXPECT_EQ(read_value(R"({"metrics": [{"name": "q", "value": 2}, {"name": "p", "value": 7}]})"), 7);
  EXPECT_EQ(read_value(R"({"metrics": [{"name": "q", "value": 2}]})"), std::nullopt);
  EXPECT_EQ(read_value(R"({"metrics": [{"name": "q", "value": 2}]})", 1), 2);
  EXPECT_EQ(read_value(R"({"metrics": [{"name": "p", "value": 2}, {"name": "p", "value": 7}]})"), std::nullopt);
}

TEST_F(PayloadValueTest, SelectorsNestAndTakeNumbersAndDots) {
  start_collector("", "mq/t#[unit=3].m[tag=L1.U].v,20,V");
  EXPECT_EQ(
      read_value(R"([{"unit": 2, "m": [{"tag": "L1.U", "v": 1}]}, {"unit": 3, "m": [5, {"tag": "L1.U", "v": 9}]}])"),
      9);
}

TEST_F(PayloadValueTest, ElementHasItsOwnQualityAndThatOfItsMessage) {
  start_collector("hold_s", "mq/t#m[name=U].v,20,V,60");
  const std::string good_payload = R"({"m": [{"name": "u", "quality": "bad"}, {"name": "U", "v": 1}]})";
  for (const char* payload : {R"({"m": [{"name": "U", "v": 1, "quality": "bad"}]})", R"({"m": null})",
                              R"({"m": [{"name": "U", "v": 1}], "quality": "bad"})"}) {
    ASSERT_EQ(read_value(good_payload), 1);
    EXPECT_EQ(read_value(payload), std::nullopt) << payload;
  }
}

TEST_F(PayloadValueTest, IndexOfANamedElementIsRefusedWithTheEdit) {
  start_collector("", "mq/t#metrics.0.value,1022,W");
  EXPECT_EQ(read_value(R"({"metrics": [{"Name": "q", "value": 2}]})"), std::nullopt);
  EXPECT_THAT(get_last_error(), HasSubstr("change the key to metrics[Name=q].value"));
  EXPECT_EQ(read_value(R"({"metrics": [{"value": 7}]})"), 7);
  start_collector("", "mq/t#metrics[index=1].value,1022,W");
  EXPECT_EQ(read_value(R"({"metrics": [{"id": "a", "value": 2}, {"id": "b", "value": 7}]})"), 7);
}

TEST_F(PayloadValueTest, ExponentScalesEachMessage) {
  start_collector("ratio,exponent_key,no_data_values", "mq/t#W,1022,W,2,W_SF,-32768");
  EXPECT_EQ(read_value(R"({"W": 720, "W_SF": 1})"), 14'400);
  EXPECT_EQ(read_value(R"({"W": 2347, "W_SF": "-1"})"), 469.4);
  for (const char* members : {R"("W": 1)", R"("W": 1, "W_SF": null)", R"("W": 1, "W_SF": -32768)",
                              R"("W": 1, "W_SF": 0.1)", R"("W": 1, "W_SF": true)", R"("W": -32768, "W_SF": -1)"}) {
    EXPECT_EQ(read_value("{"s + members + "}"), std::nullopt) << members;
  }
}

TEST_F(PayloadValueTest, NoDataCodeEndsAHold) {
  start_collector("hold_s,no_data_values", "mq/t,1022,kW,60,32767|-999.9");
  for (const char* payload : {"32767", "32767.0 kW", "-999.9", "-999.9000244140625"}) {
    ASSERT_EQ(read_value("32766"), 32'766'000);
    EXPECT_EQ(read_value(payload), std::nullopt) << payload;
  }
}

TEST_F(PayloadValueTest, OnlyTheRowsUnitMayFollowTheNumber) {
  start_collector("", "mq/t,1022,kvar");
  for (const char* payload : {"1.5 kvar", "+1.5kVAr", R"("1.5 KVAR")", "15e-1\u00A0kvar"}) {
    EXPECT_EQ(read_value(payload, 1), 1500) << payload;
  }
  for (const char* payload : {"1.5 var", "1.5 kvarh", "1.5 kW", "1,5 kvar", "kvar", "nan kvar", "1 500 kvar"}) {
    EXPECT_EQ(read_value(payload, 1), std::nullopt) << payload;
  }
  start_collector("", "mq/t,20,V_LN");
  EXPECT_EQ(read_value("1 V"), std::numbers::sqrt3);
  start_collector("", "mq/t,1022,MW");
  EXPECT_EQ(read_value("1 mW"), std::nullopt);
}

TEST_F(PayloadValueTest, DamagedStringOrTerminatorLosesNoOtherValue) {
  start_collector("", "mq/t#gr\u00F6\u00DFe,20,V");
  for (const std::string& text :
       {"X\x07"s, "\xE9\x91"s, "a\0b"s, "C:\\dir"s, "\\u12"s, "\\uD800"s, "\n\\\""s, "\xF0"s}) {
    EXPECT_EQ(read_value("{\"serial\": \"" + text + "\", \"gr\u00F6\\u00DFe\": 5}"), 5) << text;
    EXPECT_EQ(read_value("{\"gr\u00F6\u00DFe\": \"1" + text + "2\"}"), std::nullopt) << text;
  }
  EXPECT_EQ(read_value("{\"gr\u00F6\u00DFe\": 5}\n\0\0"s), 5);
  start_collector("", "mq/t,20,V");
  EXPECT_EQ(read_value("5\0"s), 5);
  EXPECT_EQ(read_value("5\0 7"s), std::nullopt);
}

TEST_F(PayloadValueTest, LocalTimeFollowsDaylightSavingTime) {
  start_collector("", "mq/t#u,20,V");
  set_time_zone("Australia/Sydney");
  EXPECT_EQ(read_value(R"({"u": 1, "time": "2027-01-15T19:00:00"})"), 1);
  EXPECT_EQ(read_value(R"({"u": 1, "time": "2027-01-15T18:00:02"})"), std::nullopt);
  set_time_zone("Europe/Oslo");
  EXPECT_EQ(read_value(R"({"u": 1, "time": "2027-01-15T09:00:04"})"), 1);
  EXPECT_EQ(read_value(R"({"u": 1, "time": "2027-03-28T02:30:00"})"), std::nullopt);
  EXPECT_THAT(get_last_error(), HasSubstr("time_zone skips"));
}

TEST(TimeZoneTest, RepeatedLocalTimeIsTheInstantNearerToTheReference) {
  constexpr std::int64_t kHourMs = 3'600'000;
  constexpr std::int64_t kFirstMs = 1'824'942'600'250;  // 2027-10-31 00:30:00.250 UTC, or 02:30 in summer time
  const TimeZone zone("Europe/Oslo");
  for (const std::int64_t time_ms : {kFirstMs, kFirstMs + kHourMs}) {
    EXPECT_EQ(zone.get_local_time_ms(time_ms), kFirstMs + 2 * kHourMs);
    EXPECT_EQ(zone.find_unix_time_ms(kFirstMs + 2 * kHourMs, time_ms + 500), time_ms);
  }
  for (const char* name : {"Oslo", "localtime", "/etc/localtime", "../zoneinfo/UTC"}) {
    EXPECT_THROW(TimeZone{name}, InputError) << name;
  }
}

}  // namespace
}  // namespace gridse::telemetry
