// Activations and lost readings in a substation with one short feeder, where each load has a large share of the flow.

#include <gtest/gtest.h>

#include "alarm_scenario.h"

namespace gridse::alarms {
namespace {

class ShortFeederScenario : public AlarmScenario {
 public:
  explicit ShortFeederScenario(unsigned seed = 1) : AlarmScenario(std::mt19937(seed)), primary_id_(add_node(110e3)) {
    network.sources.push_back({.id = 100'000, .node = primary_id_, .u_ref = 1});
    own.node_ids = {add_busbar()};
    for (const Id node_id : {primary_id_, own.node_ids[0]}) {
      sigmas[add_voltmeter(node_id)] = 0.001;
    }
  }

  // Adds a transformer from the source, and returns the ID of its 20 kV node.
  Id add_busbar() {
    const Id node_id = add_node(20e3);
    network.transformers.push_back({.id = 100'000 + node_id,
                                    .from_node = primary_id_,
                                    .to_node = node_id,
                                    .u1 = 110e3,
                                    .u2 = 20e3,
                                    .sn = 40e6,
                                    .uk = 0.06,
                                    .pk = 1e5,
                                    .tap_min = -5,
                                    .tap_max = 5,
                                    .tap_size = 1375});
    return node_id;
  }

  void extend_feeder(double length_km) {
    const Id from_node = own.node_ids.back();
    own.node_ids.push_back(add_node(20e3));
    own.line_ids.push_back(add_line(from_node, own.node_ids.back(), length_km));
    cable_id = own.line_ids[0];
  }

  // Adds ten loads of 250 kW. Those at `unmetered_indices` have no reading.
  void add_loads(const std::set<int>& unmetered_indices) {
    for (int index = 0; index < 10; ++index) {
      extend_feeder(3.3);
      const auto [load_id, meter_id] = add_metered_load(own.node_ids.back(), 250e3);
      own.load_ids.push_back(load_id);
      if (unmetered_indices.contains(index)) {
        remove_last_sensor();
      } else {
        own.meter_ids.push_back(meter_id);
      }
    }
  }

  // Adds a cable with a flow sensor, and a metered load behind it. Returns the sensor's ID.
  Id add_measured_cable(double rated_current, double load_power) {
    extend_feeder(1);
    get_line(cable_id).i_n = rated_current;
    extend_feeder(1);
    add_metered_load(own.node_ids.back(), load_power);
    return add_flow_sensor(cable_id, 0.02);
  }

  void activate_scaled_powers(double factor) {
    for (grid::SymLoadOrGenerator& load : network.sym_loads) {
      load.p_specified = factor * load.p_specified.value_or(0);
      load.q_specified = factor * load.q_specified.value_or(0);
    }
  }

  // Returns whether an undervoltage alarm is active.
  bool evaluate_load_level(double level) {
    set_levels(own.load_ids, level);
    return evaluate_snapshot(UNDERVOLTAGE);
  }

 private:
  Id primary_id_;
};

class ShortFeederTest : public testing::Test, public ShortFeederScenario {};

TEST_F(ShortFeederTest, ActivationThatHalvesThePowersHidesNoRecovery) {
  add_loads({1, 3, 5, 7, 9});
  ASSERT_TRUE(evaluate_load_level(3.5));
  activate_scaled_powers(0.5);
  ASSERT_TRUE(evaluate_load_level(3.5));
  EXPECT_FALSE(evaluate_load_level(1));
}

TEST_F(ShortFeederTest, LossAtAnActivationOfSmallerPowersDoesNotClear) {
  add_loads({3, 7});
  ASSERT_TRUE(evaluate_load_level(3));
  activate_scaled_powers(0.001);
  set_origins(own.meter_ids, std::nullopt);
  EXPECT_TRUE(evaluate_load_level(3));
  EXPECT_TRUE(evaluate_load_level(3));
  EXPECT_FALSE(has_active_alarm(state_without_causes, UNDERVOLTAGE));
}

TEST_F(ShortFeederTest, RedundantLossAfterARollbackOfSmallerPowersHidesNoRecovery) {
  add_loads({3, 7});
  sigmas[add_voltmeter(own.node_ids.back())] = 0.001;
  ASSERT_TRUE(evaluate_load_level(3));
  for (const double factor : {0.001, 1000.0}) {
    activate_scaled_powers(factor);
    ASSERT_TRUE(evaluate_load_level(3));
  }
  set_origins({own.meter_ids[0]}, std::nullopt);
  ASSERT_TRUE(evaluate_load_level(3));
  EXPECT_FALSE(evaluate_load_level(1));
}

TEST_F(ShortFeederTest, RollbackDuringALossHidesNoLaterRecovery) {
  add_loads({3, 7});
  ASSERT_TRUE(evaluate_load_level(3));
  activate_scaled_powers(3);
  ASSERT_TRUE(evaluate_load_level(3));
  activate_scaled_powers(1.0 / 3);
  set_origins(own.meter_ids, std::nullopt);
  ASSERT_TRUE(evaluate_load_level(3));
  set_origins(own.meter_ids, grid::Origin::kMeasured);
  ASSERT_TRUE(evaluate_load_level(3));
  EXPECT_FALSE(evaluate_load_level(1));
}

TEST_F(ShortFeederTest, LossOfTheSensorOfACirculatingCurrentDoesNotClear) {
  const Id sensor_id = add_measured_cable(200, 1.2e6);
  const Id second_busbar_id = add_busbar();
  add_line(own.node_ids.back(), second_busbar_id, 1);
  const Id neighbor_id = add_node(20e3);
  add_line(own.node_ids[0], neighbor_id, 1);
  for (const auto& [node_id, power] : {std::pair(second_busbar_id, 2.2e6), {neighbor_id, 3e6}}) {
    add_metered_load(node_id, power);
    remove_last_sensor();
  }
  modify_true_network = [](grid::Network& actual) { actual.transformers[1].tap_pos = 3; };
  ASSERT_TRUE(evaluate_snapshot());
  set_origins({sensor_id}, std::nullopt);
  EXPECT_TRUE(evaluate_snapshot());
}

// The parameter scales the default tolerances of resistances, impedances, ratios and instruments.
using ShortFeederShuntTest = testing::TestWithParam<double>;

INSTANTIATE_TEST_SUITE_P(ToleranceFactor, ShortFeederShuntTest, testing::Values(1, 0.3));

TEST_P(ShortFeederShuntTest, LossOfTheSensorThatShowsACapacitorDoesNotClear) {
  using enum grid::Tolerance;
  int wrong_clear_count = 0;
  for (unsigned seed = 0; seed < 300; ++seed) {
    ShortFeederScenario scenario(seed);
    // The true current is above 70 A in every snapshot.
    const Id sensor_id = scenario.add_measured_cable(60, 6e5 + (1e5 * (seed % 6)));
    scenario.sigmas[scenario.add_voltmeter(scenario.own.node_ids.back())] = 0.003;
    for (const grid::Tolerance kind : {kResistance, kImpedance, kRatio, kInstrument}) {
      auto& tolerance = scenario.network.tolerances.at(static_cast<std::size_t>(kind));
      tolerance = GetParam() * tolerance.value_or(0);
    }
    scenario.modify_true_network = [](grid::Network& actual) { actual.shunts[0].status = true; };
    scenario.network.shunts.push_back(
        {.id = 200'000, .node = scenario.own.node_ids.back(), .status = false, .b1 = (2.8e6 + (2e3 * seed)) / 4e8});
    ASSERT_TRUE(scenario.evaluate_snapshot());
    scenario.set_origins({sensor_id}, std::nullopt);
    bool is_active = true;
    for (int snapshot = 0; snapshot < 10 && is_active; ++snapshot) {
      is_active = scenario.evaluate_snapshot();
    }
    wrong_clear_count += is_active ? 0 : 1;
  }
  EXPECT_EQ(wrong_clear_count, 0);
}

}  // namespace
}  // namespace gridse::alarms
