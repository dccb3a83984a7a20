#include "unit/api/substation_cluster.h"

namespace gridse::api {
namespace {

TEST(AddedAreaTest, AllowAbsentPassesAnEstimateFromBeforeTheArea) {
  SubstationCluster service;
  service.start_substations(SubstationCluster::make_network({0}));
  const std::string target = fmt::format("/v1/estimates/{}?area=", service.publish_snapshots(1));
  service.activate_model(SubstationCluster::make_network({0, 1}));
  service.publish_snapshots(2);

  EXPECT_EQ(service.send_request({.target = target + "1&allow_absent=true"}).status, 200);
  EXPECT_EQ(service.send_request({.target = target + "1"}).status, 404);
  EXPECT_EQ(service.send_request({.target = target + "2&allow_absent=true"}).status, 404);
}

}  // namespace
}  // namespace gridse::api
