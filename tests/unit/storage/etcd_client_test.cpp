#include "storage/etcd_client.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <thread>

#include "net/http_server.h"
#include "storage/etcd/http_client.h"

namespace gridse::storage {
namespace {

// Member 1 of an etcd cluster. It answers no transaction, like a follower that has forwarded them to a failed leader.
class EtcdClientTest : public testing::Test {
 protected:
  void handle_request(const net::HttpRequest& request, std::shared_ptr<net::HttpResponder> responder) {
    if (request.target == kStatusPath && get_status_) {
      responder->send_response({.body = net::share_bytes(get_status_())});
      return;
    }
    put_count_ += request.body->find("request_put") == std::string::npos ? 0 : 1;
    if (refusal_) {
      responder->send_response(*refusal_);
      return;
    }
    unanswered_requests_.push_back(std::move(responder));
  }

  static std::string format_follower_status(int term) {
    return fmt::format(R"({{"header": {{"member_id": "1"}}, "leader": "2", "raftTerm": "{}"}})", term);
  }

  void run_puts_until_timeout(int call_count) {
    int finished_count = 0;
    for (int index = 0; index < call_count; ++index) {
      client_.run_transaction({.on_success = {protocol::PutOperation{"key", "value"}}}, [&](const auto& result) {
        EXPECT_FALSE(result.has_value());
        if (++finished_count == call_count) {
          loop_.stop();
        }
      });
    }
    loop_.run();
  }

  net::EventLoop loop_;
  std::function<std::string()> get_status_;  // Empty while the member is unresponsive.
  std::vector<std::shared_ptr<net::HttpResponder>> unanswered_requests_;
  std::optional<net::HttpResponse> refusal_;
  int put_count_ = 0;
  net::HttpServer server_{loop_,
                          {.address = {"127.0.0.1", 0},
                           .check_headers = [](const auto&) { return net::HttpAdmission{.max_body_bytes = 4096}; }},
                          std::bind_front(&EtcdClientTest::handle_request, this)};
  EtcdClient client_{loop_, {.urls = {fmt::format("http://127.0.0.1:{}", server_.get_port())}}};
};

TEST_F(EtcdClientTest, SendsOneProbeAtATimeToAnUnresponsiveMember) {
  run_puts_until_timeout(20);
  EXPECT_EQ(put_count_, 0);
  EXPECT_GE(unanswered_requests_.size(), 1);
  EXPECT_LE(unanswered_requests_.size(), 2);
}

TEST_F(EtcdClientTest, SendsNoTransactionToAMemberThatHasAnOverdueOne) {
  get_status_ = [] { return format_follower_status(2); };
  EtcdClient client(loop_, {.urls = {fmt::format("http://127.0.0.1:{}", server_.get_port())},
                            .connection_timeout = std::chrono::minutes(1)});
  const auto run_put = [&] {
    client.run_transaction({.on_success = {protocol::PutOperation{"key", "value"}}},
                           [&](const auto&) { loop_.stop(); });
    loop_.run();
  };
  run_put();
  run_put();
  const int overdue_count = put_count_;
  run_put();
  EXPECT_EQ(put_count_, overdue_count);
  for (const auto& responder : std::exchange(unanswered_requests_, {})) responder->send_response({.status = 503});
  run_put();
  EXPECT_GT(put_count_, overdue_count);
}

TEST_F(EtcdClientTest, SendsNoTransactionToAMemberWithoutALeader) {
  get_status_ = [] { return R"({"header": {"member_id": "1"}, "raftTerm": "2"})"; };
  run_puts_until_timeout(5);
  EXPECT_EQ(put_count_, 0);
}

TEST_F(EtcdClientTest, DoesNotRepeatATransactionThatIsRefusedAsInvalid) {
  get_status_ = [] { return format_follower_status(2); };
  refusal_ = {400, {}, net::share_bytes(R"({"error": "etcdserver: duplicate key given in txn request", "code": 3})")};
  run_puts_until_timeout(1);
  EXPECT_EQ(put_count_, 1);
}

TEST_F(EtcdClientTest, BacklogOfTheCallersOwnLoopIsNoTimeout) {
  get_status_ = [] { return format_follower_status(2); };
  refusal_ = {200, {}, net::share_bytes(R"({"header": {"revision": "7"}, "succeeded": true})")};
  EtcdClient client(loop_, {.urls = {fmt::format("http://127.0.0.1:{}", server_.get_port())},
                            .connection_timeout = std::chrono::minutes(1),
                            .timeout_step_count = 20});
  bool has_result = false;
  client.run_transaction({.on_success = {protocol::PutOperation{"key", "value"}}}, [&](const auto& result) {
    has_result = result.has_value();
    loop_.stop();
  });
  loop_.post([] { std::this_thread::sleep_for(EtcdClientOptions().timeout); });
  loop_.run();
  EXPECT_TRUE(has_result);
}

TEST_F(EtcdClientTest, RepeatsATransactionOncePerTerm) {
  get_status_ = [this] { return format_follower_status(put_count_ < 5 ? 2 : 3); };
  run_puts_until_timeout(5);
  EXPECT_EQ(put_count_, 10);
}

}  // namespace
}  // namespace gridse::storage
