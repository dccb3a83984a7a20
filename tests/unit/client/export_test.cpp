#include <gtest/gtest.h>

#include <numbers>

#include "client/case_export.h"
#include "client/selection.h"
#include "grid/sensor_reading.h"

namespace gridse::client {
namespace {

using grid::Component;

void expect_round_trip(const grid::Sensor& sensor) {
  constexpr double kRatedVoltage = 10e3;
  const grid::Reading expected = grid::compute_reading(sensor, kRatedVoltage);
  ASSERT_TRUE(expected.is_usable(0));
  const grid::Reading actual = grid::compute_reading(restore_sensor(sensor, expected, kRatedVoltage), kRatedVoltage);
  for (const std::size_t component : {0, 1}) {
    ASSERT_EQ(actual.is_usable(component), expected.is_usable(component));
    if (expected.is_usable(component)) {
      EXPECT_NEAR(actual.value[component], expected.value[component], 1e-14);
      EXPECT_NEAR(actual.variance[component] / expected.variance[component], 1, 1e-8);
    }
  }
}

TEST(RestoreSensorTest, DeliversTheSameReading) {
  expect_round_trip({.phases = {{.measured = {10'100}, .sigma = 20}}});
  expect_round_trip({.phases = {{.measured = {10'100, -0.5}, .sigma = 20}}});
  const grid::SensorValues power{.measured = {2e5, -4e4}, .sigma = 1e3};
  expect_round_trip({.component = Component::kSymPowerSensor, .phases = {power}});
  expect_round_trip({.component = Component::kAsymPowerSensor, .phases = {power, power, power}});
  for (const double magnitude : {0.0, 1.0, 300.0}) {
    for (const double angle : {0.0, -0.3, std::numbers::pi / 4, 2.5}) {
      SCOPED_TRACE(testing::Message() << magnitude << " A at " << angle);
      expect_round_trip({.component = Component::kSymCurrentSensor,
                         .phases = {{.measured = {magnitude, angle}, .component_sigma = {2, 0.02}}}});
    }
  }
}

TEST(RestoreSensorTest, LargestDoubleStaysFinite) {
  constexpr double kLargest = std::numeric_limits<double>::max();
  expect_round_trip({.phases = {{.measured = {kLargest}, .sigma = 20}}});
  expect_round_trip(
      {.component = Component::kSymPowerSensor, .phases = {{.measured = {kLargest, -kLargest}, .sigma = 1e3}}});
}

TEST(TimeTest, ParsesTheTimesThatItPrints) {
  for (const std::int64_t time_ms : {1'799'382'816'000, 1'799'382'816'050}) {
    EXPECT_EQ(parse_time_ms(format_time(time_ms)), time_ms);
  }
  EXPECT_EQ(parse_time_ms("2027-01-08T05:33:36.5+01:00"), 1'799'382'816'500);
  EXPECT_EQ(parse_time_ms("2027-01-08T04:33:36.123456Z"), 1'799'382'816'123);
}

TEST(TimeTest, ParsesMillisecondsAndIsoTimes) {
  for (const char* text : {"1799382816000", "2027-01-08T04:33:36Z", "2027-01-08T05:33:36+01:00"}) {
    EXPECT_EQ(format_time(parse_time_ms(text)), "2027-01-08T04:33:36.000Z");
  }
  for (const char* text : {"", "-5", "2027-01-08T04:33:36", "2027-02-30T00:00:00Z", "99999999999999999999"}) {
    EXPECT_THROW(parse_time_ms(text), InputError) << text;
  }
}

}  // namespace
}  // namespace gridse::client
