#pragma once

// Sends each idempotent request to two gateways at once, and reports the first success.
//
// A copy that fails is repeated until the call has a result. If the cluster has more than two gateways, one that is
// unreachable or unavailable is replaced by the next, if possible on another host than the other copy's.
// Both copies are sent even if the first succeeds at once.
// The connections to a gateway that returns are opened between snapshots, a few at a time.
//
// First copies alternate between the gateways, and a burst of calls sends all of them before any second copy. So each
// gateway starts with a different half of a snapshot.

#include <deque>
#include <optional>

#include "client/cluster_file.h"
#include "net/http_client.h"

namespace gridse::replay {

enum class CallStatus : std::uint8_t {
  kSucceeded,
  kRefused,  // every copy got a client error that repeating would not cure
  kTimedOut,
};

struct CallResult {
  CallStatus status = CallStatus::kTimedOut;
  net::SharedBytes body;  // of the successful response
  std::string error;      // otherwise the most recent failure
};

class HedgedClient {
 public:
  using Callback = std::function<void(const CallResult&)>;

  // `attempt_timeout` limits one exchange with one gateway. `loop` must not run after this object is destroyed.
  HedgedClient(net::EventLoop& loop, const client::ClusterAccess& access, net::Duration attempt_timeout);

  // Opens connections for `request_count` concurrent requests, at least 1, so that none of them waits for a TLS
  // handshake. Calls `on_finished` once each connection has been opened or has failed, at the latest after `timeout`.
  void open_connections(std::size_t request_count, net::Duration timeout, const std::function<void()>& on_finished);

  // Calls `callback` exactly once, at the latest after `timeout`.
  void send_request(net::HttpRequest request, net::Duration timeout, Callback callback);

 private:
  struct Call {
    net::HttpRequest request;
    std::chrono::steady_clock::time_point deadline;
    Callback callback;  // empty once called
    std::string error = "no response";
    std::size_t refusal_count = 0;

    void report_result(CallStatus status, net::SharedBytes body = {});
  };

  struct Attempt {
    std::shared_ptr<Call> call;
    std::size_t copy = 0;  // index into active_gateways_
  };

  struct Gateway {
    std::string url;
    std::unique_ptr<net::HttpClient> client;
    std::deque<Attempt> queue;
    std::size_t in_flight_count = 0;
    // Set from a failure until the pool is full again: the limit of in_flight_count.
    std::optional<std::size_t> reopened_count;
  };

  // `on_finished` receives whether every connection works.
  static void fill_connection_pool(Gateway& gateway, std::size_t connection_count, net::Duration timeout,
                                   const std::function<void(bool)>& on_finished);
  void schedule_reconnection(std::size_t gateway_index, net::Duration delay);
  void reopen_connections(std::size_t gateway_index);
  void enqueue_attempt(const Attempt& attempt);
  void send_queued_attempts(std::size_t gateway_index);
  void handle_result(const Attempt& attempt, std::size_t gateway_index, const net::HttpResult& result);
  void replace_gateway(std::size_t gateway_index);

  net::EventLoop& loop_;
  std::string authorization_;
  std::chrono::milliseconds period_;
  net::Duration attempt_timeout_;
  std::size_t connection_count_ = 1;  // per gateway
  std::deque<Gateway> gateways_;
  // Both index gateways_.
  std::vector<std::size_t> active_gateways_;
  std::deque<std::size_t> spare_gateways_;
  std::size_t call_count_ = 0;
};

}  // namespace gridse::replay
