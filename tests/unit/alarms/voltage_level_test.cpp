// Alarms whose buses are far from the only voltmeter, so that their margins exceed their normal distance from the
// limit.

#include <gtest/gtest.h>

#include "alarm_scenario.h"

namespace gridse::alarms {
namespace {

// A chain of lines to one unmetered load.
class ChainScenario : public AlarmScenario {
 public:
  ChainScenario(double load_power, bool is_voltmeter_at_end) : AlarmScenario(std::mt19937(1)) {
    own.node_ids = {add_node(20e3)};
    network.sources.push_back({.id = 100'000, .node = own.node_ids[0], .u_ref = 1});
    for (int index = 0; index < 4; ++index) {
      own.node_ids.push_back(add_node(20e3));
      cable_id = add_line(own.node_ids[index], own.node_ids.back(), 8);
    }
    add_metered_load(own.node_ids.back(), load_power);
    remove_last_sensor();
    voltmeter_id = add_voltmeter(own.node_ids[is_voltmeter_at_end ? 4 : 0]);
  }

  // Returns whether an alarm of `kind` is active.
  bool evaluate_source_voltage(double u_ref, Kind kind) {
    network.sources[0].u_ref = u_ref;
    return evaluate_snapshot(kind);
  }

  Id voltmeter_id = 0;
};

struct LevelCase {
  Kind kind = UNDERVOLTAGE;
  bool is_voltmeter_at_end = false;
  double violating_u_ref = 0;
  double normal_u_ref = 0;
};

class VoltageLevelTest : public testing::TestWithParam<LevelCase> {
 public:
  ChainScenario scenario{1e6, GetParam().is_voltmeter_at_end};
};

INSTANTIATE_TEST_SUITE_P(Case, VoltageLevelTest,
                         testing::Values(LevelCase{UNDERVOLTAGE, false, 0.8, 1},
                                         LevelCase{UNDERVOLTAGE, true, 0.8, 0.985},
                                         LevelCase{OVERVOLTAGE, false, 1.2, 1.035},
                                         LevelCase{OVERVOLTAGE, true, 1.2, 1.03}));

TEST_P(VoltageLevelTest, UncertainBusesLeaveWithTheVoltmeter) {
  const auto [kind, is_at_end, violating_u_ref, normal_u_ref] = GetParam();
  ASSERT_TRUE(scenario.evaluate_source_voltage(violating_u_ref, kind));
  EXPECT_FALSE(scenario.evaluate_source_voltage(normal_u_ref, kind));
  ASSERT_EQ(scenario.state.cleared_alarms_size(), 1);
  EXPECT_TRUE(scenario.state.cleared_alarms(0).has_uncertain_recovery());
}

TEST_P(VoltageLevelTest, PseudoValueOfTheVoltmeterDoesNotClear) {
  const auto [kind, is_at_end, violating_u_ref, normal_u_ref] = GetParam();
  ASSERT_TRUE(scenario.evaluate_source_voltage(violating_u_ref, kind));
  scenario.set_origins({scenario.voltmeter_id}, grid::Origin::kPseudo);
  for (int snapshot = 0; snapshot < 3; ++snapshot) {
    EXPECT_TRUE(scenario.evaluate_source_voltage(violating_u_ref, kind));
  }
}

TEST(UncertainBusTest, StaysWhileItsEstimateIsBeyondTheLimit) {
  ChainScenario scenario(1e6, /*is_voltmeter_at_end=*/false);
  ASSERT_TRUE(scenario.evaluate_source_voltage(0.8, UNDERVOLTAGE));
  EXPECT_TRUE(scenario.evaluate_source_voltage(0.962, UNDERVOLTAGE));
  EXPECT_FALSE(scenario.evaluate_source_voltage(1, UNDERVOLTAGE));
}

TEST(UncertainBusTest, RecoveryByTheWholeMarginIsCertain) {
  ChainScenario scenario(2e5, /*is_voltmeter_at_end=*/false);
  ASSERT_TRUE(scenario.evaluate_source_voltage(0.8, UNDERVOLTAGE));
  ASSERT_FALSE(scenario.evaluate_source_voltage(1, UNDERVOLTAGE));
  EXPECT_FALSE(scenario.state.cleared_alarms(0).has_uncertain_recovery());
}

}  // namespace
}  // namespace gridse::alarms
