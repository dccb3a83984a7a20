#pragma once

// Sends a coordinator's message to many nodes of one role. Above ClusterDescription::small_role_limit, n
// recipients form sets of about sqrt(2 n), and two live members of each set relay the message to the others. So no node
// sends more than O(sqrt(n)) copies, and the failure of one relay loses none.

#include <span>
#include <unordered_map>

#include "cluster/cluster.h"
#include "cluster/schema/messages.pb.h"

namespace gridse::protocol {

class Broadcaster {
 public:
  Broadcaster(Environment& environment, const ClusterDescription& cluster)
      : environment_(environment), cluster_(cluster) {}

  void record_heartbeat(const std::string& sender) { heartbeat_times_[sender] = environment_.get_monotonic_time(); }
  // `additions` is empty, or has one entry per node of `role`, which is merged into that node's copy.
  void send_to_role(NodeRole role, const Envelope& message, std::span<const Envelope> additions = {}) const;

 private:
  [[nodiscard]] bool is_live(const RelayRequest::Recipient& recipient) const;
  void send_to_set(std::span<RelayRequest::Recipient> recipients, const Envelope& message) const;

  Environment& environment_;
  const ClusterDescription& cluster_;
  std::unordered_map<std::string, Duration> heartbeat_times_;
};

void relay_message(Environment& environment, const RelayRequest& request);

}  // namespace gridse::protocol
