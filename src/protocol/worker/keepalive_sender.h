#pragma once

// Tells the coordinators that this worker is alive while it owes them a shard (coordinator/correction_hedge.h).

#include "protocol/cluster.h"
#include "protocol/messages.pb.h"
#include "protocol/scheduling.h"

namespace gridse::protocol {

class KeepaliveSender {
 public:
  using Token = std::shared_ptr<const void>;

  KeepaliveSender(Environment& environment, const ClusterDescription& cluster)
      : environment_(environment), cluster_(cluster) {}

  // Keepalives are sent as long as any token exists.
  Token acquire_token() {
    if (!has_tokens()) {
      trigger_.schedule_run(cluster_.get_first_keepalive_delay());
    }
    return token_;
  }

 private:
  [[nodiscard]] bool has_tokens() const { return token_.use_count() > 1; }

  void send_keepalive() {
    if (has_tokens()) {
      Envelope message;
      message.mutable_shard_batch();
      broadcast_message(environment_, cluster_.get_node_names(NodeRole::kCoordinator), message);
      trigger_.schedule_run(cluster_.get_keepalive_interval());
    }
  }

  Environment& environment_;
  const ClusterDescription& cluster_;
  Token token_ = std::make_shared<bool>();
  Trigger trigger_{environment_, [this] { send_keepalive(); }};
};

}  // namespace gridse::protocol
