#include "area/report_relay.h"
#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

using testing::HasSubstr;
using LinkStatusTest = ServiceTest;

TEST_F(LinkStatusTest, NodeThatOnlyACoordinatorCannotHearIsAProblem) {
  std::deque<protocol::ParentLink> links;
  for (const std::string name : {"coordinator-0", "store-2"}) {
    links.emplace_back(simulation.get_node(name), cluster, protocol::NodeTree(cluster), protocol::kQuietParentTimeout);
    protocol::start_node_reports(simulation.get_node(name), links.back(), [name] {
      protocol::NodeReport report;
      report.set_release(name);
      report.set_has_sent_reports(true);
      return report;
    });
    protocol::SimulatedNode& node = simulation.get_node(name);
    node.add_message_handler([&node](const std::string& sender, const protocol::Envelope& message) {
      if (message.has_ping()) {
        protocol::Envelope reply;
        reply.mutable_pong()->set_nonce(message.ping());
        reply.mutable_pong()->mutable_report()->set_has_sent_reports(true);
        node.send_message(sender, reply);
      }
    });
  }
  for (const bool is_cut : {false, true, false}) {
    lose_messages([is_cut](const std::string& receiver, const protocol::Envelope& message) {
      return is_cut && message.node_report().release() == "store-2" && receiver == "coordinator-0";
    });
    simulation.run_for(Duration(6000));
    const std::string problems = get_json("/v1/status").at("problems").dump();
    if (is_cut) {
      EXPECT_THAT(problems, HasSubstr("\"coordinator-0 receives no reports from store-2\""));
    } else {
      EXPECT_THAT(problems, testing::Not(HasSubstr("receives no reports")));
    }
  }
}

}  // namespace
}  // namespace gridse::api
