// A point map keeps the model of its IDs when it is copied or activated again after a renumbering.

#include <boost/algorithm/string/replace.hpp>

#include "unit/api/telemetry_site.h"

namespace gridse::api {
namespace {

class PointMapCopyTest : public TelemetrySiteTest {
 protected:
  PointMapCopyTest() {
    model["gridse"]["names"] = {{"22", "north"}, {"23", "south"}};
    start_site("meters/a#load,22,kW,900");
  }

  void exchange_sensor_ids() {
    std::swap(model["data"]["sym_power_sensor"][1]["id"], model["data"]["sym_power_sensor"][2]["id"]);
    model["gridse"]["names"] = {{"23", "north"}, {"22", "south"}};
    activate_model(model);
    run_until_settled();
  }

  void expect_reading_at_north(int power) {
    publish_timed("a", {{"load", power}});
    expect_power(kSecondLoadMeter, power);
    expect_power(kLoadMeter, std::nullopt);
  }
};

TEST_F(PointMapCopyTest, CopyOfAGatewaysOwnMapKeepsItsElementsAndAnEditHasTheActiveIds) {
  exchange_sensor_ids();
  write_own_file("points.csv", point_map);
  restart_both_gateways();
  expect_reading_at_north(100);
  write_own_file("points.csv", boost::replace_first_copy(point_map, "load,22", "load,23"));
  restart_both_gateways();
  expect_reading_at_north(200);
}

TEST_F(PointMapCopyTest, ActivationOfAnUnchangedMapIsRefusedAfterItsRowsHaveMoved) {
  const auto expect_refusal = [this] {
    const Exchange& exchange = post_files();
    EXPECT_EQ(exchange.status, 400);
    EXPECT_THAT(exchange.body, testing::HasSubstr("the point map is unchanged"));
  };
  const Json first_model = model;
  exchange_sensor_ids();
  expect_refusal();
  boost::replace_first(point_map, "load,22", "load,23");
  activate_files();
  expect_reading_at_north(100);
  activate_model(model);
  activate_files();
  activate_model(first_model);
  expect_refusal();
}

}  // namespace
}  // namespace gridse::api
