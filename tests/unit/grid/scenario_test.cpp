#include "grid/scenario.h"

#include "grid/network_json.h"
#include "unit/grid/sample_network.h"

namespace gridse::grid {
namespace {

using enum Component;

std::vector<Scenario> parse_data(std::string_view data, std::string_view attributes = "{}") {
  return parse_scenarios(make_update_dataset(data, attributes), parse_network(kSampleNetwork));
}

TEST(Scenario, RoundTrips) {
  const std::vector<Scenario> scenarios = {
      {.sensors = {{30, kSymVoltageSensor, {{{1e4, 0.1}}}}, {33, kSymPowerSensor, {{{1, 2}, 3}}}}},
      {},
      {.sensors = {{31, kSymVoltageSensor, {{{1e4, std::nullopt}, 5}}}},
       .topology_change = {{.id = 13, .component = kTransformer, .tap_pos = 20},
                           {.id = 20, .component = kShunt, .statuses = {false}, .b1 = 0.5}}},
  };
  EXPECT_EQ(parse_scenarios(format_scenarios(scenarios), parse_network(kSampleNetwork)), scenarios);
}

TEST(Scenario, ReadsUpdatesWithoutIdsAndIgnoresPowerFlowSettings) {
  const Scenario expected{.sensors = {{30, kSymVoltageSensor}, {31, kSymVoltageSensor, {{.sigma = 2}}}},
                          .topology_change = {{10, kLine, {std::nullopt, true}}}};
  EXPECT_THAT(
      parse_data(R"({"line": [{"to_status": 1}], "sym_load": [[5]], "sym_voltage_sensor": [{}, {"u_sigma": 2}]})",
                 R"({"sym_load": ["p_specified"]})"),
      testing::ElementsAre(expected));
}

TEST(Scenario, OrdersSensorsByIndex) {
  EXPECT_EQ(parse_data(R"({"sym_voltage_sensor": [{"id": 31, "u_sigma": 2}, {"id": 30}]})"),
            parse_data(R"({"sym_voltage_sensor": [{}, {"u_sigma": 2}]})"));
}

TEST(Scenario, NamesTheScenarioOfAViolation) {
  EXPECT_THAT([] { parse_data(R"([{}, {"sym_power_sensor": [{"id": 99}]}])"); },
              throws_input_error("scenario 1: sym_power_sensor 99: id: unknown"));
  EXPECT_THAT([] { parse_data("[7]"); }, throws_input_error("scenario 0: update: expected an object"));
}

}  // namespace
}  // namespace gridse::grid
