#include "storage/etcd_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "storage/etcd/http_client.h"
#include "storage/etcd/member_ranking.h"
#include "storage/etcd/request_backoff.h"
#include "storage/etcd/transaction_codec.h"

namespace gridse::storage {
namespace {

// Per call and Raft term. One of two members is healthy, and each further attempt would cost etcd a TLS handshake.
constexpr std::size_t kPendingAttemptLimit = 2;
// A request costs a member about 2 ms, so a burst of one per client causes no hedge.
constexpr std::chrono::milliseconds kHedgeDelayPerClient{2};
constexpr std::chrono::milliseconds kTimeoutPerClient{10};
constexpr std::chrono::milliseconds kConnectionTimeoutPerClient{100};
// A gateway has concurrent calls for each of its areas, so a few clients can overload a member too.
constexpr std::chrono::seconds kUnthrottledConnectionTimeout{10};
constexpr std::size_t kInitialCallLimit = 8;
// Their burst takes half of the shortest election timeout.
constexpr std::size_t kMaxUnthrottledClientCount = 25;
// A commit on a slow disk is faster.
constexpr std::chrono::milliseconds kMinLatencyLimit{100};
// The sum of all throttled clients' limits, unless that leaves one fewer than kMinCallLimit.
constexpr std::size_t kTotalCallLimit = 256;
constexpr std::size_t kMinCallLimit = 2;
// The queue tells a call's age by its remaining steps.
constexpr int kMinThrottledStepCount = 4;
// The better members that one review probes. One of two is healthy.
constexpr int kReviewedMemberCount = 2;

net::Duration get_steady_time() { return std::chrono::steady_clock::now().time_since_epoch(); }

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
      : loop_(loop),
        options_(options),
        backoff_(options.throttling.value_or(EtcdThrottling()).latency_limit,
                 options.throttling.value_or(EtcdThrottling()).max_interval, std::random_device()()),
        probe_timer_(loop),
        queue_timer_(loop),
        review_timer_(loop) {
    options_.connection_timeout = std::max(options.connection_timeout, options.timeout);
    for (const std::string& url : options.urls) {
      members_.emplace_back(loop, url, options);
    }
    current_index_ = options.throttling ? list_ranked_members().front() : 0;
  }

  void run_transaction(const protocol::Transaction& transaction, protocol::TransactionCallback callback) {
    const CallId id = next_call_id_++;
    Call& call = calls_.try_emplace(id, loop_).first->second;
    call.request = encode_transaction(transaction);
    call.callback = std::move(callback);
    wait_for_timeout(id, options_.timeout_step_count);
    queued_calls_.insert(id);
    start_queued_calls();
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
    int remaining_step_count = 0;
    net::Duration start_time{0};  // When it left the queue.
    bool is_refused = false;
    std::string last_error = "no member with a leader answered";
    net::Timer hedge_timer;
    net::Timer timeout_timer;
  };

  struct Member {
    Member(net::EventLoop& loop, const std::string& url, const EtcdClientOptions& options)
        : gateway(loop, url, options.tls, options.acknowledgement_timeout) {}

    EtcdHttpClient gateway;
    bool is_probe_pending = false;
    // The unanswered attempts: `term_` and the time at which each was sent.
    std::multiset<std::pair<std::uint64_t, net::Duration>> attempts;
  };

  void wait_for_timeout(CallId id, int remaining_step_count) {
    if (remaining_step_count == 0) {
      finish_call(id, std::nullopt);
    } else {
      calls_.at(id).remaining_step_count = remaining_step_count;
      calls_.at(id).timeout_timer.start(
          options_.timeout / options_.timeout_step_count,
          [this, id, remaining_step_count] { wait_for_timeout(id, remaining_step_count - 1); });
    }
  }

  [[nodiscard]] std::size_t get_call_limit() const {
    if (options_.throttling) {
      return options_.throttling->call_limit;
    }
    return options_.initial_call_limit ? *options_.initial_call_limit + consecutive_response_count_ : SIZE_MAX;
  }

  // With a long queue, the oldest calls would expire before their response, so those past half their timeout go last.
  void start_queued_calls() {
    const auto is_recent = [this](CallId id) {
      return 2 * calls_.at(id).remaining_step_count > options_.timeout_step_count;
    };
    while (!queued_calls_.empty() && calls_.size() - queued_calls_.size() < get_call_limit()) {
      if (const net::Duration delay = backoff_.compute_delay(get_steady_time()); delay > net::Duration(0)) {
        queue_timer_.start(delay, [this] { start_queued_calls(); });
        return;
      }
      const auto recent = std::ranges::find_if(queued_calls_, is_recent);
      start_call(queued_calls_.extract(recent != queued_calls_.end() ? recent : std::prev(recent)).value());
    }
  }

  void start_call(CallId id) {
    backoff_.record_request(calls_.at(id).start_time = get_steady_time());
    if (!is_available_) {
      start_hedging(id);
      return;
    }
    calls_.at(id).hedge_timer.start(backoff_.add_jitter(options_.hedge_delay) + options_.transit_duration,
                                    [this, id] { start_hedging(id); });
    send_attempt(id, options_.throttling ? current_index_ : leader_index_.value_or(current_index_));
    if (options_.throttling && get_steady_time() >= review_time_) {
      schedule_review();
    }
  }

  void start_hedging(CallId id) {
    if (hedged_calls_.insert(id).second && hedged_calls_.size() == 1) {
      probe_members();
    }
  }

  // A member answers a status request even during an election, so probes reuse one connection.
  void probe_members() {
    if (hedged_calls_.empty()) {
      return;
    }
    probe_timer_.start(backoff_.add_jitter(std::max(options_.hedge_delay, backoff_.get_interval())), [this] {
      if (!hedged_calls_.empty()) {
        backoff_.record_wait(get_steady_time() - calls_.at(*hedged_calls_.begin()).start_time);
      }
      probe_members();
    });
    if (options_.throttling) {
      probe_next_member();
      return;
    }
    leader_index_.reset();
    for (std::size_t index = 0; index < members_.size(); ++index) {
      probe_member(index);
    }
  }

  void probe_member(std::size_t index) {
    if (!std::exchange(members_[index].is_probe_pending, true)) {
      members_[index].gateway.post_json(kStatusPath, Json::object(), options_.connection_timeout,
                                        std::bind_front(&Implementation::handle_status, this, index));
    }
  }

  [[nodiscard]] std::vector<std::size_t> list_ranked_members() const {
    return rank_members(members_.size(), options_.throttling.value().client_index, leader_index_);
  }

  // Since the last result, each member has one turn per round. The one that gave that result has just failed.
  void probe_next_member() {
    const std::vector<std::size_t> ranking = list_ranked_members();
    for (std::size_t turn = 0; turn < members_.size(); ++turn) {
      if (probed_members_.size() == members_.size()) {
        probed_members_.clear();
      }
      const std::size_t index =
          *std::ranges::find_if(ranking, [this](std::size_t other) { return !probed_members_.contains(other); });
      probed_members_.insert(index);
      if (!members_[index].is_probe_pending) {
        probe_member(index);
        return;
      }
    }
  }

  // Finds out whether the current member has become the leader, or a better one has returned. The clients' reviews
  // after an election are spread over a timeout.
  void schedule_review() {
    review_time_ = get_steady_time() + options_.timeout + options_.connection_timeout;
    review_timer_.start(backoff_.add_jitter(options_.timeout) - (options_.timeout / 2), [this] {
      if (!leader_index_ && std::exchange(is_term_new_, false)) {
        probe_member(current_index_);
      }
      const std::vector<std::size_t> ranking = list_ranked_members();
      for (const std::size_t index :
           ranking | std::views::take(kReviewedMemberCount) |
               std::views::take_while([this](auto other) { return other != current_index_; })) {
        probe_member(index);
      }
    });
  }

  // A follower silently drops a proposal that it has forwarded to the leader of an earlier term.
  void record_term(std::uint64_t term) {
    if (term <= term_) {
      return;
    }
    term_ = term;
    for (auto& [id, call] : calls_) {
      call.pending_members.clear();
    }
    if (options_.throttling) {
      leader_index_.reset();
      is_term_new_ = true;
      review_time_ = {};
    }
  }

  void handle_status(std::size_t member_index, const GatewayResult& response) {
    members_[member_index].is_probe_pending = false;
    const MemberStatus status = decode_member_status(response);
    if (!status.has_leader || status.is_learner) {
      return;
    }
    record_term(status.term);
    const bool is_new_leader =
        status.is_leader && status.term == term_ && std::exchange(leader_index_, member_index) != member_index;
    if (options_.throttling && is_new_leader) {
      review_time_ = {};
      if (!hedged_calls_.empty()) {
        probe_next_member();
      }
      return;
    }
    if (options_.throttling && can_send_attempt(members_[member_index])) {
      const std::vector<std::size_t> ranking = list_ranked_members();
      current_index_ = *std::ranges::find_first_of(ranking, std::array{current_index_, member_index});
    }
    for (const CallId id : hedged_calls_) {
      send_attempt(id, member_index);
    }
  }

  // A healthy follower answers a dropped proposal only after 5 s. So the attempts of earlier terms are never overdue,
  // and count only toward twice the call limit.
  [[nodiscard]] bool can_send_attempt(const Member& member) const {
    const auto current = std::ranges::subrange(member.attempts.lower_bound({term_, {}}), member.attempts.end());
    return member.attempts.size() / 2 < get_call_limit() &&
           std::cmp_less(std::ranges::distance(current), get_call_limit()) &&
           (current.empty() || get_steady_time() - current.front().second <= options_.timeout);
  }

  void send_attempt(CallId id, std::size_t member_index) {
    Call& call = calls_.at(id);
    Member& member = members_[member_index];
    if (can_send_attempt(member) && call.pending_members.size() < kPendingAttemptLimit &&
        call.pending_members.insert(member_index).second) {
      member.gateway.post_json(kTransactionPath, call.request, options_.connection_timeout,
                               [this, id, member_index, entry = member.attempts.emplace(term_, get_steady_time())](
                                   const GatewayResult& response) {
                                 if (response.body) {
                                   backoff_.record_response(get_steady_time() - entry->second);
                                   ++consecutive_response_count_;
                                 } else {
                                   backoff_.record_failure();
                                   consecutive_response_count_ = 0;
                                 }
                                 members_[member_index].attempts.erase(entry);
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
      current_index_ = !options_.throttling || hedged_calls_.contains(id) ? member_index : current_index_;
      if (options_.throttling) {
        probed_members_ = {current_index_};
        record_term(get_integer(response.body->at("header"), "raft_term"));
      }
      finish_call(id, std::move(decoded->result));
      return;
    }
    if (is_permanent_error(response.error)) {
      abandon_call(id, response.error);
      return;
    }
    Call& call = calls_.at(id);
    call.pending_members.erase(member_index);
    call.last_error = options_.urls[member_index] + ": " + (response.body ? "corrupt response" : response.error);
    if (options_.throttling) {
      call.hedge_timer.cancel();
      start_hedging(id);
      return;
    }
    if (leader_index_ == member_index) {
      leader_index_.reset();
    }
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
    const bool was_queued = queued_calls_.erase(id) > 0;
    if (!was_queued && !entry.mapped().is_refused && std::exchange(is_available_, result.has_value()) && !result) {
      spdlog::warn("etcd is unavailable: {}", entry.mapped().last_error);
    }
    start_queued_calls();
    entry.mapped().callback(std::move(result));
  }

  net::EventLoop& loop_;
  EtcdClientOptions options_;
  RequestBackoff backoff_;
  std::deque<Member> members_;
  std::map<CallId, Call> calls_;
  std::set<CallId> hedged_calls_;
  std::set<CallId> queued_calls_;
  net::Timer probe_timer_;
  net::Timer queue_timer_;
  net::Timer review_timer_;
  net::Duration review_time_{0};          // The first call from then on schedules a review.
  std::set<std::size_t> probed_members_;  // In this round of probe_next_member.
  bool is_term_new_ = false;              // No review has run in `term_`.
  CallId next_call_id_ = 0;
  std::size_t consecutive_response_count_ = 0;
  std::uint64_t term_ = 0;  // The highest in which a member has reported a leader.
  std::optional<std::size_t> leader_index_;
  // The member that answered last, or a better one that a review has found.
  std::size_t current_index_ = 0;
  bool is_available_ = false;  // The last call to finish had a result.
};

void scale_client_options(std::size_t client_index, std::size_t client_count, EtcdClientOptions& options) {
  const auto count = static_cast<std::int64_t>(client_count);
  options.hedge_delay = std::max<net::Duration>(options.hedge_delay, kHedgeDelayPerClient * count);
  options.timeout = std::max<net::Duration>(options.timeout, kTimeoutPerClient * count);
  if (client_count <= kMaxUnthrottledClientCount) {
    options.connection_timeout = kUnthrottledConnectionTimeout;
    options.acknowledgement_timeout = options.timeout;
    options.initial_call_limit = kInitialCallLimit;
    return;
  }
  options.connection_timeout = kConnectionTimeoutPerClient * count;
  options.timeout_step_count = std::max(options.timeout_step_count, kMinThrottledStepCount);
  // A follower forwards the transaction, which adds a third round trip.
  options.transit_duration += options.transit_duration / 2;
  options.throttling = {
      .client_index = client_index,
      .call_limit = std::max(kTotalCallLimit / client_count, kMinCallLimit),
      .latency_limit = std::max<net::Duration>(options.hedge_delay / 2, kMinLatencyLimit) + options.transit_duration,
      .max_interval = kTimeoutPerClient * count};
}

EtcdClient::EtcdClient(net::EventLoop& loop, const EtcdClientOptions& options)
    : implementation_(std::make_unique<Implementation>(loop, options)) {}

EtcdClient::~EtcdClient() = default;

void EtcdClient::run_transaction(const protocol::Transaction& transaction, protocol::TransactionCallback callback) {
  implementation_->run_transaction(transaction, std::move(callback));
}

}  // namespace gridse::storage
