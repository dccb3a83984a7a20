#include "storage/etcd_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <set>
#include <utility>

#include "storage/etcd/http_client.h"
#include "storage/etcd/transaction_codec.h"

namespace gridse::storage {
namespace {

// Per call and Raft term. One of two members is healthy, and each further attempt would cost etcd a TLS handshake.
constexpr std::size_t kPendingAttemptLimit = 2;

// Every member refuses such a transaction, whatever its state.
bool is_permanent_error(std::string_view error) {
  constexpr std::array kMessages = {"duplicate key given in txn request", "too many operations in txn request",
                                    "request is too large", "received message larger than max"};
  return std::ranges::any_of(kMessages, [error](const char* text) { return error.find(text) != std::string::npos; });
}

}  // namespace

class EtcdClient::Implementation {
 public:
  Implementation(net::EventLoop& loop, const EtcdClientOptions& options)
      : loop_(loop), options_(options), probe_timer_(loop) {
    options_.connection_timeout = std::max(options.connection_timeout, options.timeout);
    for (const std::string& url : options.urls) {
      members_.emplace_back(loop, url, options.tls);
    }
  }

  void run_transaction(const protocol::Transaction& transaction, protocol::TransactionCallback callback) {
    const CallId id = next_call_id_++;
    Call& call = calls_.try_emplace(id, loop_).first->second;
    call.request = encode_transaction(transaction);
    call.callback = std::move(callback);
    wait_for_timeout(id, options_.timeout_step_count);
    if (is_available_) {
      call.hedge_timer.start(options_.hedge_delay + options_.transit_duration, [this, id] { start_hedging(id); });
      send_attempt(id, leader_index_.value_or(last_answering_index_));
    } else {
      start_hedging(id);
    }
  }

 private:
  using CallId = std::uint64_t;

  struct Call {
    explicit Call(net::EventLoop& loop) : hedge_timer(loop), timeout_timer(loop) {}

    Json request;
    protocol::TransactionCallback callback;
    // The indices of the members with an unanswered attempt that was sent in `term_`.
    std::set<std::size_t> pending_members;
    std::size_t error_count = 0;
    bool is_refused = false;
    std::string last_error = "no member with a leader answered";
    net::Timer hedge_timer;
    net::Timer timeout_timer;
  };

  struct Member {
    Member(net::EventLoop& loop, const std::string& url, const net::TlsFiles& tls) : gateway(loop, url, tls) {}

    EtcdHttpClient gateway;
    bool is_probe_pending = false;
    std::multiset<std::chrono::steady_clock::time_point> attempt_times;  // of the unanswered ones
  };

  void wait_for_timeout(CallId id, int remaining_step_count) {
    if (remaining_step_count == 0) {
      finish_call(id, std::nullopt);
    } else {
      calls_.at(id).timeout_timer.start(
          options_.timeout / options_.timeout_step_count,
          [this, id, remaining_step_count] { wait_for_timeout(id, remaining_step_count - 1); });
    }
  }

  void start_hedging(CallId id) {
    hedged_calls_.insert(id);
    if (hedged_calls_.size() == 1) {
      probe_members();
    }
  }

  // A member answers a status request even during an election, so probes reuse one connection.
  void probe_members() {
    if (hedged_calls_.empty()) {
      return;
    }
    probe_timer_.start(options_.hedge_delay, [this] { probe_members(); });
    leader_index_.reset();
    for (std::size_t index = 0; index < members_.size(); ++index) {
      if (!std::exchange(members_[index].is_probe_pending, true)) {
        members_[index].gateway.post_json(kStatusPath, Json::object(), options_.connection_timeout,
                                          std::bind_front(&Implementation::handle_status, this, index));
      }
    }
  }

  void handle_status(std::size_t member_index, const GatewayResult& response) {
    members_[member_index].is_probe_pending = false;
    const MemberStatus status = decode_member_status(response);
    if (!status.has_leader || status.is_learner) {
      return;
    }
    // A follower silently drops a proposal that it has forwarded to the leader of an earlier term.
    if (status.term > term_) {
      term_ = status.term;
      for (auto& [id, call] : calls_) {
        call.pending_members.clear();
      }
    }
    if (status.is_leader && status.term == term_) {
      leader_index_ = member_index;
    }
    for (const CallId id : hedged_calls_) {
      send_attempt(id, member_index);
    }
  }

  void send_attempt(CallId id, std::size_t member_index) {
    Call& call = calls_.at(id);
    Member& member = members_[member_index];
    const auto now = std::chrono::steady_clock::now();
    if (!member.attempt_times.empty() && now - *member.attempt_times.begin() > options_.timeout) {
      return;
    }
    if (call.pending_members.size() < kPendingAttemptLimit && call.pending_members.insert(member_index).second) {
      member.gateway.post_json(
          kTransactionPath, call.request, options_.connection_timeout,
          [this, id, member_index, entry = member.attempt_times.insert(now)](const GatewayResult& response) {
            members_[member_index].attempt_times.erase(entry);
            handle_response(id, member_index, response);
          });
    }
  }

  void handle_response(CallId id, std::size_t member_index, const GatewayResult& response) {
    if (!calls_.contains(id)) {
      return;
    }
    std::optional<DecodedResult> decoded = decode_transaction_result(response);
    if (decoded && decoded->corrupt_value_count == 0) {
      last_answering_index_ = member_index;
      finish_call(id, std::move(decoded->result));
      return;
    }
    if (is_permanent_error(response.error)) {
      abandon_call(id, response.error);
      return;
    }
    if (leader_index_ == member_index) {
      leader_index_.reset();
    }
    Call& call = calls_.at(id);
    call.pending_members.erase(member_index);
    call.last_error = options_.urls[member_index] + ": " + (response.body ? "corrupt response" : response.error);
    // After one error per member, only the probes cause further attempts.
    if (++call.error_count < members_.size()) {
      send_attempt(id, (member_index + 1) % members_.size());
    }
  }

  // The callback waits for the timeout, because its caller may repeat the transaction at once.
  void abandon_call(CallId id, const std::string& error) {
    spdlog::error("etcd refuses a transaction as invalid: {}", error);
    hedged_calls_.erase(id);
    Call& call = calls_.at(id);
    call.hedge_timer.cancel();
    call.is_refused = true;
  }

  void finish_call(CallId id, std::optional<protocol::TransactionResult> result) {
    hedged_calls_.erase(id);
    const auto entry = calls_.extract(id);
    if (!entry.mapped().is_refused && std::exchange(is_available_, result.has_value()) && !result) {
      spdlog::warn("etcd is unavailable: {}", entry.mapped().last_error);
    }
    entry.mapped().callback(std::move(result));
  }

  net::EventLoop& loop_;
  EtcdClientOptions options_;
  std::deque<Member> members_;
  std::map<CallId, Call> calls_;
  std::set<CallId> hedged_calls_;
  net::Timer probe_timer_;
  CallId next_call_id_ = 0;
  std::uint64_t term_ = 0;  // The highest in which a member has reported a leader.
  std::optional<std::size_t> leader_index_;
  std::size_t last_answering_index_ = 0;
  bool is_available_ = false;  // The last call to finish had a result.
};

EtcdClient::EtcdClient(net::EventLoop& loop, const EtcdClientOptions& options)
    : implementation_(std::make_unique<Implementation>(loop, options)) {}

EtcdClient::~EtcdClient() = default;

void EtcdClient::run_transaction(const protocol::Transaction& transaction, protocol::TransactionCallback callback) {
  implementation_->run_transaction(transaction, std::move(callback));
}

}  // namespace gridse::storage
