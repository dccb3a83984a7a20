// Violations that one sensor shows, and openings that only consecutive snapshots show. A power flow is the truth.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "alarm_scenario.h"

namespace gridse::alarms {
namespace {

class EvidenceTest : public testing::Test, public AlarmScenario {
 public:
  EvidenceTest() { set_levels(own.load_ids, 0.3); }

  // Requires an active alarm of `kind`.
  Alarm evaluate_alarm(Kind kind) {
    EXPECT_TRUE(evaluate_snapshot(kind));
    const auto alarm = std::ranges::find(state.open_alarms(), kind, &Alarm::kind);
    return alarm == state.open_alarms().end() ? Alarm() : *alarm;
  }

  void expect_lone_sensor(Kind kind, Id sensor_id) {
    for (int snapshot = 0; snapshot < 3; ++snapshot) {
      const Alarm alarm = evaluate_alarm(kind);
      EXPECT_TRUE(alarm.is_unconfirmed());
      EXPECT_EQ(alarm.lone_sensor_id(), sensor_id);
    }
    EXPECT_THAT(state.cleared_alarms(), testing::IsEmpty());
  }

  // Stops the loads from the own feeder's line `index` on. Their voltages stay, as if no voltmeter were there.
  void stop_loads(std::size_t index) {
    set_levels({own.load_ids.begin() + static_cast<int>(index) - 2, own.load_ids.end()}, 0);
    set_origins({own.end_voltmeter_id}, std::nullopt);
  }
};

class LoneMeterTest : public EvidenceTest, public testing::WithParamInterface<double> {};

// The loading of the transformer. The prior rejects a meter above five times its rating.
INSTANTIATE_TEST_SUITE_P(Loading, LoneMeterTest, testing::Values(1.3, 3, 6));

TEST_P(LoneMeterTest, RaisesAnUnconfirmedAlarm) {
  set_origins({own.head_sensor_id}, std::nullopt);
  const auto [load_id, meter_id] = add_transformer_load(100e3);
  network.transformers[0].uk = 0.01;
  set_levels({load_id}, GetParam() * 1.6);
  expect_lone_sensor(OVERLOAD, meter_id);
  set_levels({load_id}, 1);
  EXPECT_FALSE(evaluate_snapshot());
}

TEST_F(EvidenceTest, VoltmeterOfAnotherSubstationRevealsTheOverloadOfADoubtedMeter) {
  add_transmission_lines(1);
  add_voltmeter(network.sources[0].node);
  set_origins({own.head_sensor_id, busbar_voltmeter_id, own.end_voltmeter_id, other.end_voltmeter_id}, std::nullopt);
  const auto [load_id, meter_id] = add_transformer_load(100e3);
  network.transformers.back().uk = 0.01;
  set_levels({load_id}, 9.6);
  expect_lone_sensor(OVERLOAD, meter_id);
  EXPECT_FALSE(has_active_alarm(state_without_causes, OVERLOAD));
}

TEST_F(EvidenceTest, SecondSensorConfirmsAnOverload) {
  set_origins({own.head_sensor_id}, std::nullopt);
  const auto [load_id, meter_id] = add_transformer_load(100e3);
  const Id sensor_id = add_flow_sensor(network.transformers[0].id, 0.002);
  set_origins({sensor_id}, std::nullopt);
  set_levels({load_id}, 2.2);
  expect_lone_sensor(OVERLOAD, meter_id);
  set_origins({sensor_id}, grid::Origin::kMeasured);
  const Alarm alarm = evaluate_alarm(OVERLOAD);
  EXPECT_FALSE(alarm.is_unconfirmed());
  EXPECT_FALSE(alarm.has_lone_sensor_id());
}

TEST_F(EvidenceTest, ManyMetersConfirmAnOverload) {
  set_origins({own.head_sensor_id}, std::nullopt);
  set_levels(own.load_ids, 1);
  EXPECT_FALSE(evaluate_alarm(OVERLOAD).is_unconfirmed());
}

TEST_F(EvidenceTest, LoneFlowAbovePseudoLoadsRaisesAnUnconfirmedAlarm) {
  set_levels(own.load_ids, 1.2);
  std::ranges::for_each(own.meter_ids, [this](Id id) { pseudo_levels[id] = 0.5; });
  set_origins(own.meter_ids, grid::Origin::kPseudo);
  set_origins({own.end_voltmeter_id}, std::nullopt);
  expect_lone_sensor(OVERLOAD, own.head_sensor_id);
}

TEST_F(EvidenceTest, LoneVoltmeterBehindAWrongTapRaisesAnUnconfirmedAlarm) {
  add_transformer_load(30e3);
  network.transformers[0].tap_min = -2;
  network.transformers[0].tap_max = 2;
  network.transformers[0].tap_size = 500;
  network.sources[0].u_ref = 0.965;
  ratio_factor = 0.975;
  expect_lone_sensor(UNDERVOLTAGE, add_voltmeter(network.transformers[0].to_node));
}

TEST_F(EvidenceTest, RejectedVoltmeterThatNothingRefutesRaisesAnAlarmThatOnlyItClears) {
  add_transformer_load(30e3);
  const Id voltmeter_id = add_voltmeter(network.transformers[0].to_node);
  ratio_factor = 0.9;
  expect_lone_sensor(UNDERVOLTAGE, voltmeter_id);
  set_origins({voltmeter_id}, std::nullopt);
  EXPECT_TRUE(evaluate_alarm(UNDERVOLTAGE).data_missing());
  ratio_factor = 1;
  set_origins({voltmeter_id}, grid::Origin::kMeasured);
  EXPECT_FALSE(evaluate_snapshot(UNDERVOLTAGE));
}

TEST_F(EvidenceTest, RefutedVoltmeterRaisesNoAlarm) {
  voltage_offsets[add_voltmeter(own.node_ids[20])] = -0.1;
  EXPECT_FALSE(evaluate_snapshot(UNDERVOLTAGE));
}

TEST_F(EvidenceTest, LoadsThatStopTogetherRaiseAnOpeningUntilOneRuns) {
  ASSERT_FALSE(evaluate_snapshot(UNREPORTED_OPENING));
  stop_loads(31);
  for (int snapshot = 0; snapshot < 3; ++snapshot) {
    const Alarm alarm = evaluate_alarm(UNREPORTED_OPENING);
    EXPECT_THAT(alarm.element_ids(), testing::ElementsAre(own.line_ids[31]));
    EXPECT_FALSE(alarm.is_unconfirmed());
  }
  set_origins(own.meter_ids, std::nullopt);
  EXPECT_TRUE(evaluate_alarm(UNREPORTED_OPENING).data_missing());
  set_origins(own.meter_ids, grid::Origin::kMeasured);
  set_levels({own.load_ids.back()}, 0.3);
  EXPECT_FALSE(evaluate_snapshot(UNREPORTED_OPENING));
}

TEST_F(EvidenceTest, OpeningIsFoundAcrossAGapOfItsReadings) {
  evaluate_snapshot();
  stop_loads(31);
  const std::vector meter_ids(own.meter_ids.end() - 3, own.meter_ids.end());
  set_origins(meter_ids, std::nullopt);
  for (int snapshot = 0; snapshot < 5; ++snapshot) {
    ASSERT_FALSE(evaluate_snapshot(UNREPORTED_OPENING));
  }
  // One zero shows no opening, and it is no longer new when the next arrives.
  for (const Id meter_id : meter_ids) {
    set_origins({meter_id}, grid::Origin::kMeasured);
    EXPECT_EQ(evaluate_snapshot(UNREPORTED_OPENING), meter_id != meter_ids[0]);
  }
}

TEST_F(EvidenceTest, ReportOfTheOpeningClearsItsAlarm) {
  evaluate_snapshot();
  stop_loads(31);
  ASSERT_TRUE(evaluate_snapshot(UNREPORTED_OPENING));
  get_line(own.line_ids[31]).from_status = false;
  EXPECT_FALSE(evaluate_snapshot(UNREPORTED_OPENING));
}

TEST_F(EvidenceTest, LoadsThatStopInTurnRaiseNoOpening) {
  for (const std::size_t index : {34, 33, 32, 31}) {
    stop_loads(index);
    EXPECT_FALSE(evaluate_snapshot(UNREPORTED_OPENING));
  }
}

TEST_F(EvidenceTest, OneLoadThatStopsBelowTwoSensorsRaisesNoOpening) {
  add_flow_sensor(own.line_ids[32], 0.001);
  stop_loads(33);
  evaluate_snapshot();
  stop_loads(32);
  EXPECT_FALSE(evaluate_snapshot(UNREPORTED_OPENING));
}

TEST_F(EvidenceTest, LoneFlowThatStopsRaisesAnUnconfirmedOpening) {
  const Id sensor_id = add_flow_sensor(own.line_ids[20], 0.01);
  set_origins({own.meter_ids.begin() + 18, own.meter_ids.end()}, std::nullopt);
  evaluate_snapshot();
  stop_loads(20);
  expect_lone_sensor(UNREPORTED_OPENING, sensor_id);
}

}  // namespace
}  // namespace gridse::alarms
