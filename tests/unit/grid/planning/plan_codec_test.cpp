#include "grid/planning/plan_codec.h"

#include <gmock/gmock.h>

#include "common/input_error.h"
#include "grid/planning/feeder_plan.pb.h"
#include "grid/planning/planner.h"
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

}  // namespace
}  // namespace gridse::grid::planning_test
