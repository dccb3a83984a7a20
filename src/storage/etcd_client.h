#pragma once

// Runs transactions through etcd's JSON gateway.
//
// A transaction goes to the leader, or else to the member that answered last. If it is unanswered after `hedge_delay`,
// the client polls the status of all members at that interval, and repeats the transaction on those that have a leader:
// on two per Raft term. So it may be evaluated more than once. Values are stored with a checksum; a member that returns
// a corrupt value counts as not having answered. A transaction that etcd refuses as invalid is logged, and not
// repeated.
//
// A *throttled* client is one of many, whose load must fall when etcd is slow (journal/etcd-load.md). It queues the
// calls beyond its limit, backs off, polls one member at a time, and prefers followers. A call that expires in the
// queue is never sent.

#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/environment.h"
#include "net/event_loop.h"
#include "net/tls.h"

namespace gridse::storage {

struct EtcdThrottling {
  // Selects the preferred member.
  std::size_t client_index = 0;
  // Of the calls that have left the queue, and of the unanswered attempts on one member in one Raft term.
  std::size_t call_limit = 1;
  // The arguments of RequestBackoff.
  net::Duration latency_limit{0};
  net::Duration max_interval{0};
};

struct EtcdClientOptions {
  std::vector<std::string> urls;  // "http://HOST:PORT" or "https://HOST:PORT", one per member.
  net::TlsFiles tls;              // Used for https URLs.
  net::Duration hedge_delay = std::chrono::milliseconds(30);
  net::Duration timeout = std::chrono::seconds(1);
  // What the distance to the members adds to a transaction, and so to the delay before its first hedge.
  net::Duration transit_duration{0};
  // How long a request keeps its connection, if that is longer than `timeout`. A member gets no further transaction
  // while one of the current Raft term is older than `timeout`, because each would cost it a TLS handshake.
  net::Duration connection_timeout{0};
  // Ends that earlier if the member's machine is unreachable, so that the member is used soon after it returns.
  std::optional<net::Duration> acknowledgement_timeout;
  // `timeout` runs as so many consecutive timers. A backlog of the event loop delays them as it delays the exchange
  // with etcd, so with many it causes no timeout. An attempt whose connection has timed out meanwhile is repeated.
  int timeout_step_count = 1;
  // Each concurrent call needs a connection. So only this many run at the start and after a failed attempt, and one
  // more for each response since (journal/bugs/areas-flood-etcd-with-handshakes.md).
  std::optional<std::size_t> initial_call_limit;
  std::optional<EtcdThrottling> throttling;
};

// Adapts `options` for the client `client_index`, if `client_count` clients may send their requests at the same time.
void scale_client_options(std::size_t client_index, std::size_t client_count, EtcdClientOptions& options);

class EtcdClient {
 public:
  EtcdClient(net::EventLoop& loop, const EtcdClientOptions& options);
  // Discards the pending callbacks.
  ~EtcdClient();

  // Implements protocol::Environment::run_transaction.
  void run_transaction(const protocol::Transaction& transaction, protocol::TransactionCallback callback);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace gridse::storage
