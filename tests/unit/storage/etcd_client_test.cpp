#include "storage/etcd_client.h"

#include <gtest/gtest.h>

#include "net/http_server.h"

namespace gridse::storage {
namespace {

TEST(EtcdClientTest, SendsOneAttemptAtATimeToAnUnresponsiveMember) {
  net::EventLoop loop;
  std::vector<std::shared_ptr<net::HttpResponder>> unanswered_requests;
  int put_count = 0;
  const net::HttpServer server(loop, {.address = {"127.0.0.1", 0}},
                               [&](const net::HttpRequest& request, auto responder) {
                                 put_count += request.body->find("request_put") == std::string::npos ? 0 : 1;
                                 unanswered_requests.push_back(std::move(responder));
                               });
  EtcdClient client(loop, {.urls = {"http://127.0.0.1:" + std::to_string(server.get_port())}});
  const auto run_until_timeout = [&](const protocol::Transaction& transaction, int call_count) {
    int finished_count = 0;
    for (int index = 0; index < call_count; ++index) {
      client.run_transaction(transaction, [&](const auto& result) {
        EXPECT_FALSE(result.has_value());
        if (++finished_count == call_count) {
          loop.stop();
        }
      });
    }
    loop.run();
  };

  run_until_timeout({}, 1);
  run_until_timeout({}, 1);
  run_until_timeout({.on_success = {protocol::PutOperation{"key", "value"}}}, 20);
  EXPECT_LE(put_count, 2);
  EXPECT_FALSE(unanswered_requests.empty());
}

}  // namespace
}  // namespace gridse::storage
