#include "replay/hedged_client.h"

#include "net/http_server.h"
#include "unit/net/loop_test_support.h"

namespace gridse::replay {
namespace {

using HedgedClientTest = net::LoopTest;

TEST_F(HedgedClientTest, SendsRequestsConcurrentlyAgainAfterGatewayReturns) {
  constexpr std::size_t kRequestCount = 20;
  std::vector<std::shared_ptr<net::HttpResponder>> pending_responders;
  const auto handle_request = [&](const net::HttpRequest& request, std::shared_ptr<net::HttpResponder> responder) {
    request.target == "/pending" ? pending_responders.push_back(std::move(responder)) : responder->send_response({});
  };
  std::optional<net::HttpServer> server(std::in_place, loop_, net::HttpServerOptions{{net::kHost, 0}}, handle_request);
  const net::Address address{net::kHost, server->get_port()};
  const client::ClusterAccess access{.gateway_urls = {"http://" + net::format_address(address)},
                                     .period = net::milliseconds(100)};
  HedgedClient client(loop_, access, 2 * net::kTestTimeout);

  server.reset();
  std::optional<CallStatus> status;
  client.send_request({.target = "/"}, net::milliseconds(200),
                      [&](const CallResult& result) { status = result.status; });
  run_until([&] { return status.has_value(); });
  EXPECT_EQ(status, CallStatus::kTimedOut);

  server.emplace(loop_, net::HttpServerOptions{address}, handle_request);
  for (std::size_t index = 0; index < kRequestCount; ++index) {
    client.send_request({.target = "/pending"}, 2 * net::kTestTimeout, [](const CallResult&) {});
  }
  run_until([&] { return pending_responders.size() == kRequestCount; });
}

}  // namespace
}  // namespace gridse::replay
