// The etcd client as one of many, against five mock members.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <set>

#include "net/http_server.h"
#include "storage/etcd/http_client.h"
#include "storage/etcd/member_ranking.h"
#include "storage/etcd/request_backoff.h"
#include "storage/etcd_client.h"

namespace gridse::storage {
namespace {

using namespace std::chrono_literals;

class EtcdThrottlingTest : public testing::Test {
 protected:
  static constexpr std::size_t kClientCount = 200;

  struct MockMember {
    std::optional<net::HttpServer> server;
    bool answers_transactions = true;
    bool is_refusing = false;
    int transaction_count = 0;
    std::vector<std::shared_ptr<net::HttpResponder>> unanswered_requests;
  };

  EtcdThrottlingTest() {
    for (std::size_t index = 0; index < members_.size(); ++index) {
      const auto check_headers = [](const auto&) { return net::HttpAdmission{.max_body_bytes = 4096}; };
      members_[index].server.emplace(
          loop_, net::HttpServerOptions{.address = {"127.0.0.1", 0}, .check_headers = check_headers},
          std::bind_front(&EtcdThrottlingTest::handle_request, this, index));
      options_.urls.push_back(fmt::format("http://127.0.0.1:{}", members_[index].server->get_port()));
    }
    scale_client_options(0, kClientCount, options_);
  }

  void handle_request(std::size_t index, const net::HttpRequest& request,
                      std::shared_ptr<net::HttpResponder> responder) {
    MockMember& member = members_[index];
    const bool is_transaction = request.target != kStatusPath;
    member.transaction_count += is_transaction ? 1 : 0;
    if (member.is_refusing) {
      responder->send_response({.status = 503});
    } else if (is_transaction && !member.answers_transactions) {
      member.unanswered_requests.push_back(std::move(responder));
    } else {
      responder->send_response({.body = net::share_bytes(fmt::format(
                                    R"({{"header": {{"member_id": "{0}", "raft_term": "{2}"}}, "succeeded": true,
                                         "leader": "{1}", "raftTerm": "{2}"}})",
                                    index + 1, leader_index_ + 1, term_))});
    }
  }

  // Returns how many of the concurrent calls had a result.
  int run_puts(EtcdClient& client, int call_count) {
    int finished_count = 0;
    int result_count = 0;
    for (int index = 0; index < call_count; ++index) {
      client.run_transaction({.on_success = {protocol::PutOperation{"key", "value"}}}, [&](const auto& result) {
        result_count += result ? 1 : 0;
        if (++finished_count == call_count) {
          loop_.stop();
        }
      });
    }
    loop_.run();
    return result_count;
  }

  // Returns false if no transaction reaches the member within a minute.
  bool run_puts_until_member_is_used(EtcdClient& client, std::size_t index) {
    const int initial_count = members_[index].transaction_count;
    const auto deadline = std::chrono::steady_clock::now() + 1min;
    while (members_[index].transaction_count == initial_count && std::chrono::steady_clock::now() < deadline) {
      run_puts(client, 1);
    }
    return members_[index].transaction_count > initial_count;
  }

  net::EventLoop loop_;
  std::array<MockMember, 5> members_;
  std::size_t leader_index_ = 4;
  int term_ = 2;
  EtcdClientOptions options_;
};

TEST_F(EtcdThrottlingTest, CallsThatExpireInTheQueueAreNeverSent) {
  for (MockMember& member : members_) {
    member.answers_transactions = false;
  }
  options_.connection_timeout = 10min;
  EtcdClient client(loop_, options_);
  EXPECT_EQ(run_puts(client, 100), 0);
  for (const MockMember& member : members_) {
    EXPECT_LE(member.transaction_count, options_.throttling->call_limit);
  }
}

// Both members have forwarded proposals to the failed leader.
TEST_F(EtcdThrottlingTest, UnansweredAttemptsOfAnEarlierTermBlockNoMember) {
  options_.urls.resize(2);
  options_.connection_timeout = 10min;
  options_.timeout = 200ms;
  options_.hedge_delay = options_.throttling->max_interval = 10ms;
  EtcdClient client(loop_, options_);
  ASSERT_TRUE(run_puts_until_member_is_used(client, 0));
  members_[0].answers_transactions = members_[1].answers_transactions = false;
  const auto deadline = std::chrono::steady_clock::now() + 1min;
  while ((members_[0].unanswered_requests.empty() || members_[1].unanswered_requests.empty()) &&
         std::chrono::steady_clock::now() < deadline) {
    run_puts(client, 2);
  }
  EXPECT_EQ(run_puts(client, 2), 0);
  ++term_;
  members_[0].answers_transactions = true;
  EXPECT_TRUE(run_puts_until_member_is_used(client, 0));
}

TEST_F(EtcdThrottlingTest, ElectionsAtMostDoubleTheUnansweredAttempts) {
  options_.urls.resize(1);
  options_.connection_timeout = 10min;
  options_.timeout = 100ms;
  options_.hedge_delay = options_.throttling->max_interval = 10ms;
  members_[0].answers_transactions = false;
  EtcdClient client(loop_, options_);
  for (int election = 0; election < 6; ++election) {
    ++term_;
    EXPECT_EQ(run_puts(client, 2), 0);
  }
  EXPECT_LE(members_[0].transaction_count, 2 * options_.throttling->call_limit);
}

TEST_F(EtcdThrottlingTest, CallsBeyondTheLimitWaitForTheirTurn) {
  options_.hedge_delay = options_.throttling->latency_limit = options_.timeout = 10min;
  EtcdClient client(loop_, options_);
  EXPECT_EQ(run_puts(client, 100), 100);
  EXPECT_EQ(members_[0].transaction_count, 100);
}

TEST_F(EtcdThrottlingTest, UnthrottledClientOpensNoFurtherConnectionsToASlowMember) {
  EtcdClientOptions options{.urls = {options_.urls[0]}, .timeout = 200ms};
  scale_client_options(0, 2, options);
  ASSERT_FALSE(options.throttling);
  members_[0].answers_transactions = false;
  EtcdClient client(loop_, options);
  ASSERT_TRUE(run_puts_until_member_is_used(client, 0));
  run_puts(client, 1);
  const int initial_count = members_[0].transaction_count;
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(run_puts(client, 40), 0);
  }
  EXPECT_LE(members_[0].transaction_count, initial_count + 1);
}

// A gateway has concurrent calls for each of its areas, also in a cluster of few nodes.
TEST_F(EtcdThrottlingTest, UnthrottledClientSendsFewCallsAfterAFailure) {
  constexpr int kCallCount = 100;
  MockMember& member = members_[0];
  EtcdClientOptions options{.urls = {options_.urls[0]}};
  scale_client_options(0, 2, options);
  ASSERT_FALSE(options.throttling);
  options.connection_timeout = 10min;
  EtcdClient client(loop_, options);
  for (int result_count = 0; result_count < kCallCount;) {
    result_count += run_puts(client, kCallCount);
  }
  member.is_refusing = true;
  EXPECT_EQ(run_puts(client, 1), 0);
  member.is_refusing = member.answers_transactions = false;
  member.transaction_count = 0;
  EXPECT_EQ(run_puts(client, kCallCount), 0);
  EXPECT_LT(member.transaction_count, kCallCount / 5);
}

TEST_F(EtcdThrottlingTest, ResponsesRaiseTheCallLimitOfAnUnthrottledClient) {
  constexpr int kCallCount = 50;
  MockMember& member = members_[0];
  EtcdClientOptions options{.urls = {options_.urls[0]}, .timeout = 10min};
  scale_client_options(0, 2, options);
  EtcdClient client(loop_, options);
  EXPECT_EQ(run_puts(client, kCallCount), kCallCount);
  member.answers_transactions = false;
  for (int index = 0; index < kCallCount; ++index) {
    client.run_transaction({.on_success = {protocol::PutOperation{"key", "value"}}}, [](const auto&) {});
  }
  const auto deadline = std::chrono::steady_clock::now() + 1min;
  while (member.unanswered_requests.size() < kCallCount && std::chrono::steady_clock::now() < deadline) {
    loop_.post_after(1ms, [this] { loop_.stop(); });
    loop_.run();
  }
  EXPECT_EQ(member.unanswered_requests.size(), kCallCount);
}

TEST_F(EtcdThrottlingTest, ClientSendsNoTransactionToTheLeader) {
  leader_index_ = 0;
  options_.hedge_delay = options_.timeout = 10min;
  EtcdClient client(loop_, options_);
  EXPECT_EQ(run_puts(client, 10), 10);
  EXPECT_EQ(members_[0].transaction_count, 0);
  EXPECT_EQ(members_[2].transaction_count, 10);
}

TEST_F(EtcdThrottlingTest, ClientLeavesAMemberThatHasBecomeTheLeader) {
  options_.hedge_delay = 10min;
  EtcdClient client(loop_, options_);
  ASSERT_TRUE(run_puts_until_member_is_used(client, 0));
  leader_index_ = 0;
  ++term_;
  EXPECT_TRUE(run_puts_until_member_is_used(client, 2));
}

TEST_F(EtcdThrottlingTest, ClientUsesTheLeaderIfNoOtherMemberAnswers) {
  for (std::size_t index = 0; index < leader_index_; ++index) {
    members_[index].is_refusing = true;
  }
  options_.hedge_delay = options_.throttling->max_interval = 10ms;
  EtcdClient client(loop_, options_);
  EXPECT_TRUE(run_puts_until_member_is_used(client, leader_index_));
}

TEST_F(EtcdThrottlingTest, ClientReturnsToItsFirstChoiceAfterAFailure) {
  members_[0].is_refusing = true;
  options_.timeout = options_.connection_timeout = 500ms;
  options_.hedge_delay = 10ms;
  EtcdClient client(loop_, options_);
  ASSERT_TRUE(run_puts_until_member_is_used(client, 2));
  members_[0].is_refusing = false;
  EXPECT_TRUE(run_puts_until_member_is_used(client, 0));
}

TEST(MemberRankingTest, FirstChoicesAreAMinorityWithoutTheLeader) {
  for (std::size_t member_count = 3; member_count <= 5; ++member_count) {
    for (std::size_t leader_index = 0; leader_index < member_count; ++leader_index) {
      std::set<std::size_t> first_choices;
      for (std::size_t client_index = 0; client_index < 10; ++client_index) {
        first_choices.insert(rank_members(member_count, client_index, leader_index).front());
      }
      EXPECT_EQ(first_choices.size(), (member_count - 1) / 2);
      EXPECT_FALSE(first_choices.contains(leader_index));
    }
  }
  EXPECT_THAT(rank_members(1, 7, 0), testing::ElementsAre(0));
}

TEST(RequestBackoffTest, IntervalGrowsToItsLimitAndEndsWithFastResponses) {
  RequestBackoff backoff(100ms, 2s, /*seed=*/1);
  backoff.record_request(10s);
  backoff.record_response(100ms);
  backoff.record_wait(100ms);
  EXPECT_EQ(backoff.compute_delay(10s), 0s);
  for (int count = 0; count < 10; ++count) {
    backoff.record_response(150ms);
  }
  EXPECT_EQ(backoff.get_interval(), 300ms);
  for (int count = 0; count < 5; ++count) {
    backoff.record_wait(150ms);
    backoff.record_failure();
  }
  std::set<net::Duration> delays;
  for (int count = 0; count < 100; ++count) {
    backoff.record_request(10s);
    delays.insert(backoff.compute_delay(10s));
  }
  EXPECT_THAT(*delays.begin(), testing::AllOf(testing::Ge(1s), testing::Lt(1500ms)));
  EXPECT_THAT(*delays.rbegin(), testing::AllOf(testing::Gt(2500ms), testing::Le(3s)));
  for (int count = 0; count < 6; ++count) {
    backoff.record_response(1ms);
  }
  EXPECT_EQ(backoff.compute_delay(10s), 0s);
}

}  // namespace
}  // namespace gridse::storage
