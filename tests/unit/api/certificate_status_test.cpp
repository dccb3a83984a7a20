#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

using testing::HasSubstr;
using CertificateStatusTest = ServiceTest;

TEST_F(CertificateStatusTest, ExpiryIsAWarningUntilItHasPassedAndThenAProblem) {
  const std::int64_t expiry_time_s = (simulation.get_time_ms() / 1000) + 10;
  protocol::SimulatedNode& node = simulation.get_node("worker-0");
  node.add_message_handler([&node, expiry_time_s](const std::string& sender, const protocol::Envelope& message) {
    if (message.has_ping()) {
      protocol::Envelope reply;
      reply.mutable_pong()->set_nonce(message.ping());
      reply.mutable_pong()->mutable_report()->mutable_tls()->set_expiry_time_s(expiry_time_s);
      node.send_message(sender, reply);
    }
  });
  const Json status = get_json("/v1/status");
  EXPECT_THAT(status.at("warnings").dump(), HasSubstr("worker-0: a certificate expires"));
  EXPECT_THAT(status.at("problems").dump(), testing::Not(HasSubstr("certificate")));
  simulation.run_for(Duration(11'000));
  EXPECT_THAT(get_json("/v1/status").at("problems").dump(), HasSubstr("worker-0: a certificate has expired"));
}

}  // namespace
}  // namespace gridse::api
