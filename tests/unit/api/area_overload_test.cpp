// The gateways of one area among two are slow.

#include "unit/api/substation_cluster.h"

namespace gridse::api {
namespace {

class AreaOverloadTest : public testing::Test, public SubstationCluster {
 protected:
  // Follows the events of `filter` on both gateways of area 1.
  void read_through_slow_gateways(const std::string& filter) {
    cluster = protocol::describe_test_cluster(protocol::kDefaultPeriod, 3, /*gateway_count=*/4);
    start_substations(make_network({0, 1, 2, 3}), 2 * kSubstationBusCount);
    for (const int gateway : {2, 3}) {
      start_request({.target = "/v1/events?values=true" + filter}, gateway);
    }
    publish_snapshots(2);
    simulation.get_fault_model().get_compute_duration = [](const std::string& name) {
      return Duration(name == "gateway-2" || name == "gateway-3" ? 800 : 1);
    };
    publish_snapshots(12);
  }

  bool has_stale_zone(int area) {
    return send_request({.target = fmt::format("/v1/estimates/latest?table=zones&area={}", area)})
               .body.find("\"stale\"") != std::string::npos;
  }
};

TEST_F(AreaOverloadTest, OnlyTheAreaOfTheSlowGatewaysIsShed) {
  read_through_slow_gateways("&area=1");
  EXPECT_FALSE(has_stale_zone(0));
  EXPECT_TRUE(has_stale_zone(1));
  EXPECT_THAT(get_json("/v1/status").at("problems").dump(), testing::HasSubstr("gateways are late: 1"));
}

TEST_F(AreaOverloadTest, ReaderOfOtherAreasCausesNoShedding) {
  read_through_slow_gateways("");
  EXPECT_FALSE(has_stale_zone(0));
  EXPECT_FALSE(has_stale_zone(1));
}

}  // namespace
}  // namespace gridse::api
