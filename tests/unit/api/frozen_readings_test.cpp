// A sensor stops, and its frames reach some of four gateways. The gateways 0 and 1 are those of the only area.

#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

class FrozenReadingsTest : public testing::TestWithParam<std::pair<int, int>>, public ServiceCluster {
 protected:
  FrozenReadingsTest() {
    cluster = protocol::describe_test_cluster(protocol::kDefaultPeriod, 3, /*gateway_count=*/4);
    start_services(network.get_network());
  }

  // Returns whether the first sensor is frozen in the estimate.
  bool publish_value(double value, const std::vector<int>& receivers) {
    const SnapshotId snapshot_id = begin_snapshot();
    for (const auto& [stream, sensor_ids] : network.get_network().streams) {
      std::vector<grid::SensorUpdate> frame = network.make_frame(stream, snapshot_id);
      if (frame[0].id == sensor_id_) frame[0].phases[0].measured = {value, 0};
      for (const int gateway : receivers) {
        start_request({.method = "POST",
                       .target = fmt::format("/v1/snapshots/{}/streams/{}", snapshot_id, stream),
                       .body = net::share_bytes(grid::encode_binary_frame(frame))},
                      gateway);
      }
    }
    const Json ids = get_json(fmt::format("/v1/estimates/{}/frozen?wait_ms=5000", snapshot_id)).at("frozen").at("id");
    simulation.run_for(Duration(500));
    return std::count(ids.begin(), ids.end(), sensor_id_) > 0;
  }

  // The value changes in every third snapshot, and last to 140.
  void vary_value(const std::vector<int>& receivers) {
    for (int index = 0; index < 13; ++index) {
      EXPECT_FALSE(publish_value(100 + (10 * (index / 3)), receivers));  // NOLINT(bugprone-integer-division)
    }
  }

 private:
  Id sensor_id_ = network.get_network().sensors[0].id;
};

TEST_P(FrozenReadingsTest, GatewaysThatRestartInTurnBeforeTheVerdictReachIt) {
  const auto [first, second] = GetParam();
  vary_value({first, second});
  for (const int gateway : {first, second}) {
    start_gateway(gateway);
    for (int count = 0; count < 4; ++count) EXPECT_FALSE(publish_value(140, {first, second}));
  }
  publish_value(140, {second});
  EXPECT_TRUE(publish_value(140, {second}));
  EXPECT_TRUE(publish_value(140, {first}));
  EXPECT_FALSE(publish_value(150, {second}));
  EXPECT_FALSE(publish_value(150, {first}));
}

TEST_P(FrozenReadingsTest, GatewayOfTheAreaKeepsTheVerdictWhenASourceFailsOverToIt) {
  const int gateway = GetParam().second;
  vary_value({gateway});
  for (int count = 0; count < 8; ++count) EXPECT_FALSE(publish_value(140, {gateway}));
  EXPECT_TRUE(publish_value(140, {gateway}));
  simulation.get_node(fmt::format("gateway-{}", gateway)).kill();
  EXPECT_TRUE(publish_value(140, {0}));
}

INSTANTIATE_TEST_SUITE_P(Gateways, FrozenReadingsTest,
                         testing::Values(std::pair(0, 1), std::pair(0, 3), std::pair(2, 3)));

}  // namespace
}  // namespace gridse::api
