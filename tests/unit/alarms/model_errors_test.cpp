// A violation that an error of the model causes, and that only some sensors show. A power flow is the truth.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "alarm_scenario.h"

namespace gridse::alarms {
namespace {

struct ModelErrorScenario : AlarmScenario {
  using AlarmScenario::AlarmScenario;

  // `power` is the reactive power that it produces, in var.
  void add_misreported_shunt(double power, bool reported_status) {
    network.shunts.push_back({.id = 100'000, .node = own.node_ids[30], .status = reported_status, .b1 = power / 4e8});
    modify_true_network = [=, this](grid::Network& actual) { actual.shunts[0].status = reported_status != has_error; };
    witness_ids = {own.head_sensor_id, own.end_voltmeter_id, add_voltmeter(own.node_ids[20]),
                   add_voltmeter(own.node_ids[30]), add_flow_sensor(own.line_ids[5], 0.02)};
  }

  void set_error(std::function<void(grid::Network&)> apply_error) {
    modify_true_network = [this, apply_error = std::move(apply_error)](grid::Network& actual) {
      if (has_error) {
        apply_error(actual);
      }
    };
  }

  void close_parallel_line() {
    get_line(parallel_id).from_status = true;
    witness_ids = {add_flow_sensor(cable_id, 0.01), add_flow_sensor(parallel_id, 0.01)};
  }

  bool has_error = true;
  // The sensors that show the error.
  std::vector<Id> witness_ids;
};

// Each `size` is between 0 and 1.
void add_connected_capacitor(ModelErrorScenario& scenario, double size) {
  scenario.network.sources[0].u_ref = 1.03;
  scenario.set_levels(scenario.own.load_ids, 0.1);
  scenario.add_misreported_shunt(4e6 + (size * 2e6), false);
}

void add_disconnected_capacitor(ModelErrorScenario& scenario, double size) {
  scenario.add_misreported_shunt(3e6 + (size * 2e6), true);
}

void add_connected_reactor(ModelErrorScenario& scenario, double size) {
  scenario.set_levels(scenario.own.load_ids, 0.55);
  scenario.add_misreported_shunt(-2.3e6 - (size * 2e6), false);
}

void add_wrong_parallel_tap(ModelErrorScenario& scenario, double size) {
  scenario.add_transformer_load(240e3);
  std::vector<grid::Transformer>& transformers = scenario.network.transformers;
  transformers[0].tap_min = -4;
  transformers[0].tap_max = 4;
  transformers[0].tap_size = 500;
  transformers.push_back(transformers[0]);
  transformers[1].id = 100'000;
  scenario.set_error([=](grid::Network& actual) { actual.transformers[0].tap_pos = size < 0.5 ? -3 : 3; });
  scenario.witness_ids = {scenario.add_flow_sensor(transformers[0].id, 0.001),
                          scenario.add_flow_sensor(transformers[1].id, 0.001),
                          scenario.add_voltmeter(transformers[0].to_node)};
  scenario.set_levels(scenario.own.load_ids, 0.3);
}

void add_wrong_parallel_impedance(ModelErrorScenario& scenario, double size) {
  scenario.close_parallel_line();
  scenario.set_levels(scenario.own.load_ids, 1.12);
  scenario.set_error([=, id = scenario.parallel_id](grid::Network& actual) {
    grid::Line& line = *std::ranges::find(actual.lines, id, &grid::Line::id);
    line.r1 *= 2.4 + (1.5 * size);
    line.x1 *= 2.4 + (1.5 * size);
  });
}

void add_open_parallel_line(ModelErrorScenario& scenario, double size) {
  scenario.close_parallel_line();
  scenario.set_levels(scenario.own.load_ids, 0.85 + (0.4 * size));
  scenario.set_error([id = scenario.parallel_id](grid::Network& actual) {
    std::ranges::find(actual.lines, id, &grid::Line::id)->from_status = false;
  });
}

void add_connected_load(ModelErrorScenario& scenario, double size) {
  scenario.set_levels(scenario.own.load_ids, 0.62);
  const Id load_id = scenario.add_metered_load(scenario.own.node_ids[20], 0.7e6 + (size * 2e6)).first;
  scenario.network.sym_loads.back().status = false;
  scenario.modify_true_network = [=, &scenario](grid::Network& actual) {
    actual.sym_loads.back().status = true;
    scenario.set_levels({load_id}, scenario.has_error ? 1 : 0);
  };
  scenario.witness_ids = {scenario.own.head_sensor_id, scenario.add_flow_sensor(scenario.cable_id, 0.01),
                          scenario.add_flow_sensor(scenario.own.line_ids[1], 0.01)};
}

// Replaces the readings of the witnesses, one by one or at once, until the alarm clears.
bool clears_during_violation(ModelErrorScenario& scenario, std::mt19937& generator, Kind kind) {
  const bool is_gradual = generator() % 2 == 0;
  for (const Id id : scenario.witness_ids) {
    scenario.set_origins({id}, generator() % 2 == 0 ? std::optional(grid::Origin::kPseudo) : std::nullopt);
    if ((is_gradual || id == scenario.witness_ids.back()) && !scenario.evaluate_snapshot(kind)) {
      return scenario.true_excesses.at(kind) >= 0;
    }
  }
  return false;
}

struct ModelError {
  const char* name;
  Kind kind;
  void (*add_error)(ModelErrorScenario&, double);

  friend std::ostream& operator<<(std::ostream& stream, const ModelError& error) { return stream << error.name; }
};

class ModelErrorTest : public testing::TestWithParam<ModelError> {
 public:
  static constexpr unsigned kSeedCount = 60;

  // Calls `check_scenario` for each seed that raises the alarm.
  static void visit_alarmed_scenarios(const std::function<void(ModelErrorScenario&, std::mt19937&)>& check_scenario) {
    unsigned alarm_count = 0;
    for (unsigned seed = 0; seed < kSeedCount; ++seed) {
      SCOPED_TRACE(fmt::format("seed={}", seed));
      std::mt19937 generator(~seed);
      ModelErrorScenario scenario(seed, GetParam().kind == OVERLOAD ? 0.1 : 1.6);
      GetParam().add_error(scenario, std::uniform_real_distribution()(generator));
      std::vector<Id> meter_ids;
      std::ranges::sample(scenario.own.meter_ids, std::back_inserter(meter_ids), 3 * (seed % 3), generator);
      scenario.set_origins(meter_ids, grid::Origin::kPseudo);
      if (scenario.evaluate_snapshot(GetParam().kind)) {
        ++alarm_count;
        check_scenario(scenario, generator);
      }
    }
    EXPECT_GT(alarm_count, kSeedCount / 3);
  }
};

TEST_P(ModelErrorTest, AlarmOutlastsTheSensorsThatShowTheError) {
  const Kind kind = GetParam().kind;
  unsigned hidden_count = 0;
  visit_alarmed_scenarios([&](ModelErrorScenario& scenario, std::mt19937& generator) {
    std::ranges::shuffle(scenario.witness_ids, generator);
    EXPECT_FALSE(clears_during_violation(scenario, generator, kind));
    if (!AlarmScenario::has_active_alarm(scenario.state, kind)) {
      return;
    }
    hidden_count += AlarmScenario::has_active_alarm(scenario.state_without_causes, kind) ? 0 : 1;
  });
  EXPECT_GT(hidden_count, kSeedCount / 6);
}

TEST_P(ModelErrorTest, RepairClearsTheAlarm) {
  const Kind kind = GetParam().kind;
  unsigned cleared_count = 0;
  visit_alarmed_scenarios([&](ModelErrorScenario& scenario, std::mt19937& generator) {
    if (generator() % 2 == 0) {
      scenario.set_origins({scenario.witness_ids.back()}, std::nullopt);
    }
    scenario.has_error = false;
    const bool is_active = scenario.evaluate_snapshot(kind);
    EXPECT_EQ(is_active, AlarmScenario::has_active_alarm(scenario.state_without_causes, kind));
    cleared_count += is_active ? 0 : 1;
  });
  EXPECT_GT(cleared_count, kSeedCount / 6);
}

using UnmeteredModelErrorTest = SeedPartTest;
INSTANTIATE_TEST_SUITE_P(Part, UnmeteredModelErrorTest, testing::Range(0U, SeedPartTest::kPartCount));

TEST_P(UnmeteredModelErrorTest, AlarmOutlastsTheSensorsThatShowAShunt) {
  int wrong_clear_count = 0;
  for (const unsigned seed : list_seeds(300)) {
    std::mt19937 generator(~seed);
    ModelErrorScenario scenario(seed, 1.6);
    add_connected_capacitor(scenario, std::uniform_real_distribution()(generator));
    std::vector<Id> meter_ids;
    std::ranges::sample(scenario.own.meter_ids, std::back_inserter(meter_ids), 3 * (seed % 3), generator);
    scenario.set_origins(meter_ids, std::nullopt);
    if (scenario.evaluate_snapshot(OVERVOLTAGE)) {
      std::ranges::shuffle(scenario.witness_ids, generator);
      scenario.witness_ids.insert(scenario.witness_ids.begin(), scenario.own.meter_ids[generator() % 32]);
      wrong_clear_count += clears_during_violation(scenario, generator, OVERVOLTAGE) ? 1 : 0;
    }
  }
  EXPECT_EQ(wrong_clear_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Errors, ModelErrorTest,
                         testing::Values(ModelError{"ConnectedCapacitor", OVERVOLTAGE, add_connected_capacitor},
                                         ModelError{"DisconnectedCapacitor", UNDERVOLTAGE, add_disconnected_capacitor},
                                         ModelError{"ConnectedReactor", OVERLOAD, add_connected_reactor},
                                         ModelError{"ParallelTap", OVERLOAD, add_wrong_parallel_tap},
                                         ModelError{"ParallelImpedance", OVERLOAD, add_wrong_parallel_impedance},
                                         ModelError{"OpenParallelLine", OVERLOAD, add_open_parallel_line},
                                         ModelError{"ConnectedLoad", OVERLOAD, add_connected_load}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace gridse::alarms
