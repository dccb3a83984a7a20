#include <fmt/format.h>
#include <gtest/gtest.h>

#include <bitset>

#include "alarm_scenario.h"

namespace gridse::alarms {
namespace {

using enum grid::Origin;
using Replacement = std::optional<grid::Origin>;

constexpr std::array<Replacement, 3> kReplacements = {kHeld, kPseudo, std::nullopt};

class LostReadingTest : public testing::Test, public AlarmScenario {
 public:
  // Activates a model with other specified powers in the own feeder.
  void scale_specified_powers(double factor) {
    for (grid::SymLoadOrGenerator& load : std::span(network.sym_loads).first(own.load_ids.size())) {
      load.p_specified = factor * load.p_specified.value_or(0);
      load.q_specified = factor * load.q_specified.value_or(0);
    }
  }

  void remove_other_alarms() {
    auto& alarms = *state.mutable_open_alarms();
    alarms.erase(std::remove_if(alarms.begin(), alarms.end(),
                                [this](const Alarm& alarm) { return alarm.feeder_id() != own.line_ids[0]; }),
                 alarms.end());
  }

  // Leaves the own feeder with pseudo values of a tenth of its load.
  void lose_feeder_readings() {
    std::ranges::for_each(own.meter_ids, [this](Id id) { pseudo_levels[id] = 0.1; });
    set_origins(own.meter_ids, kPseudo);
    set_origins({own.head_sensor_id, own.end_voltmeter_id}, std::nullopt);
  }
};

TEST_F(LostReadingTest, ClosingALoopClearsAfterTheLossOfNegligibleReadings) {
  for (const Id line_id : {parallel_id, tie_id}) {
    for (const Replacement replacement : {kHeld, kPseudo}) {
      ASSERT_TRUE(evaluate_snapshot());
      set_origins({own.small_meter_id, other.small_meter_id}, replacement);
      get_line(line_id).from_status = true;
      EXPECT_FALSE(evaluate_snapshot());
      set_origins({own.small_meter_id, other.small_meter_id}, kMeasured);
      get_line(line_id).from_status = false;
    }
  }
}

TEST_F(LostReadingTest, HeadSensorShowsARecoveryAfterTheLossOfTheMeters) {
  ASSERT_TRUE(evaluate_snapshot());
  set_origins(own.meter_ids, kPseudo);
  ASSERT_TRUE(evaluate_snapshot());
  set_levels(own.load_ids, 0.55);
  EXPECT_FALSE(evaluate_snapshot());
}

TEST_F(LostReadingTest, LossAmongSubstitutesAfterSwitchingDoesNotClear) {
  set_levels(own.load_ids, 0.3);
  set_origins(own.meter_ids, kPseudo);
  // The load exceeds its specified power three times.
  const auto [load_id, meter_id] = add_transformer_load(70e3);
  set_levels({load_id}, 3);
  ASSERT_TRUE(evaluate_snapshot());
  get_line(parallel_id).from_status = true;
  pseudo_levels[meter_id] = 1;
  set_origins({meter_id}, kPseudo);
  ASSERT_TRUE(evaluate_snapshot());
  EXPECT_TRUE(state.open_alarms(0).data_missing());
  set_origins({meter_id}, kMeasured);
  set_levels({load_id}, 1);
  EXPECT_FALSE(evaluate_snapshot());
}

TEST_F(LostReadingTest, ConnectingALoadDoesNotHideARecovery) {
  set_origins({own.head_sensor_id}, std::nullopt);
  set_origins({own.meter_ids[0]}, kPseudo);
  for (const bool was_connected : {false, true}) {
    set_levels(own.load_ids, 1);
    for (const bool is_connected : {was_connected, false}) {
      network.sym_loads[0].status = is_connected;
      ASSERT_TRUE(evaluate_snapshot());
    }
    network.sym_loads[0].status = true;
    set_levels(own.load_ids, 0.6);
    EXPECT_FALSE(evaluate_snapshot());
  }
}

TEST_F(LostReadingTest, ValueOfAPriorCountsAsMissing) {
  set_levels(own.load_ids, 0.6);
  sigmas[own.head_sensor_id] = 0.3;
  const auto [load_id, meter_id] = add_transformer_load(190e3);
  set_levels({load_id}, 1.1);
  ASSERT_TRUE(evaluate_snapshot());
  set_origins({meter_id}, std::nullopt);
  ASSERT_TRUE(evaluate_snapshot());
  ASSERT_EQ(state_without_causes.open_alarms_size(), 1);
  ASSERT_LT(state_without_causes.open_alarms(0).value(), 1);
  EXPECT_TRUE(state.open_alarms(0).data_missing());
  EXPECT_GT(state.open_alarms(0).value(), 1.2);
}

TEST_F(LostReadingTest, FurtherLossAfterTheViolationHasExpiredDoesNotClear) {
  alarms.retained_snapshot_count = 2;
  ASSERT_TRUE(evaluate_snapshot());
  stale_feeder_ids = {own.line_ids[0]};
  for (int index = 0; index < 3; ++index) {
    ASSERT_TRUE(evaluate_snapshot());
  }
  stale_feeder_ids.clear();
  lose_feeder_readings();
  for (int index = 0; index < 3; ++index) {
    EXPECT_TRUE(evaluate_snapshot());
  }
  EXPECT_FALSE(has_active_alarm(state_without_causes, OVERLOAD));
  set_origins(own.meter_ids, kMeasured);
  set_origins({own.head_sensor_id, own.end_voltmeter_id}, kMeasured);
  set_levels(own.load_ids, 0.5);
  EXPECT_FALSE(evaluate_snapshot());
}

TEST_F(LostReadingTest, ArchivedReadingsShowAPartialReturnAfterTheViolationHasExpired) {
  alarms.retained_snapshot_count = 4;
  set_levels(own.load_ids, 0.3);
  set_origins({own.head_sensor_id}, std::nullopt);
  const auto [load_id, meter_id] = add_transformer_load(100e3);
  set_levels({load_id}, 2);
  // Its pseudo value then has no larger sigma than its reading.
  sigmas[meter_id] = 0.008;
  pseudo_levels[meter_id] = 0.2;
  ASSERT_TRUE(evaluate_snapshot());
  stale_feeder_ids = {own.line_ids[0]};
  for (int index = 0; index < 8; ++index) {
    ASSERT_TRUE(evaluate_snapshot());
  }
  stale_feeder_ids.clear();
  set_origins({meter_id}, kPseudo);
  for (int index = 0; index < 8; ++index) {
    ASSERT_TRUE(evaluate_snapshot()) << index;
  }
  EXPECT_FALSE(has_active_alarm(state_without_causes, OVERLOAD));
  set_origins({meter_id}, kMeasured);
  set_levels({load_id}, 1);
  EXPECT_FALSE(evaluate_snapshot());
  EXPECT_EQ(alarms.kept_causes->ByteSizeLong(), 0);
}

TEST_F(LostReadingTest, RecoveryThatItsOwnFeederShowsLoadsNoDistantFeeder) {
  ASSERT_TRUE(evaluate_snapshot());
  set_origins({own.meter_ids[5], other.meter_ids[5]}, std::nullopt);
  set_levels(own.load_ids, 0.5);
  alarms.loaded_feeder_ids.clear();
  EXPECT_FALSE(evaluate_snapshot());
  EXPECT_EQ(alarms.loaded_feeder_ids, std::set{own.line_ids[0]});
}

TEST_F(LostReadingTest, GradualLossOfReadingsDoesNotClear) {
  set_origins({own.head_sensor_id}, std::nullopt);
  ASSERT_TRUE(evaluate_snapshot());
  for (const Id meter_id : own.meter_ids) {
    pseudo_levels[meter_id] = 0.2;
    set_origins({meter_id}, kPseudo);
    ASSERT_TRUE(evaluate_snapshot());
  }
  EXPECT_TRUE(state.open_alarms(0).data_missing());
  EXPECT_FALSE(has_active_alarm(state_without_causes, OVERLOAD));
}

TEST_F(LostReadingTest, SubstitutesThatShowedTheViolationShowItsEnd) {
  set_origins({own.head_sensor_id}, std::nullopt);
  set_origins({own.meter_ids.begin(), own.meter_ids.begin() + 10}, kPseudo);
  set_levels(own.load_ids, 1.5);
  ASSERT_TRUE(evaluate_snapshot());
  set_levels(own.load_ids, 0.55);
  EXPECT_FALSE(evaluate_snapshot());
}

TEST_F(LostReadingTest, LossOfTheVoltageReadingsKeepsOnlyTheVoltageAlarm) {
  network.sources[0].u_ref = 1.08;
  ASSERT_TRUE(evaluate_snapshot());
  set_origins({busbar_voltmeter_id, own.end_voltmeter_id, other.end_voltmeter_id}, kPseudo);
  set_levels(own.load_ids, 0.4);
  EXPECT_FALSE(evaluate_snapshot());
  EXPECT_EQ(state.open_alarms_size(), 3);
  EXPECT_FALSE(has_active_alarm(state_without_causes, OVERVOLTAGE));
}

TEST_F(LostReadingTest, VoltmeterOfAnotherFeederShowsARecovery) {
  network.sources[0].u_ref = 1.08;
  ASSERT_TRUE(evaluate_snapshot(OVERVOLTAGE));
  set_origins({busbar_voltmeter_id, own.end_voltmeter_id}, kPseudo);
  network.sources[0].u_ref = 1.02;
  EXPECT_FALSE(evaluate_snapshot(OVERVOLTAGE));
}

TEST_F(LostReadingTest, OnlyEvidenceOfARecoveryRestartsTheDelay) {
  delay_ms = 2;
  set_origins({own.head_sensor_id}, std::nullopt);
  for (const double level : {1.0, 0.4, 1.0}) {
    set_levels(own.load_ids, level);
    EXPECT_FALSE(evaluate_snapshot());
    set_origins({own.meter_ids[0]}, kPseudo);
  }
  std::ranges::for_each(own.meter_ids, [this](Id id) { pseudo_levels[id] = 0.2; });
  set_origins(own.meter_ids, kPseudo);
  EXPECT_FALSE(evaluate_snapshot());
  set_origins(own.meter_ids, kMeasured);
  EXPECT_TRUE(evaluate_snapshot());
}

TEST_F(LostReadingTest, AlarmOfAnEarlierReleaseClearsAfterARecovery) {
  set_origins({own.head_sensor_id}, std::nullopt);
  ASSERT_TRUE(evaluate_snapshot());
  // As release 0.2.0 stored it.
  state.mutable_open_alarms(0)->clear_element_sigmas();
  state.mutable_open_alarms(0)->clear_reference_snapshot_id();
  state.mutable_open_alarms(0)->clear_violation_snapshot_id();
  stale_feeder_ids = {own.line_ids[0]};
  ASSERT_TRUE(evaluate_snapshot());
  ASSERT_TRUE(state.open_alarms(0).data_missing());
  stale_feeder_ids.clear();
  lose_feeder_readings();
  EXPECT_TRUE(evaluate_snapshot());
  set_origins(own.meter_ids, kMeasured);
  set_levels(own.load_ids, 0.2);
  EXPECT_FALSE(evaluate_snapshot());
}

TEST_F(LostReadingTest, BusWithManyLoadsDependsOnEach) {
  set_origins({own.head_sensor_id}, std::nullopt);
  set_levels(own.load_ids, 0.1);
  std::vector<Id> load_ids;
  std::vector<Id> meter_ids;
  for (int index = 0; index < 40; ++index) {
    std::tie(load_ids.emplace_back(), meter_ids.emplace_back()) = add_metered_load(own.node_ids[5], 100e3);
    pseudo_levels[meter_ids.back()] = 0.1;
  }
  ASSERT_TRUE(evaluate_snapshot());
  set_origins({meter_ids.begin() + 5, meter_ids.end()}, kPseudo);
  ASSERT_TRUE(evaluate_snapshot());
  ASSERT_FALSE(has_active_alarm(state_without_causes, OVERLOAD));
  set_origins({meter_ids.begin(), meter_ids.end() - 4}, kMeasured);
  set_levels(load_ids, 0.1);
  EXPECT_FALSE(evaluate_snapshot());
}

TEST_F(LostReadingTest, AbsentMeterOfAnOverloadDoesNotClear) {
  set_levels(own.load_ids, 0.5);
  sigmas[own.head_sensor_id] = 0.3;
  const auto [load_id, meter_id] = add_transformer_load(190e3);
  set_levels({load_id}, 1.1);
  delay_ms = 4;
  // The meter delivers in every second snapshot.
  for (int index = 0; index < 8; ++index) {
    set_origins({meter_id}, index % 2 == 0 ? Replacement(kMeasured) : std::nullopt);
    EXPECT_EQ(evaluate_snapshot(), index >= 4);
  }
  EXPECT_EQ(state_without_causes.open_alarms_size(), 0);
}

TEST_F(LostReadingTest, LossOfTheVoltmetersBehindAWrongRatioDoesNotClear) {
  set_levels(own.load_ids, 0.3);
  add_transformer_load(30e3);
  grid::Transformer& transformer = network.transformers[0];
  transformer.tap_min = -3;
  transformer.tap_max = 3;
  transformer.tap_size = 500;
  const std::vector voltmeter_ids{add_voltmeter(transformer.to_node), add_voltmeter(transformer.to_node)};
  for (const Replacement replacement : {Replacement(), Replacement(kPseudo)}) {
    ratio_factor = 0.93;
    ASSERT_TRUE(evaluate_snapshot(UNDERVOLTAGE));
    set_origins(voltmeter_ids, replacement);
    ASSERT_TRUE(evaluate_snapshot(UNDERVOLTAGE));
    EXPECT_TRUE(state.open_alarms(0).data_missing());
    EXPECT_FALSE(has_active_alarm(state_without_causes, UNDERVOLTAGE));
    // One voltmeter shows the repair.
    ratio_factor = 0.98;
    set_origins({voltmeter_ids[0]}, kMeasured);
    EXPECT_FALSE(evaluate_snapshot(UNDERVOLTAGE));
    set_origins(voltmeter_ids, kMeasured);
  }
}

TEST_F(LostReadingTest, LossInAFeederDoesNotClearTheAlarmOfItsSubstation) {
  // The substation reports the head line, and has no load of its own.
  std::swap(get_line(cable_id).i_n, get_line(own.line_ids[0]).i_n);
  ASSERT_TRUE(evaluate_snapshot());
  ASSERT_EQ(state.open_alarms(0).feeder_id(), own.node_ids[0]);
  lose_feeder_readings();
  EXPECT_TRUE(evaluate_snapshot());
  EXPECT_FALSE(has_active_alarm(state_without_causes, OVERLOAD));
}

TEST_F(LostReadingTest, LossInAFeederDoesNotClearTheAlarmOfTheLineToItsSubstation) {
  get_line(cable_id).i_n = 350;
  get_line(add_transmission_lines(1).back()).i_n = 20;
  ASSERT_TRUE(evaluate_snapshot());
  lose_feeder_readings();
  EXPECT_TRUE(evaluate_snapshot());
  EXPECT_FALSE(has_active_alarm(state_without_causes, OVERLOAD));
  set_origins(own.meter_ids, kMeasured);
  set_levels(own.load_ids, 0.4);
  EXPECT_FALSE(evaluate_snapshot());
}

TEST_F(LostReadingTest, LossBeyondTheNextSubstationDoesNotClear) {
  get_line(cable_id).i_n = 350;
  get_line(add_transmission_lines(2).back()).i_n = 20;
  ASSERT_TRUE(evaluate_snapshot());
  lose_feeder_readings();
  EXPECT_TRUE(evaluate_snapshot());
}

TEST_F(LostReadingTest, OnlyAFlowSensorShowsARecoveryAfterADistantLoss) {
  get_line(cable_id).i_n = 350;
  const std::vector line_ids = add_transmission_lines(6);
  get_line(line_ids[3]).i_n = 20;
  for (const Id line_id : line_ids) {
    const Id sensor_id = add_flow_sensor(line_id, 0.05);
    set_origins(own.meter_ids, kMeasured);
    set_levels(own.load_ids, 1);
    ASSERT_TRUE(evaluate_snapshot());
    lose_feeder_readings();
    set_origins({sensor_id}, std::nullopt);
    ASSERT_TRUE(evaluate_snapshot());
    EXPECT_FALSE(has_active_alarm(state_without_causes, OVERLOAD));
    set_origins({sensor_id}, kMeasured);
    set_levels(own.load_ids, 0.1);
    EXPECT_FALSE(evaluate_snapshot());
    set_origins({sensor_id}, std::nullopt);
  }
}

TEST_F(LostReadingTest, LossOfTheSensorsAroundUnderspecifiedLoadsDoesNotClear) {
  scale_specified_powers(0.2);
  set_origins(own.meter_ids, std::nullopt);
  const Id sensor_id = add_flow_sensor(cable_id, 0.01);
  ASSERT_TRUE(evaluate_snapshot());
  lose_feeder_readings();
  set_origins({sensor_id}, std::nullopt);
  EXPECT_TRUE(evaluate_snapshot());
  EXPECT_FALSE(has_active_alarm(state_without_causes, OVERLOAD));
}

TEST_F(LostReadingTest, ActivationOfOtherSpecifiedPowersIsNeitherALossNorARecovery) {
  set_origins({own.head_sensor_id, own.end_voltmeter_id}, std::nullopt);
  set_origins({own.meter_ids.begin(), own.meter_ids.begin() + 10}, kPseudo);
  const std::vector meter_ids(own.meter_ids.begin() + 10, own.meter_ids.end());
  std::ranges::for_each(meter_ids, [this](Id id) { pseudo_levels[id] = 0.1; });
  for (const bool has_loss : {false, true}) {
    for (const double factor : {0.125, 8.0}) {
      SCOPED_TRACE(fmt::format("has_loss={} factor={}", has_loss, factor));
      set_levels(own.load_ids, 1.4);
      ASSERT_TRUE(evaluate_snapshot());
      scale_specified_powers(factor);
      if (has_loss) {
        set_origins(meter_ids, kPseudo);
        EXPECT_TRUE(evaluate_snapshot());
        set_origins(meter_ids, kMeasured);
      }
      set_levels(own.load_ids, 0.55);
      EXPECT_FALSE(evaluate_snapshot());
    }
  }
}

TEST_F(LostReadingTest, ActivationThatAddsAnUnrelatedLoadDoesNotClear) {
  scale_specified_powers(0.25);
  ASSERT_TRUE(evaluate_snapshot());
  lose_feeder_readings();
  ASSERT_TRUE(evaluate_snapshot());
  add_metered_load(own.node_ids[1], 6e6);
  EXPECT_TRUE(evaluate_snapshot());
}

TEST_F(LostReadingTest, ActivationThatChangesAnUnrelatedLoadDoesNotHideARecovery) {
  set_origins({own.head_sensor_id, own.end_voltmeter_id}, std::nullopt);
  set_origins({own.meter_ids.begin(), own.meter_ids.begin() + 10}, kPseudo);
  // Its correction scales the sum of the specified powers, but none that the cable depends on.
  add_metered_load(own.node_ids[1], 2e7);
  set_levels({network.sym_loads.back().id}, 0.01);
  set_levels(own.load_ids, 1.4);
  ASSERT_TRUE(evaluate_snapshot());
  network.sym_loads.back().p_specified = 2e5;
  network.sym_loads.back().q_specified = 6e4;
  set_levels(own.load_ids, 0.55);
  EXPECT_FALSE(evaluate_snapshot());
}

// An overload, and an activation that scales a random half of the specified powers.
class ActivationScenario : public AlarmScenario {
 public:
  explicit ActivationScenario(unsigned seed) : AlarmScenario(seed), meter_ids_(own.meter_ids) {
    std::mt19937 choices(~seed);
    // The default would leave most recoveries insignificant.
    network.tolerances[static_cast<std::size_t>(grid::Tolerance::kCommonLoad)] = 0.02;
    std::ranges::shuffle(meter_ids_, choices);
    set_origins({own.head_sensor_id, own.end_voltmeter_id}, std::nullopt);
    set_origins({meter_ids_.begin(), meter_ids_.begin() + 10}, kPseudo);
    meter_ids_.erase(meter_ids_.begin(), meter_ids_.begin() + 10);
    std::ranges::for_each(meter_ids_, [this](Id id) { pseudo_levels[id] = 0.1; });
    set_levels(own.load_ids, 1.4);
    factor_ = std::pow(6, std::uniform_real_distribution(-1.0, 1.0)(choices));
    selection_ = choices();
    // The activation either corrects the powers or makes them wrong.
    scale_selected_powers(seed % 2 == 0 ? 1 / factor_ : 1);
  }

  void activate_model() { scale_selected_powers(factor_); }

  bool evaluate_loss() {
    set_origins(meter_ids_, kPseudo);
    return evaluate_snapshot();
  }

  bool evaluate_recovery() {
    set_origins(meter_ids_, kMeasured);
    set_levels(own.load_ids, 0.55);
    return evaluate_snapshot();
  }

 private:
  void scale_selected_powers(double factor) {
    for (std::size_t index = 0; index < selection_.size(); ++index) {
      grid::SymLoadOrGenerator& load = network.sym_loads[index];
      load.p_specified = (selection_[index] ? factor : 1) * load.p_specified.value_or(0);
      load.q_specified = (selection_[index] ? factor : 1) * load.q_specified.value_or(0);
    }
  }

  std::vector<Id> meter_ids_;
  double factor_ = 1;
  std::bitset<32> selection_;
};

TEST(ActivationTest, UnequallyScaledPowersHideNoRecovery) {
  int cleared_count = 0;
  int wrong_state_count = 0;
  for (unsigned seed = 0; seed < 200; ++seed) {
    ActivationScenario scenario(seed);
    scenario.evaluate_snapshot();
    scenario.activate_model();
    const bool is_active = scenario.evaluate_recovery();
    wrong_state_count += is_active == AlarmScenario::has_active_alarm(scenario.state_without_causes, OVERLOAD) ? 0 : 1;
    cleared_count += scenario.state_without_causes.cleared_alarms_size();
  }
  EXPECT_GT(cleared_count, 100);
  EXPECT_EQ(wrong_state_count, 0);
}

TEST(ActivationTest, UnequallyScaledPowersHideNoLoss) {
  int hidden_count = 0;
  int wrong_clear_count = 0;
  for (unsigned seed = 0; seed < 200; ++seed) {
    ActivationScenario scenario(seed);
    if (!scenario.evaluate_snapshot()) {
      continue;
    }
    scenario.activate_model();
    if (seed % 4 < 2) {
      scenario.evaluate_snapshot();
    }
    wrong_clear_count += scenario.evaluate_loss() ? 0 : 1;
    hidden_count += AlarmScenario::has_active_alarm(scenario.state_without_causes, OVERLOAD) ? 0 : 1;
  }
  EXPECT_GT(hidden_count, 100);
  EXPECT_EQ(wrong_clear_count, 0);
}

TEST(ActivationTest, LossDuringTheActivationHidesNoLaterRecovery) {
  ActivationScenario scenario(158);
  ASSERT_TRUE(scenario.evaluate_snapshot());
  scenario.activate_model();
  ASSERT_TRUE(scenario.evaluate_loss());
  const bool is_active = scenario.evaluate_recovery();
  ASSERT_FALSE(AlarmScenario::has_active_alarm(scenario.state_without_causes, OVERLOAD));
  EXPECT_FALSE(is_active);
}

TEST_F(LostReadingTest, OldHeldVoltageOfAnotherFeederDoesNotClear) {
  ASSERT_FALSE(evaluate_snapshot(UNDERVOLTAGE));
  set_origins({other.end_voltmeter_id}, kHeld);
  network.sources[0].u_ref = 0.93;
  ASSERT_TRUE(evaluate_snapshot(UNDERVOLTAGE));
  set_origins({busbar_voltmeter_id, own.end_voltmeter_id}, std::nullopt);
  // The other feeder's alarm would share its deviations.
  remove_other_alarms();
  EXPECT_TRUE(evaluate_snapshot(UNDERVOLTAGE));
}

TEST_F(LostReadingTest, ContradictedVoltmeterOfAnotherFeederDoesNotClear) {
  const Id voltmeter_id = add_voltmeter(own.node_ids[20]);
  network.sources[0].u_ref = 0.93;
  voltage_offsets[other.end_voltmeter_id] = 0.07;
  ASSERT_TRUE(evaluate_snapshot(UNDERVOLTAGE));
  set_origins({busbar_voltmeter_id, own.end_voltmeter_id, voltmeter_id}, std::nullopt);
  remove_other_alarms();
  EXPECT_TRUE(evaluate_snapshot(UNDERVOLTAGE));
}

TEST_F(LostReadingTest, HeldVoltageOfAnotherFeederIsAMeasuredLevel) {
  set_origins({busbar_voltmeter_id, own.end_voltmeter_id}, std::nullopt);
  network.sources[0].u_ref = 0.9;
  ASSERT_TRUE(evaluate_snapshot(UNDERVOLTAGE));
  state.Clear();
  set_origins({other.end_voltmeter_id}, kHeld);
  ASSERT_TRUE(evaluate_snapshot(UNDERVOLTAGE));
  remove_other_alarms();
  set_origins({other.end_voltmeter_id}, kPseudo);
  EXPECT_TRUE(evaluate_snapshot(UNDERVOLTAGE));
  // Only the held copy of the next report is evaluated.
  const AlarmState active_state = state;
  network.sources[0].u_ref = 0.99;
  set_origins({other.end_voltmeter_id}, kMeasured);
  evaluate_snapshot();
  state = active_state;
  set_origins({other.end_voltmeter_id}, kHeld);
  EXPECT_FALSE(evaluate_snapshot(UNDERVOLTAGE));
}

TEST_F(LostReadingTest, LossOfASmallMeterDoesNotHideARecovery) {
  const Id meter_id = add_metered_load(own.node_ids[20], 1e3).second;
  set_origins({own.head_sensor_id, own.end_voltmeter_id}, std::nullopt);
  ASSERT_TRUE(evaluate_snapshot());
  set_origins({meter_id}, std::nullopt);
  set_levels(own.load_ids, 0.3);
  const bool is_active = evaluate_snapshot();
  EXPECT_FALSE(is_active);
}

TEST_F(LostReadingTest, LossOfTheFlowSensorOfAnUnexplainedLoadDoesNotClear) {
  for (const double specified_power : {1e3, 1e4, 1e5, 3e5, 1e6}) {
    AlarmScenario scenario;
    scenario.set_levels(scenario.own.load_ids, 0.3);
    const Id meter_id = scenario.add_metered_load(scenario.own.node_ids[20], 3.5e6).second;
    scenario.network.sym_loads.back().p_specified = specified_power;
    scenario.network.sym_loads.back().q_specified = 0.3 * specified_power;
    const Id sensor_id = scenario.add_flow_sensor(scenario.cable_id, 0.01);
    scenario.set_origins({meter_id}, std::nullopt);
    ASSERT_TRUE(scenario.evaluate_snapshot()) << specified_power;
    scenario.set_origins({sensor_id, scenario.own.head_sensor_id, scenario.own.end_voltmeter_id}, std::nullopt);
    EXPECT_TRUE(scenario.evaluate_snapshot()) << specified_power;
    EXPECT_TRUE(scenario.evaluate_snapshot()) << specified_power;
  }
}

TEST_F(LostReadingTest, UndeterminedLoadingOfAHeadLineRaisesAnAlarm) {
  std::swap(get_line(cable_id).i_n, get_line(own.line_ids[0]).i_n);
  add_transmission_lines(0);
  set_origins({own.small_meter_id, own.head_sensor_id, own.end_voltmeter_id}, std::nullopt);
  EXPECT_TRUE(evaluate_snapshot());
}

TEST_F(LostReadingTest, VoltmeterThatTheViolationContradictedDoesNotClear) {
  add_transmission_lines(0);
  add_voltmeter(network.sources[0].node);
  const std::vector voltmeter_ids{busbar_voltmeter_id, own.end_voltmeter_id, other.end_voltmeter_id};
  ratio_factor = 0.92;
  ASSERT_TRUE(evaluate_snapshot(UNDERVOLTAGE));
  set_origins(voltmeter_ids, std::nullopt);
  EXPECT_TRUE(evaluate_snapshot(UNDERVOLTAGE));
  EXPECT_FALSE(alarms.kept_causes->groups().empty());
  // Only the error bar of the remaining voltmeter reaches the limit, and an examination omits that.
  for (const Alarm& alarm : state_without_causes.open_alarms()) {
    EXPECT_TRUE(alarm.kind() != UNDERVOLTAGE || alarm.value() > 0.98) << alarm.value();
  }
  ratio_factor = 1;
  set_origins({busbar_voltmeter_id}, kMeasured);
  EXPECT_FALSE(evaluate_snapshot(UNDERVOLTAGE));
}

TEST_F(LostReadingTest, OnlyKeptCausesHoldAnAlarmAgainstTwoContradictedVoltmeters) {
  add_transmission_lines(0);
  for (int count = 0; count < 2; ++count) add_voltmeter(network.sources[0].node);
  ratio_factor = 0.92;
  ASSERT_TRUE(evaluate_snapshot(UNDERVOLTAGE));
  set_origins({busbar_voltmeter_id, own.end_voltmeter_id, other.end_voltmeter_id}, std::nullopt);
  EXPECT_TRUE(evaluate_snapshot(UNDERVOLTAGE));
  EXPECT_FALSE(has_active_alarm(state_without_causes, UNDERVOLTAGE));
}

TEST_F(LostReadingTest, HeldValueOfAContradictedVoltmeterDoesNotClear) {
  add_transmission_lines(0);
  const Id voltmeter_id = add_voltmeter(network.sources[0].node);
  ratio_factor = 0.92;
  ASSERT_TRUE(evaluate_snapshot(UNDERVOLTAGE));
  set_origins({busbar_voltmeter_id, own.end_voltmeter_id, other.end_voltmeter_id}, std::nullopt);
  for (const grid::Origin origin : {kHeld, kMeasured, kHeld}) {
    set_origins({voltmeter_id}, origin);
    EXPECT_TRUE(evaluate_snapshot(UNDERVOLTAGE));
  }
}

TEST_F(LostReadingTest, ViolationWithoutTheContradictingVoltmetersConfirmsNoVoltmeter) {
  add_transmission_lines(0);
  add_voltmeter(network.sources[0].node);
  ratio_factor = 0.92;
  ASSERT_TRUE(evaluate_snapshot(UNDERVOLTAGE));
  set_origins({busbar_voltmeter_id, own.end_voltmeter_id, other.end_voltmeter_id}, std::nullopt);
  // During this sag, the 110 kV voltmeter alone shows a violation.
  network.sources[0].u_ref = 0.85;
  ASSERT_TRUE(evaluate_snapshot(UNDERVOLTAGE));
  network.sources[0].u_ref = 1;
  EXPECT_TRUE(evaluate_snapshot(UNDERVOLTAGE));
}

TEST_F(LostReadingTest, LineChargingDoesNotShowTheVoltageLevel) {
  std::ranges::for_each(own.line_ids, [this](Id id) { get_line(id).c1 = 5e-8; });
  set_levels(own.load_ids, 0.4);
  network.sources[0].u_ref = 0.935;
  ASSERT_TRUE(evaluate_snapshot(UNDERVOLTAGE));
  set_origins({busbar_voltmeter_id, own.end_voltmeter_id, other.end_voltmeter_id}, kPseudo);
  sigmas[own.head_sensor_id] = 0.02;
  const int alarm_count = state.open_alarms_size();
  for (int index = 0; index < 100; ++index) {
    evaluate_snapshot(UNDERVOLTAGE);
    ASSERT_EQ(state.open_alarms_size(), alarm_count) << index;
  }
}

TEST_F(LostReadingTest, PlaceholderPowerDoesNotScaleTheErrorsOfOtherLoads) {
  network.sym_loads[0].p_specified = network.sym_loads[0].q_specified = 1;
  set_origins({own.head_sensor_id}, std::nullopt);
  set_origins({own.meter_ids.begin() + 8, own.meter_ids.end()}, kPseudo);
  network.sources[0].u_ref = 1.09;
  ASSERT_TRUE(evaluate_snapshot(OVERVOLTAGE));
  network.sources[0].u_ref = 1.03;
  EXPECT_FALSE(evaluate_snapshot(OVERVOLTAGE));
}

TEST_F(LostReadingTest, LossOfAMeterWithAPlaceholderPowerDoesNotClear) {
  set_levels(own.load_ids, 0.3);
  const auto [load_id, meter_id] = add_metered_load(own.node_ids[10], 3e6);
  network.sym_loads.back().p_specified = network.sym_loads.back().q_specified = 1;
  ASSERT_TRUE(evaluate_snapshot());
  pseudo_levels[meter_id] = 0.3;
  set_origins({meter_id, own.head_sensor_id}, kPseudo);
  EXPECT_TRUE(evaluate_snapshot());
  EXPECT_FALSE(has_active_alarm(state_without_causes, OVERLOAD));
  set_origins({meter_id, own.head_sensor_id}, kMeasured);
  set_levels({load_id}, 0.3);
  EXPECT_FALSE(evaluate_snapshot());
}

TEST_F(LostReadingTest, UndeterminedLoadingRaisesAndClearsAnAlarm) {
  // Only the prior of a load of 1 kW makes the cable's flow undetermined.
  const Id meter_id = add_metered_load(own.node_ids[20], 1e3).second;
  set_origins({meter_id, own.head_sensor_id, own.end_voltmeter_id}, std::nullopt);
  ASSERT_TRUE(evaluate_snapshot());
  EXPECT_NEAR(state.open_alarms(0).value(), 1 + true_excesses[OVERLOAD], 0.05);
  set_origins(own.meter_ids, std::nullopt);
  ASSERT_TRUE(evaluate_snapshot());
  EXPECT_TRUE(state.open_alarms(0).data_missing());
  set_origins(own.meter_ids, kMeasured);
  set_levels(own.load_ids, 0.5);
  EXPECT_FALSE(evaluate_snapshot());
}

TEST_F(LostReadingTest, PriorsConfirmNoOverloadAlarm) {
  set_origins({own.head_sensor_id, own.end_voltmeter_id}, std::nullopt);
  set_origins({own.meter_ids.begin() + 12, own.meter_ids.end()}, std::nullopt);
  set_levels(own.load_ids, 1.5);
  set_levels({own.load_ids.begin() + 12, own.load_ids.end()}, 0.1);
  ASSERT_TRUE(evaluate_snapshot());
  EXPECT_LT(true_excesses[OVERLOAD], 0);
  EXPECT_TRUE(std::ranges::all_of(state.open_alarms(), &Alarm::is_unconfirmed));
}

// A violation under random metering, followed by a random remedy and a random loss of readings.
class RandomScenario : public AlarmScenario {
 public:
  RandomScenario(unsigned seed, Kind kind)
      : AlarmScenario(seed, kind == OVERLOAD ? 0.1 : 1.6), kind_(kind), choices_(~seed) {
    for (const Feeder* feeder : {&own, &other}) {
      choose_metering(*feeder);
    }
    if (choose_index("no_specified_powers", 5) == 1) {
      for (grid::SymLoadOrGenerator& load : network.sym_loads) {
        load.p_specified = load.q_specified = std::nullopt;
      }
    }
    if (choose_index("loop", 4) == 1) {
      get_line(parallel_id).from_status = true;
      get_line(parallel_id).r1 *= kind == OVERLOAD ? 20 : 4000;
    }
    if (kind == OVERVOLTAGE) {
      network.sources[0].u_ref = 1.08;
      set_levels(own.load_ids, 0.05);
    }
  }

  void apply_remedy() {
    const int remedy = choose_index("remedy", 6);
    if (kind_ == OVERVOLTAGE && remedy > 1) {
      network.sources[0].u_ref = 1.025;
    }
    if (remedy == 2) {
      set_levels(own.load_ids, kind_ == OVERVOLTAGE ? 0.7 : 0.3);
    }
    get_line(parallel_id).from_status |= remedy == 3;
    get_line(tie_id).from_status = remedy >= 4;
    get_line(own.line_ids[16]).from_status = remedy != 5;
    get_line(other.line_ids[20]).from_status = remedy != 1;
  }

  // Returns whether the loss is negligible.
  bool lose_readings() {
    const int loss = choose_index("loss", 7);
    const Replacement replacement = kReplacements.at(choose_index("replacement", 3));
    std::vector<Id> ids;
    if (loss == 1) {
      ids = {own.small_meter_id, other.small_meter_id};
    } else if (loss == 2 || loss == 3 || loss >= 5) {
      ids.assign(own.meter_ids.begin() + (loss == 2 ? 16 : 0), own.meter_ids.end());
    }
    if (loss >= 4) {
      ids.insert(ids.end(), {own.head_sensor_id, own.end_voltmeter_id});
    }
    if (loss == 6) {
      ids.insert(ids.end(), {busbar_voltmeter_id, other.end_voltmeter_id});
    }
    std::ranges::for_each(ids, [this](Id id) { pseudo_levels[id] = 0.3; });
    std::erase_if(ids, [this](Id id) { return unmeasured_ids_.contains(id) && pseudo_levels.erase(id) > 0; });
    set_origins(ids, replacement);
    // A load with neither a reading nor a specified power can be as large as its line permits.
    return loss == 0 || (loss == 1 && (replacement || network.sym_loads[0].p_specified));
  }

  std::string description;

 private:
  int choose_index(std::string_view name, int count) {
    const auto index = static_cast<int>(choices_() % count);
    description += fmt::format("{}={} ", name, index);
    return index;
  }

  void choose_metering(const Feeder& feeder) {
    std::vector<Id> ids;
    const int count = std::array{0, 0, 3, 16, 29}.at(choose_index("unmetered", 5));
    std::ranges::sample(feeder.meter_ids, std::back_inserter(ids), count, choices_);
    set_origins(ids, choose_index("pseudo", 2) == 1 ? Replacement(kPseudo) : std::nullopt);
    unmeasured_ids_.insert(ids.begin(), ids.end());
    for (const auto& [name, id] : {std::pair("head", feeder.head_sensor_id), {"voltmeter", feeder.end_voltmeter_id}}) {
      if (choose_index(name, 2) == 0) {
        set_origins({id}, std::nullopt);
        unmeasured_ids_.insert(id);
      }
    }
  }

  Kind kind_;
  std::mt19937 choices_;
  std::set<Id> unmeasured_ids_;
};

using SeededLostReadingTest = SeedPartTest;
INSTANTIATE_TEST_SUITE_P(Part, SeededLostReadingTest, testing::Range(0U, SeedPartTest::kPartCount));

TEST_P(SeededLostReadingTest, AlarmFollowsThePowerFlow) {
  constexpr unsigned kSeedCount = 3000;
  int kept_count = 0;
  int cleared_count = 0;
  for (const unsigned seed : list_seeds(kSeedCount)) {
    const auto kind = std::array{UNDERVOLTAGE, OVERVOLTAGE, OVERLOAD}.at(seed % 3);
    RandomScenario scenario(seed, kind);
    if (!scenario.evaluate_snapshot(kind)) {
      continue;
    }
    // Only an examination finds the violations that rest on a lone voltmeter.
    scenario.state_without_causes = scenario.state;
    scenario.apply_remedy();
    const bool is_loss_negligible = scenario.lose_readings();
    const bool is_active = scenario.evaluate_snapshot(kind);
    // Only these estimates show a recovery.
    const bool is_recovery_shown = !AlarmScenario::has_active_alarm(scenario.state_without_causes, kind);
    const double excess = scenario.true_excesses.at(kind);
    SCOPED_TRACE(fmt::format("seed={} {} excess={:.3f} {}", seed, Kind_Name(kind), excess, scenario.description));
    if (excess > 0) {
      EXPECT_TRUE(is_active);
      kept_count += static_cast<int>(is_recovery_shown);
    } else if (is_recovery_shown && is_loss_negligible && excess < (kind == OVERLOAD ? -0.15 : -0.015)) {
      EXPECT_FALSE(is_active);
      ++cleared_count;
    }
  }
  EXPECT_GT(kept_count, kSeedCount / kPartCount / 200);
  EXPECT_GT(cleared_count, kSeedCount / kPartCount / 20);
}

TEST(RandomLostReadingTest, TieClearsTheAlarmOfLoadsWithoutSpecifiedPowers) {
  RandomScenario scenario(14850, UNDERVOLTAGE);
  ASSERT_TRUE(scenario.evaluate_snapshot(UNDERVOLTAGE));
  scenario.apply_remedy();
  EXPECT_FALSE(scenario.evaluate_snapshot(UNDERVOLTAGE));
}

TEST(RandomLostReadingTest, PseudoVoltageThatOverridesTheModelDoesNotClear) {
  RandomScenario scenario(12666, UNDERVOLTAGE);
  ASSERT_TRUE(scenario.evaluate_snapshot(UNDERVOLTAGE));
  scenario.apply_remedy();
  scenario.lose_readings();
  const bool is_active = scenario.evaluate_snapshot(UNDERVOLTAGE);
  ASSERT_GT(scenario.true_excesses[UNDERVOLTAGE], 0);
  EXPECT_TRUE(is_active);
}

}  // namespace
}  // namespace gridse::alarms
