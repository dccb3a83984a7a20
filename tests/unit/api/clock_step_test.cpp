#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

using namespace std::chrono_literals;

TEST_F(ServiceTest, IsNotReadyWhileFutureSnapshotsAreDecided) {
  const auto set_clock_offset = [this](Duration offset) {
    for (const std::string& name : cluster.get_node_names(protocol::NodeRole::kStore)) {
      simulation.get_node(name).set_clock_offset(offset);
    }
    simulation.run_for(5s);
  };
  set_clock_offset(1min);
  set_clock_offset(0s);
  const Exchange& readiness = send_request({.target = "/readyz"});
  EXPECT_EQ(readiness.status, 503);
  EXPECT_THAT(readiness.body, testing::HasSubstr("clocks have gone back"));
  EXPECT_THAT(get_json("/v1/status").at("problems").dump(), testing::HasSubstr("clocks have gone back"));
  simulation.run_for(1min);
  EXPECT_EQ(send_request({.target = "/readyz"}).status, 200);
}

}  // namespace
}  // namespace gridse::api
