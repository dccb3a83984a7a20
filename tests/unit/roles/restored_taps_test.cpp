#include <fmt/format.h>
#include <gmock/gmock.h>

#include "grid/network_json.h"
#include "records/model/compiled_model.h"
#include "records/model/topology_planner.h"
#include "support/simulated_cluster.h"

namespace gridse::protocol {
namespace {

TopologyPlanner create_planner(int tap_limit) {
  grid::Network network;
  network.nodes = {{1, 20e3}, {2, 400}};
  network.sources.push_back({.id = 3, .node = 1, .u_ref = 1});
  network.transformers.push_back(
      {.id = 4, .from_node = 1, .to_node = 2, .u1 = 20e3, .u2 = 400, .sn = 1e6, .uk = 0.04, .pk = 1e3});
  network.transformers[0].tap_max = tap_limit;
  network.transformers[0].tap_size = 100;
  return TopologyPlanner(ModelParts::from_blobs(make_model_blobs(compile_model(grid::format_network(network), {}),
                                                                 describe_test_cluster().get_store_pool(), {})));
}

std::string format_tap_change(int position) {
  return fmt::format(R"({{"transformer":[{{"id":4,"tap_pos":{}}}]}})", position);
}

TEST(RestoredTapsTest, ChangeWhileTheModelLoadsOverridesTheRestoredPosition) {
  // Position 0 is that of the file, so the activation has no state for it.
  for (const auto& [update_json, expected_pattern] : {std::pair(std::string(), R"(.*"tap_pos":7.*)"),
                                                      {format_tap_change(1), R"(.*"tap_pos":1.*)"},
                                                      {format_tap_change(0), "^$"}}) {
    TopologyPlanner previous = create_planner(2);
    previous.set_first_version(1, "");
    previous.add_next_version(update_json);
    const grid::TopologyChange change =
        create_planner(9).compute_retained_states(previous, {}, {}, format_tap_change(7), 1).change;
    EXPECT_THAT(change.empty() ? "" : grid::format_topology_change(change), testing::MatchesRegex(expected_pattern));
  }
}

}  // namespace
}  // namespace gridse::protocol
