// Activations that move the telemetry to other gateways.

#include "unit/api/telemetry_site.h"

namespace gridse::api {
namespace {

// Only gateway-0 connects, and holds a value that the broker has not retained.
class TelemetryHandoverTest : public TelemetrySiteTest {
 protected:
  TelemetryHandoverTest() {
    start_site("meters/a#load,22,kW,900");
    publish_timed("a", {{"load", 300}}, /*is_retained=*/false, -kPeriod);
    select_gateway(0);
    activate_files();
    run_until_settled();
    expect_power(kLoadMeter, 300);
  }

  void select_gateway(int gateway) { config = fmt::format("gateways = ['gateway-{}']\n{}", gateway, kConfig); }
};

TEST_F(TelemetryHandoverTest, SuccessorHasTheHeldValueInEverySnapshot) {
  for (const int gateway : {1, 0}) {
    select_gateway(gateway);
    EXPECT_EQ(post_files().status, 200);
    for (int count = 0; count < 4; ++count) expect_power(kLoadMeter, 300);
    EXPECT_FALSE(get_telemetry(1 - gateway).at("active"));
  }
}

TEST_F(TelemetryHandoverTest, SuccessorThatLoadsLateCopiesFromTheStoppedGateway) {
  get_gateway(1).pause();
  select_gateway(1);
  activate_files();
  ASSERT_FALSE(get_telemetry(0).at("active"));
  get_gateway(1).resume();
  run_until_settled();
  expect_power(kLoadMeter, 300);
}

}  // namespace
}  // namespace gridse::api
