#include <gmock/gmock.h>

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

TEST(AddedAreaTest, SubscriptionPassesAnEstimateFromBeforeTheArea) {
  SubstationCluster service;
  service.start_substations(SubstationCluster::make_network({0}));
  const std::string target = fmt::format("/v1/events?values=true&after={}&area=", service.publish_snapshots(1) - 1);
  service.activate_model(SubstationCluster::make_network({0, 1}));
  const auto snapshot_id = service.publish_snapshots(2);

  const Exchange& added_area = service.start_request({.target = target + "1"}, 0);
  const Exchange& unknown_area = service.start_request({.target = target + "2"}, 0);
  service.publish_snapshots(1);
  EXPECT_THAT(added_area.body, testing::HasSubstr(fmt::format("id: {}\n", snapshot_id)));
  EXPECT_FALSE(added_area.is_finished);
  EXPECT_THAT(unknown_area.body, testing::HasSubstr("area 2 does not exist"));
}

}  // namespace
}  // namespace gridse::api
