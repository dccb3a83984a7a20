// SwitchPublisher reads the topology log of a simulated cluster.

#include "ingest/switch_publisher.h"

#include <gtest/gtest-spi.h>

#include "protocol/reader/reader.h"
#include "unit/api/service_fixture.h"
#include "unit/ingest/sample_model.h"

namespace gridse::api {
namespace {

using SwitchPublisherTest = ServiceTest;

// An open bug, so the last expectation must fail.
TEST_F(SwitchPublisherTest, StartReadsOnlyRecentChanges) {
  // Over twice the number of versions between two checkpoints.
  constexpr std::size_t kChangeCount = 600;
  for (std::size_t index = 0; index < kChangeCount; ++index) {
    const std::string change = fmt::format(R"({{"request_id":"{}","update":{{"sym_load":[{{"id":{},"status":{}}}]}}}})",
                                           index, network.get_network().sym_loads[0].id, index % 2);
    ASSERT_EQ(post_body("/v1/topology/changes", change).status, 200);
  }
  protocol::SimulatedNode& node = simulation.start_node("gateway-1");
  node.add_role(protocol::make_membership_follower(node, cluster, protocol::NodeRole::kGateway));
  protocol::Ingest& gateway = node.add_role(protocol::make_ingest(node, cluster));
  protocol::Reader& reader = node.add_role(std::make_unique<protocol::Reader>(node, cluster));
  const ingest::TelemetryModel model = ingest::make_sample_model("address,sensor,unit\nmq/a,10,to_status");
  net::EventLoop loop;
  std::size_t read_count = 0;
  bool is_log_current = false;
  ingest::SwitchPublisher publisher(loop, model, gateway, reader, {.period = cluster.period},
                                    {.on_unapplied_points = [](const auto&) {},
                                     .on_changes = [&](const auto& changes) { read_count += changes.size(); },
                                     .on_activation = [](const auto&) {},
                                     .on_log_state = [&](bool is_current) { is_log_current = is_current; }});

  // `loop` does not run, so a report starts the read instead of the timer.
  publisher.add_reports({{0, 0, simulation.get_time_ms()}});

  ASSERT_TRUE(simulation.run_until([&] { return is_log_current; }, Duration(10'000)));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(read_count, kChangeCount / 2), "read_count");
}

}  // namespace
}  // namespace gridse::api
