#include "grid/planning/plan_codec.h"

#include <gmock/gmock.h>

#include "common/input_error.h"
#include "grid/planning/feeder_plan.pb.h"
#include "grid/planning/planner.h"
#include "grid/planning/planning_model.h"
#include "grid/planning/planning_model.pb.h"
#include "unit/grid/planning/test_networks.h"

namespace gridse::grid::planning_test {
namespace {

struct PlanCodecTest : testing::Test {
  PlanCodecTest() {
    NetworkBuilder builder;
    builder.add_sensor(Component::kSymVoltageSensor, builder.add_chain(builder.add_node(), 1).back());
    message.ParseFromString(encode_feeder_plan(*plan_network(builder.network).feeders.at(0).plan));
  }

  stored::ZonePlan& get_zone() { return *message.mutable_zones(0); }

  void expect_refusal(const std::string& text) {
    EXPECT_THAT([&] { decode_feeder_plan(message.SerializeAsString()); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(text)));
  }

  stored::FeederPlan message;
};

TEST_F(PlanCodecTest, RefusesNewerVersion) {
  message.set_format_version(2);
  expect_refusal("format_version 2");
}

TEST_F(PlanCodecTest, RefusesEmptyAndTruncatedBytes) {
  EXPECT_THROW(decode_feeder_plan(""), InputError);
  EXPECT_THROW(decode_feeder_plan(message.SerializeAsString().substr(0, 40)), InputError);
}

TEST_F(PlanCodecTest, RefusesColumnOfWrongLength) {
  get_zone().add_node_u_rated(400);
  expect_refusal("column of 3 values");
  get_zone().clear_node_u_rated();
  expect_refusal("column of 0 values");
}

TEST_F(PlanCodecTest, RefusesIndexOutOfRange) {
  get_zone().set_sensor_object(0, 2);
  expect_refusal("sensor_object is 2");
}

TEST_F(PlanCodecTest, RefusesUnknownEnumerator) {
  get_zone().set_bus_scope(0, 3);
  expect_refusal("bus_scope is 3");
  get_zone().set_bus_scope(0, 256);
  expect_refusal("value 256");
}

using SpecifiedPowers = std::map<Id, std::optional<Complex>>;

SpecifiedPowers list_specified_powers(std::span<const PlanAppliance> appliances) {
  SpecifiedPowers powers;
  for (const PlanAppliance& appliance : appliances) {
    powers[appliance.id] = appliance.specified_power;
  }
  return powers;
}

struct SpecifiedPowerTest : testing::Test {
  Network network{.nodes = {{1, kLowVoltage}},
                  .sources = {{.id = 2, .node = 1}},
                  .sym_loads = {{.id = 3, .node = 1, .p_specified = 2e6, .q_specified = -1e6},
                                {.id = 4, .node = 1, .q_specified = 1e6},
                                {.id = 5, .node = 1, .p_specified = INFINITY}},
                  .asym_generators = {{.id = 6, .node = 1, .p_specified = {1e6, 2e6, 4e6}}}};
  SpecifiedPowers expected{{2, {}}, {3, Complex(2, -1)}, {4, {}}, {5, {}}, {6, Complex(7, 0)}};
};

TEST_F(SpecifiedPowerTest, IsStoredInPlansAndOptional) {
  stored::FeederPlan message;
  message.ParseFromString(encode_feeder_plan(*plan_network(network).feeders.at(0).plan));
  const auto decode_powers = [&] {
    return list_specified_powers(decode_feeder_plan(message.SerializeAsString()).zones.at(0).appliances);
  };
  EXPECT_EQ(decode_powers(), expected);

  message.mutable_zones(0)->clear_appliance_has_specified_power();
  message.mutable_zones(0)->clear_appliance_specified_power();
  expected[3] = expected[6] = std::nullopt;
  EXPECT_EQ(decode_powers(), expected);
}

TEST_F(SpecifiedPowerTest, IsStoredInCompiledModelsAndOptional) {
  std::vector<std::string> chunks;
  encode_planning_model(make_planning_model(network, 10),
                        [&](std::string chunk) { chunks.push_back(std::move(chunk)); });
  const auto decode_powers = [&] {
    return list_specified_powers(
        decode_planning_model([&, index = 0]() mutable { return chunks.at(index++); }).graph.appliances);
  };
  EXPECT_EQ(decode_powers(), expected);

  // The header and the vertices precede the appliances.
  stored::TableChunk appliances;
  appliances.ParseFromString(chunks.at(2));
  appliances.mutable_columns()->RemoveLast();
  chunks[2] = appliances.SerializeAsString();
  expected[3] = expected[6] = std::nullopt;
  EXPECT_EQ(decode_powers(), expected);
}

}  // namespace
}  // namespace gridse::grid::planning_test
