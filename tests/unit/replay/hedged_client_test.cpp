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

TEST_F(HedgedClientTest, ReplacesAGatewayWithOneOnAnotherHostThanTheOtherCopy) {
  client::ClusterAccess access{.period = net::milliseconds(100)};
  std::deque<net::HttpServer> servers;
  std::optional<std::size_t> replacement_index;
  for (const char* host : {"127.0.0.1", "127.0.0.2", "127.0.0.1", "127.0.0.3"}) {
    const auto handle_request = [&, index = servers.size()](const net::HttpRequest& /*request*/,
                                                            const std::shared_ptr<net::HttpResponder>& responder) {
      if (index > 1) replacement_index = index;
      responder->send_response({.status = index == 1 ? 503 : 404});
    };
    const net::HttpServer& server = servers.emplace_back(loop_, net::HttpServerOptions{{host, 0}}, handle_request);
    access.gateway_urls.push_back("http://" + net::format_address({host, server.get_port()}));
  }
  HedgedClient client(loop_, access, net::kTestTimeout);
  client.send_request({.target = "/"}, 2 * net::kTestTimeout, [](const CallResult&) {});
  run_until([&] { return replacement_index.has_value(); });
  EXPECT_EQ(replacement_index, 3);
}

TEST_F(HedgedClientTest, ReopensOnlyAFewConnectionsAtATime) {
  constexpr std::size_t kConnectionCount = 64;
  std::vector<std::shared_ptr<net::HttpResponder>> probes;
  bool holds_probes = false;
  const auto handle_request = [&](const net::HttpRequest& /*request*/, std::shared_ptr<net::HttpResponder> responder) {
    holds_probes ? probes.push_back(std::move(responder)) : responder->send_response({});
  };
  std::optional<net::HttpServer> server(std::in_place, loop_, net::HttpServerOptions{{net::kHost, 0}}, handle_request);
  const net::Address address{net::kHost, server->get_port()};
  HedgedClient client(loop_,
                      {.gateway_urls = {"http://" + net::format_address(address)}, .period = net::milliseconds(100)},
                      2 * net::kTestTimeout);
  bool is_finished = false;
  client.open_connections(kConnectionCount, net::kTestTimeout, [&] { is_finished = true; });
  run_until([&] { return std::exchange(is_finished, false); });
  server.reset();
  client.send_request({.target = "/"}, net::milliseconds(200), [&](const CallResult&) { is_finished = true; });
  run_until([&] { return is_finished; });

  holds_probes = true;
  server.emplace(loop_, net::HttpServerOptions{address}, handle_request);
  for (std::size_t count = 8; count <= kConnectionCount; count += 4) {
    run_until([&] { return probes.size() >= count; });
    ASSERT_EQ(probes.size(), count);
    for (const auto& responder : std::exchange(probes, {})) {
      responder->send_response({});
    }
  }
}

}  // namespace
}  // namespace gridse::replay
