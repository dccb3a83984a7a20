#include "storage/etcd_client.h"

#include <spdlog/spdlog.h>

#include <deque>
#include <map>
#include <utility>

#include "storage/etcd/gateway.h"
#include "storage/etcd/transaction_codec.h"

namespace gridse::storage {

class EtcdClient::Implementation {
 public:
  Implementation(net::EventLoop& loop, const EtcdClientOptions& options) : loop_(loop), options_(options) {
    for (const std::string& url : options.urls) {
      members_.emplace_back(loop, url, options.tls);
    }
  }

  void run_transaction(const protocol::Transaction& transaction, protocol::TransactionCallback callback) {
    const CallId id = next_call_id_++;
    Call& call = calls_.try_emplace(id, loop_).first->second;
    call.request = encode_transaction(transaction);
    call.callback = std::move(callback);
    call.first_member_index = preferred_member_index_;
    call.timeout_timer.start(options_.timeout, [this, id] { finish_call(id, std::nullopt); });
    start_attempt(id);
  }

 private:
  using CallId = std::uint64_t;

  struct Call {
    explicit Call(net::EventLoop& loop) : hedge_timer(loop), timeout_timer(loop) {}

    Json request;
    protocol::TransactionCallback callback;
    std::size_t first_member_index = 0;
    std::size_t attempt_count = 0;
    std::string last_error = "no member answered";
    net::Timer hedge_timer;
    net::Timer timeout_timer;
  };

  struct Member {
    Member(net::EventLoop& loop, const std::string& url, const net::TlsFiles& tls) : gateway(loop, url, tls) {}

    EtcdGateway gateway;
    std::size_t pending_count = 0;
    std::uint64_t answer_count = 0;
    // An attempt has failed, and the member has answered nothing since that attempt began.
    bool is_unresponsive = false;
  };

  // A member is asked again even if an attempt is pending there: a follower silently drops a proposal that it has
  // forwarded to a failed leader. An unresponsive one gets one attempt at a time, because each attempt opens a
  // connection, and a backlog of TLS handshakes would starve the member when it returns.
  void start_attempt(CallId id) {
    Call& call = calls_.at(id);
    call.hedge_timer.start(options_.hedge_delay, [this, id] { start_attempt(id); });
    for (std::size_t skipped_count = 0; skipped_count < members_.size(); ++skipped_count) {
      const std::size_t member_index = (call.first_member_index + call.attempt_count++) % members_.size();
      if (const Member& member = members_[member_index]; !member.is_unresponsive || member.pending_count == 0) {
        send_request(id, member_index);
        return;
      }
    }
  }

  void send_request(CallId id, std::size_t member_index) {
    Member& member = members_[member_index];
    ++member.pending_count;
    const auto on_result = [this, id, member_index, &member,
                            earlier_count = member.answer_count](const GatewayResult& response) {
      --member.pending_count;
      member.answer_count += response.body ? 1 : 0;
      member.is_unresponsive = member.answer_count == earlier_count;
      handle_response(id, member_index, response);
    };
    member.gateway.post_json(kTransactionPath, calls_.at(id).request, options_.timeout, on_result);
  }

  void handle_response(CallId id, std::size_t member_index, const GatewayResult& response) {
    if (!calls_.contains(id)) {
      return;
    }
    std::optional<DecodedResult> decoded = decode_transaction_result(response);
    if (decoded && decoded->corrupt_value_count == 0) {
      preferred_member_index_ = member_index;
      finish_call(id, std::move(decoded->result));
      return;
    }
    Call& call = calls_.at(id);
    call.last_error = options_.urls[member_index] + ": " + (response.body ? "corrupt response" : response.error);
    // After every member has been tried once, only the timer retries.
    if (call.attempt_count < members_.size()) {
      start_attempt(id);
    }
  }

  void finish_call(CallId id, std::optional<protocol::TransactionResult> result) {
    const auto entry = calls_.extract(id);
    if (std::exchange(is_available_, result.has_value()) && !result) {
      spdlog::warn("etcd is unavailable: {}", entry.mapped().last_error);
    }
    entry.mapped().callback(std::move(result));
  }

  net::EventLoop& loop_;
  EtcdClientOptions options_;
  std::deque<Member> members_;
  std::map<CallId, Call> calls_;
  CallId next_call_id_ = 0;
  std::size_t preferred_member_index_ = 0;
  bool is_available_ = false;
};

EtcdClient::EtcdClient(net::EventLoop& loop, const EtcdClientOptions& options)
    : implementation_(std::make_unique<Implementation>(loop, options)) {}

EtcdClient::~EtcdClient() = default;

void EtcdClient::run_transaction(const protocol::Transaction& transaction, protocol::TransactionCallback callback) {
  implementation_->run_transaction(transaction, std::move(callback));
}

}  // namespace gridse::storage
