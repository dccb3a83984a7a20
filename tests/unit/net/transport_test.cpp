#include "net/transport.h"

#include <span>

#include "net/random_bytes.h"
#include "unit/net/loop_test_support.h"

namespace gridse::net {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class TransportTest : public LoopTest {
 protected:
  TransportTest() {
    const Listener first(loop_, {kHost, 0}, std::nullopt, nullptr);
    const Listener second(loop_, {kHost, 0}, std::nullopt, nullptr);
    options_.addresses = {{"a", {kHost, first.get_port()}}, {"b", {kHost, second.get_port()}}};
  }

  std::unique_ptr<Transport> start_node(const std::string& name) {
    options_.node_name = name;
    return std::make_unique<Transport>(loop_, options_, [this](const std::string& sender, const std::string& payload) {
      received_.push_back(sender + ":" + payload);
    });
  }

  void wait_for_messages(std::size_t count) {
    run_until([&] { return received_.size() >= count; });
  }

  // Checks that no message passes in either direction if node b starts after `change_options`.
  void expect_rejection(const std::function<void()>& change_options) {
    const auto a = start_node("a");
    change_options();
    const auto b = start_node("b");
    a->send_message("b", share_bytes("1"));
    b->send_message("a", share_bytes("2"));
    run_for(milliseconds(200));
    EXPECT_THAT(received_, IsEmpty());
  }

  TransportOptions options_{.cluster_id = "cluster", .secret = "secret", .queue_timeout = kTestTimeout};
  std::vector<std::string> received_;
};

TEST_F(TransportTest, DeliversInOrderWithAndWithoutTls) {
  for (const std::optional<TlsFiles>& tls : {std::optional<TlsFiles>(), std::optional(create_tls_files("cluster"))}) {
    options_.tls = tls;
    received_.clear();
    const auto a = start_node("a");
    const auto b = start_node("b");
    std::vector<std::string> expected;
    for (const std::size_t size : {0, 1, 5'000'000, 0, 65532, 65536, 3'000'000, 7}) {
      const std::string payload = generate_random_bytes(size);
      a->send_message("b", share_bytes(payload));
      expected.push_back("a:" + payload);
    }
    wait_for_messages(expected.size());
    b->send_message("a", share_bytes("reply"));
    expected.emplace_back("b:reply");
    wait_for_messages(expected.size());
    EXPECT_TRUE(received_ == expected);
  }
}

TEST_F(TransportTest, DisconnectsPeerWhoseAuthorityIsRemoved) {
  const TlsFiles old_files = create_tls_files("old");
  const TlsFiles new_files = create_tls_files("new");
  const std::string new_authority = read_file(new_files.authority);
  write_file_atomically(old_files.authority, read_file(old_files.authority) + new_authority);
  write_file_atomically(new_files.authority, read_file(old_files.authority));
  options_.tls = old_files;
  const auto a = start_node("a");
  options_.tls = new_files;
  const auto b = start_node("b");
  a->send_message("b", share_bytes("1"));
  wait_for_messages(1);

  write_file_atomically(new_files.authority, new_authority);
  run_until([&] {
    received_.clear();
    a->send_message("b", share_bytes("2"));
    run_for(milliseconds(500));
    return received_.empty();
  });
}

TEST_F(TransportTest, DeliversToItselfAsynchronously) {
  const auto a = start_node("a");
  a->send_message("a", share_bytes("1"));
  EXPECT_THAT(received_, IsEmpty());
  wait_for_messages(1);
  EXPECT_THAT(received_, ElementsAre("a:1"));
}

TEST_F(TransportTest, ReconnectsAfterPeerRestarts) {
  const auto a = start_node("a");
  for (const std::string payload : {"1", "2", "3"}) {
    const auto b = start_node("b");
    run_until([&] {
      a->send_message("b", share_bytes(payload));
      return !received_.empty() && received_.back() == "a:" + payload;
    });
  }
  EXPECT_TRUE(std::ranges::is_sorted(received_));
}

TEST_F(TransportTest, DropsOldestMessagesFromFullQueue) {
  options_.max_queue_bytes = 2;
  const auto a = start_node("a");
  for (const char* payload : {"1", "2", "3", "4"}) {
    a->send_message("b", share_bytes(payload));
  }
  const auto b = start_node("b");
  wait_for_messages(2);
  EXPECT_THAT(received_, ElementsAre("a:3", "a:4"));
}

TEST_F(TransportTest, DropsExpiredMessagesThatWaitBehindALargeOne) {
  const auto a = start_node("a");
  const auto b = start_node("b");
  a->send_message("b", share_bytes("connected"));
  wait_for_messages(1);
  a->send_message("b", share_bytes(std::string(std::size_t{64} << 20, 'x')));
  a->send_message("b", share_bytes("expired"), /*expiry_key=*/1);
  a->send_message("b", share_bytes("permanent"));
  a->send_message("b", share_bytes("current"), /*expiry_key=*/2);
  a->drop_messages_up_to(1);
  wait_for_messages(4);
  EXPECT_THAT(std::span(received_).subspan(2), ElementsAre("a:permanent", "a:current"));
}

TEST_F(TransportTest, DropsQueueWhenConnectionAttemptFails) {
  const auto a = start_node("a");
  {
    bool has_refused = false;
    const Listener listener(loop_, options_.addresses.at("b"), std::nullopt, [&] {
      has_refused = true;
      return nullptr;
    });
    a->send_message("b", share_bytes("old"));
    run_until([&] { return has_refused; });
  }
  const auto b = start_node("b");
  run_until([&] {
    a->send_message("b", share_bytes("new"));
    return !received_.empty();
  });
  EXPECT_EQ(received_.front(), "a:new");
}

TEST_F(TransportTest, RejectsMismatchedPeer) {
  expect_rejection([this] { options_.secret = "other"; });
  expect_rejection([this] { options_.cluster_id = "other"; });
  expect_rejection([this] { ++options_.protocol_version; });
  expect_rejection([this] { options_.tls = create_tls_files("first"); });
  expect_rejection([this] { options_.tls = create_tls_files("second"); });
}

TEST_F(TransportTest, ClosesConnectionThatSpeaksAnotherProtocol) {
  const auto a = start_node("a");
  const auto client = send_raw_bytes(options_.addresses["a"].port, "GET / HTTP/1.1\r\n\r\n");
  run_until([&] { return client->is_closed(); });
  EXPECT_THAT(received_, IsEmpty());
}

}  // namespace
}  // namespace gridse::net
