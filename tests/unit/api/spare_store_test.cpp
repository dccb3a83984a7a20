#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

using namespace std::chrono_literals;

// So it survives two further faults before the first store has returned.
TEST(SpareStoreTest, EstimateHasThreeCopiesWhileOneOfFourStoresIsDown) {
  for (int down_index = 0; down_index < 4; ++down_index) {
    ServiceCluster service;
    service.cluster.nodes.push_back({"store-3", protocol::NodeRole::kStore, "machine-3"});
    service.start_services(service.network.get_network());
    const auto get_name = [down_index](int offset) { return fmt::format("store-{}", (down_index + offset) % 4); };
    service.simulation.get_node(get_name(0)).kill();
    service.simulation.run_for(5s);
    const std::string target = fmt::format("/v1/estimates/{}", service.publish_snapshot());
    const Json expected = service.get_json(target);

    service.simulation.get_node(get_name(1)).kill();
    const auto is_permanent_blob = [](const protocol::BlobReference& blob) { return blob.snapshot_id() == 0; };
    const auto count_expiring_blobs = [&](int offset) {
      const auto blobs = service.disks.at(get_name(offset))->list_blobs(std::nullopt, 1000);
      return std::ssize(blobs) - std::ranges::count_if(blobs, is_permanent_blob);
    };
    EXPECT_GT(count_expiring_blobs(1), 0);
    EXPECT_EQ(count_expiring_blobs(2), count_expiring_blobs(1));
    EXPECT_EQ(count_expiring_blobs(3), count_expiring_blobs(1));
    service.start_gateway(0);
    service.simulation.run_for(2s);
    EXPECT_EQ(service.get_json(target), expected);
  }
}

}  // namespace
}  // namespace gridse::api
