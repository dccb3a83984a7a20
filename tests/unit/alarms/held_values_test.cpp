// Alarms in a feeder whose sensors report in turn, and are held in between. A power flow is the truth.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "alarm_scenario.h"

namespace gridse::alarms {
namespace {

constexpr unsigned kSeedCount = 120;
constexpr unsigned kReportInterval = 5;

class SlowSensorScenario : public AlarmScenario {
 public:
  explicit SlowSensorScenario(unsigned seed)
      : AlarmScenario(seed, seed % 2 == 0 ? 0.1 : 1.6), kind(seed % 2 == 0 ? OVERLOAD : UNDERVOLTAGE), choices(~seed) {}

  // The default would leave most recoveries insignificant.
  void reduce_common_error() { network.tolerances[static_cast<std::size_t>(grid::Tolerance::kCommonLoad)] = 0.05; }

  // Returns whether the alarm is active after the last one.
  bool evaluate_slow_snapshots(unsigned count) {
    bool is_active = false;
    for (; count > 0; --count) {
      for (unsigned index = snapshot_count_++; const Id id : slow_sensor_ids) {
        set_origins({id}, index++ % kReportInterval == 0 ? grid::Origin::kMeasured : grid::Origin::kHeld);
      }
      is_active = evaluate_snapshot(kind);
    }
    return is_active;
  }

  Kind kind;
  std::mt19937 choices;
  std::vector<Id> slow_sensor_ids = own.meter_ids;

 private:
  unsigned snapshot_count_ = 0;
};

using SeededHeldValueTest = SeedPartTest;
INSTANTIATE_TEST_SUITE_P(Part, SeededHeldValueTest, testing::Range(0U, SeedPartTest::kPartCount));

TEST_P(SeededHeldValueTest, RecoveryClearsOnceEachSensorHasReportedIt) {
  for (const unsigned seed : list_seeds(kSeedCount)) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    SlowSensorScenario scenario(seed);
    scenario.reduce_common_error();
    std::vector<Id>& slow_ids = scenario.slow_sensor_ids;
    std::ranges::shuffle(slow_ids, scenario.choices);
    for (auto count = 6 * (scenario.choices() % 3); count > 0; --count) {
      scenario.set_origins({slow_ids.back()}, grid::Origin::kPseudo);
      slow_ids.pop_back();
    }
    for (const Id id : {scenario.own.head_sensor_id, scenario.own.end_voltmeter_id,
                        scenario.add_flow_sensor(scenario.own.line_ids[15], 0.02)}) {
      if (const auto choice = scenario.choices() % 3; choice == 0) {
        slow_ids.push_back(id);
      } else if (choice == 1) {
        scenario.set_origins({id}, std::nullopt);
      }
    }
    // All sensors report the step of the loads.
    scenario.set_levels(scenario.own.load_ids, 1.25);
    ASSERT_TRUE(scenario.evaluate_snapshot(scenario.kind));
    ASSERT_TRUE(scenario.evaluate_slow_snapshots(1 + (scenario.choices() % 3)));
    for (const double level : {1.05, 0.85, 0.7, 0.55, 0.4}) {
      scenario.set_levels(scenario.own.load_ids, level);
      scenario.evaluate_slow_snapshots(1);
    }
    EXPECT_FALSE(scenario.evaluate_slow_snapshots(kReportInterval));
  }
}

TEST_P(SeededHeldValueTest, ValuesFromBeforeTheViolationDoNotClear) {
  unsigned hidden_count = 0;
  for (const unsigned seed : list_seeds(kSeedCount)) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    SlowSensorScenario scenario(seed);
    const std::vector fast_ids{scenario.own.head_sensor_id, scenario.own.end_voltmeter_id,
                               scenario.add_flow_sensor(scenario.own.line_ids[15], 0.02)};
    if (scenario.choices() % 2 == 0) {
      scenario.slow_sensor_ids.push_back(scenario.add_voltmeter(scenario.own.node_ids[30]));
    }
    scenario.set_levels(scenario.own.load_ids, std::uniform_real_distribution(0.3, 0.6)(scenario.choices));
    ASSERT_FALSE(scenario.evaluate_snapshot(scenario.kind));
    scenario.set_origins(scenario.slow_sensor_ids, grid::Origin::kHeld);
    scenario.set_levels(scenario.own.load_ids, std::uniform_real_distribution(0.9, 1.3)(scenario.choices));
    if (!scenario.evaluate_snapshot(scenario.kind)) {
      continue;
    }
    scenario.reduce_common_error();
    scenario.set_origins(fast_ids, std::nullopt);
    EXPECT_TRUE(scenario.evaluate_snapshot(scenario.kind));
    hidden_count += AlarmScenario::has_active_alarm(scenario.state_without_causes, scenario.kind) ? 0 : 1;
    // The slow sensors alone show the recovery.
    scenario.set_levels(scenario.own.load_ids, 0.25);
    EXPECT_FALSE(scenario.evaluate_slow_snapshots(kReportInterval + 1));
  }
  EXPECT_GT(hidden_count, kSeedCount / kPartCount / 3);
}

// The meters show a violation against pseudo flows and a pseudo voltage. Returns whether it has raised an alarm.
bool raise_alarm_against_pseudo_values(unsigned seed, SlowSensorScenario& scenario) {
  const auto draw_number = [&](double low, double high) {
    return std::uniform_real_distribution(low, high)(scenario.choices);
  };
  const double factor = draw_number(0.1, 0.6);
  for (const int line_index : {0, 2, 8, 15}) {
    const Id id = line_index == 0 ? scenario.own.head_sensor_id
                                  : scenario.add_flow_sensor(scenario.own.line_ids[line_index], 0.02);
    scenario.sigmas[id] = std::pow(10, draw_number(-2, -0.3));
    scenario.pseudo_flow_factors[id] = factor;
    scenario.set_origins({id}, draw_number(0, 1) < 0.6 ? std::optional(grid::Origin::kPseudo) : std::nullopt);
  }
  scenario.set_origins({scenario.own.end_voltmeter_id}, grid::Origin::kPseudo);
  const double meter_factor = draw_number(1, 8);
  const double unmetered_share = draw_number(-0.3, 0.3);
  for (const Id id : scenario.own.meter_ids) {
    scenario.sigmas[id] *= meter_factor;
    if (draw_number(0, 1) < unmetered_share) {
      std::erase(scenario.slow_sensor_ids, id);
      scenario.set_origins({id}, seed % 4 < 2 ? std::optional(grid::Origin::kPseudo) : std::nullopt);
    }
  }
  scenario.set_levels(scenario.own.load_ids, draw_number(0.95, 1.3));
  return scenario.evaluate_snapshot(scenario.kind);
}

TEST_P(SeededHeldValueTest, HoldingTheMetersThatContradictPseudoValuesDoesNotClear) {
  unsigned hidden_count = 0;
  for (const unsigned seed : list_seeds(5 * kSeedCount)) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    SlowSensorScenario scenario(seed);
    if (raise_alarm_against_pseudo_values(seed, scenario)) {
      scenario.set_origins(scenario.slow_sensor_ids, grid::Origin::kHeld);
      EXPECT_TRUE(scenario.evaluate_snapshot(scenario.kind));
      hidden_count += AlarmScenario::has_active_alarm(scenario.state_without_causes, scenario.kind) ? 0 : 1;
    }
  }
  EXPECT_GT(hidden_count, kSeedCount / kPartCount / 2);
}

TEST(HeldValueTest, ShiftThatTheViolationHadTooDoesNotHideIt) {
  constexpr unsigned kSeed = 4528;
  SlowSensorScenario scenario(kSeed);
  ASSERT_TRUE(raise_alarm_against_pseudo_values(kSeed, scenario));
  scenario.set_origins(scenario.slow_sensor_ids, grid::Origin::kHeld);
  const bool is_active = scenario.evaluate_snapshot(scenario.kind);
  ASSERT_GT(scenario.true_excesses[OVERLOAD], 0);
  EXPECT_TRUE(is_active);
}

}  // namespace
}  // namespace gridse::alarms
