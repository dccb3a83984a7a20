// Generators that stop, and voltmeters that read far too low. A power flow is the truth.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "alarm_scenario.h"

namespace gridse::alarms {
namespace {

// The own feeder has a head sensor, unmetered loads, and a metered generator at every fourth node.
class GeneratorStopTest : public testing::Test, public AlarmScenario {
 public:
  GeneratorStopTest() {
    set_levels(own.load_ids, 0.5);
    set_origins(own.meter_ids, std::nullopt);
    set_origins({own.end_voltmeter_id}, std::nullopt);
    for (std::size_t index = 6; index < own.node_ids.size(); index += 4) {
      generator_ids[index] = add_metered_generator(own.node_ids[index], 200e3);
    }
    EXPECT_FALSE(evaluate_snapshot(UNREPORTED_OPENING));
  }

  // Stops those beyond the own feeder's line `line_index`.
  void stop_generators(std::size_t line_index) {
    for (auto entry = generator_ids.upper_bound(line_index); entry != generator_ids.end(); ++entry) {
      set_levels({entry->second}, 0);
    }
  }

  void expect_opening_at(std::size_t line_index, bool is_confirmed) {
    stop_generators(line_index);
    set_levels({own.load_ids.begin() + static_cast<int>(line_index) - 2, own.load_ids.end()}, 0);
    for (int snapshot = 0; snapshot < 3; ++snapshot) {
      ASSERT_TRUE(evaluate_snapshot(UNREPORTED_OPENING));
      const Alarm& alarm = *std::ranges::find(state.open_alarms(), UNREPORTED_OPENING, &Alarm::kind);
      EXPECT_THAT(alarm.element_ids(), testing::ElementsAre(own.line_ids[line_index]));
      EXPECT_EQ(alarm.is_unconfirmed(), !is_confirmed);
    }
  }

  std::map<std::size_t, Id> generator_ids;  // by node index
};

TEST_F(GeneratorStopTest, StopOfAllGeneratorsRaisesNoOpening) {
  stop_generators(0);
  EXPECT_FALSE(evaluate_snapshot(UNREPORTED_OPENING));
  EXPECT_FALSE(evaluate_snapshot(UNREPORTED_OPENING));
}

TEST_F(GeneratorStopTest, StopOfScatteredGeneratorsRaisesNoOpening) {
  stop_generators(25);
  set_levels({generator_ids.at(10)}, 0);
  EXPECT_FALSE(evaluate_snapshot(UNREPORTED_OPENING));
}

TEST_F(GeneratorStopTest, HeadFlowConfirmsAnOpeningAboveAllGenerators) { expect_opening_at(5, /*is_confirmed=*/true); }

TEST_F(GeneratorStopTest, OpeningOfFewLoadsIsUnconfirmed) { expect_opening_at(29, /*is_confirmed=*/false); }

TEST_F(GeneratorStopTest, OpeningBeyondAClosedTieRaisesAnAlarm) {
  add_line(own.node_ids[2], other.node_ids[2], 0.1);
  ASSERT_FALSE(evaluate_snapshot(UNREPORTED_OPENING));
  expect_opening_at(5, /*is_confirmed=*/false);
}

TEST_F(GeneratorStopTest, OpeningWithoutAFlowSensorAboveIsUnconfirmed) {
  set_origins({own.head_sensor_id}, std::nullopt);
  ASSERT_FALSE(evaluate_snapshot(UNREPORTED_OPENING));
  expect_opening_at(5, /*is_confirmed=*/false);
}

// An ammeter replaces the head sensor, and the loads exceed the generation.
class AmmeterStopTest : public GeneratorStopTest {
 public:
  AmmeterStopTest() {
    set_origins({own.head_sensor_id}, std::nullopt);
    add_ammeter(own.line_ids[0], 0.02);
    set_levels(own.load_ids, 1);
    EXPECT_FALSE(evaluate_snapshot(UNREPORTED_OPENING));
  }
};

TEST_F(AmmeterStopTest, FallOfTheCurrentConfirmsAnOpening) { expect_opening_at(5, /*is_confirmed=*/true); }

TEST_F(AmmeterStopTest, RiseOfTheCurrentRefutesAnOpening) {
  stop_generators(0);
  EXPECT_FALSE(evaluate_snapshot(UNREPORTED_OPENING));
  EXPECT_FALSE(evaluate_snapshot(UNREPORTED_OPENING));
}

TEST_F(AmmeterStopTest, OpeningThatEndsAnExportIsUnconfirmed) {
  set_levels(own.load_ids, 0.15);
  ASSERT_FALSE(evaluate_snapshot(UNREPORTED_OPENING));
  expect_opening_at(5, /*is_confirmed=*/false);
}

TEST(DeadVoltmeterTest, ZeroThatAnotherVoltmeterRefutesRaisesNoAlarm) {
  AlarmScenario scenario;
  scenario.set_levels(scenario.own.load_ids, 0.3);
  scenario.add_voltmeter(scenario.own.node_ids[4]);
  scenario.add_voltmeter(scenario.own.node_ids[5]);
  scenario.voltage_offsets[scenario.add_voltmeter(scenario.own.node_ids[4])] = -0.98;
  scenario.set_origins({scenario.own.end_voltmeter_id}, std::nullopt);
  ASSERT_FALSE(scenario.evaluate_snapshot(UNDERVOLTAGE));
  // The loads beyond the line 20 stop, which makes the zone suspect.
  scenario.set_levels({scenario.own.load_ids.begin() + 18, scenario.own.load_ids.end()}, 0);
  const bool has_alarm = scenario.evaluate_snapshot(UNDERVOLTAGE);
  // Expected failure: K283 of docs/known-issues.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_alarm), "has_alarm");
}

TEST(DeadVoltmeterTest, SilentVoltmeterAtTheSameBusRefutesNoOutage) {
  AlarmScenario scenario;
  scenario.set_levels(scenario.own.load_ids, 0);
  scenario.add_voltmeter(scenario.own.node_ids[20]);
  scenario.set_origins({scenario.add_voltmeter(scenario.own.node_ids[20]), scenario.own.end_voltmeter_id},
                       std::nullopt);
  scenario.modify_true_network = [&](grid::Network& network) {
    std::ranges::find(network.lines, scenario.own.line_ids[2], &grid::Line::id)->from_status = false;
  };
  EXPECT_TRUE(scenario.evaluate_snapshot(UNDERVOLTAGE));
}

TEST(DeadVoltmeterTest, UnmeasuredVoltmeterRefutesNoOutageThatOneVoltmeterShows) {
  for (const auto origin : {std::optional<grid::Origin>(), std::optional(grid::Origin::kPseudo)}) {
    AlarmScenario scenario;
    scenario.set_levels(scenario.own.load_ids, 0);
    scenario.set_origins(scenario.own.meter_ids, std::nullopt);
    scenario.set_origins({scenario.add_voltmeter(scenario.own.node_ids.back())}, origin);
    scenario.modify_true_network = [&](grid::Network& network) {
      std::ranges::find(network.lines, scenario.own.line_ids[2], &grid::Line::id)->from_status = false;
    };
    EXPECT_TRUE(scenario.evaluate_snapshot(UNDERVOLTAGE)) << origin.has_value();
  }
}

TEST(DeadVoltmeterTest, OutageThatNoSnapshotPrecedesRaisesAnAlarm) {
  AlarmScenario scenario;
  scenario.set_levels(scenario.own.load_ids, 0);
  scenario.add_voltmeter(scenario.own.node_ids[20]);
  scenario.modify_true_network = [&](grid::Network& network) {
    std::ranges::find(network.lines, scenario.own.line_ids[2], &grid::Line::id)->from_status = false;
  };
  EXPECT_TRUE(scenario.evaluate_snapshot(UNDERVOLTAGE));
  scenario.get_line(scenario.own.line_ids[2]).from_status = false;
  EXPECT_FALSE(scenario.evaluate_snapshot(UNDERVOLTAGE));
}

class SagDepthTest : public testing::TestWithParam<double> {};

INSTANTIATE_TEST_SUITE_P(Sag, SagDepthTest, testing::Values(0.15, 0.4, 0.8));

// The loads have no meters, so the voltmeter's bus is inferred.
TEST_P(SagDepthTest, UnrefutedVoltmeterRaisesAnAlarm) {
  AlarmScenario scenario;
  scenario.set_levels(scenario.own.load_ids, 0.3);
  scenario.set_origins(scenario.own.meter_ids, std::nullopt);
  scenario.voltage_offsets[scenario.own.end_voltmeter_id] = -GetParam();
  EXPECT_TRUE(scenario.evaluate_snapshot(UNDERVOLTAGE));
}

}  // namespace
}  // namespace gridse::alarms
