#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

class StallStatusTest : public ServiceTest {
 protected:
  std::string read_status(const std::string& key) { return get_json("/v1/status").at(key).dump(); }

  void lose_factors() {
    lose_messages([](const std::string&, const protocol::Envelope& message) { return message.has_factor_batch(); });
  }
};

TEST_F(StallStatusTest, LastingSkipsOfSnapshotsWithFramesAreAProblem) {
  const auto names_skips = HasSubstr("frames arrive, but nothing is published: no worker reported");
  publish_snapshot();
  simulation.get_fault_model().get_compute_duration = [](const std::string& name) {
    return name.starts_with("worker") ? 15'000ms : 1ms;
  };
  publish_snapshot();
  EXPECT_THAT(read_status("problems"), Not(names_skips));
  for (int count = 0; count < 6; ++count) {
    publish_snapshot();
  }
  EXPECT_THAT(read_status("problems"), names_skips);
  simulation.get_fault_model() = {};
  simulation.run_for(20s);
  EXPECT_THAT(read_status("problems"), Not(HasSubstr("nothing is published")));
}

TEST_F(StallStatusTest, SnapshotWithoutFramesDoesNotHideLastingSkips) {
  lose_factors();
  for (int count = 0; count < 7; ++count) {
    publish_snapshot();
  }
  ASSERT_THAT(read_status("problems"), HasSubstr("nothing is published"));
  simulation.run_for(cluster.period);
  EXPECT_THAT(read_status("problems"), HasSubstr("nothing is published: no worker reported"));
  simulation.get_fault_model() = {};
  publish_snapshot();
  simulation.run_for(cluster.period);
  EXPECT_THAT(read_status("problems"), Not(HasSubstr("nothing is published")));
}

TEST_F(StallStatusTest, SkipsOfSlowSourcesAreAProblemUntilTheirFramesAreOverdue) {
  publish_snapshot();
  lose_factors();
  publish_snapshot();
  simulation.run_for(60s);
  publish_snapshot();
  start_gateway(0);
  for (int count = 0; count < 6; ++count) {
    simulation.run_for(10s);
    EXPECT_THAT(read_status("problems"), HasSubstr("nothing is published")) << count;
  }
  simulation.run_for(20s);
  EXPECT_THAT(read_status("problems"), Not(HasSubstr("nothing is published")));
}

TEST_F(StallStatusTest, OldComputeTaskIsAWarningUntilPublicationStopsAndThenAProblem) {
  const auto names_task = HasSubstr("worker-0: a compute task has not finished after 60 s");
  protocol::SimulatedNode& node = simulation.get_node("worker-0");
  node.add_message_handler([&node](const std::string& sender, const protocol::Envelope& message) {
    if (message.has_ping()) {
      protocol::Envelope reply;
      reply.mutable_pong()->set_nonce(message.ping());
      reply.mutable_pong()->mutable_report()->set_oldest_compute_task_age_ms(60'000);
      node.send_message(sender, reply);
    }
  });
  publish_snapshot();
  EXPECT_THAT(read_status("warnings"), names_task);
  EXPECT_THAT(read_status("problems"), Not(names_task));
  simulation.run_for(15s);
  EXPECT_THAT(read_status("problems"), names_task);
}

}  // namespace
}  // namespace gridse::api
