#pragma once

// Sends topology changes to all coordinators and repeats them until one answers.

#include <map>
#include <set>

#include "protocol/gateway/ingest.h"
#include "protocol/messages.pb.h"

namespace gridse::protocol {

class TopologyClient {
 public:
  TopologyClient(Environment& environment, const ClusterDescription& cluster)
      : environment_(environment),
        period_(cluster.period),
        coordinators_(cluster.get_node_names(NodeRole::kCoordinator)) {}

  // Checks effective_time_ms against `cluster_time_ms` here, in one node. If the coordinators did, one could refuse a
  // change that the other records.
  void submit_change(const TopologyChangeRequest& request, std::int64_t cluster_time_ms,
                     Ingest::TopologyChangeCallback callback);
  void handle_reply(const std::string& coordinator, const TopologyReply& reply);
  // Repeats the pending changes at once if the model has changed, because coordinators serve only those of their model.
  void set_model_version(TopologyVersion model_version);

 private:
  struct Call {
    Envelope message;
    Duration start_time;
    Ingest::TopologyChangeCallback callback;
    // The coordinators that have reported a full queue since the last resend.
    std::set<std::string> full_coordinators;
  };

  [[nodiscard]] std::optional<std::string> find_violation(const TopologyChangeRequest& request,
                                                          std::int64_t cluster_time_ms) const;
  void send_call(std::uint64_t call_id);
  void finish_call(std::uint64_t call_id, const TopologyChangeResult& result);

  Environment& environment_;
  Duration period_;
  std::vector<std::string> coordinators_;
  std::map<std::uint64_t, Call> calls_;
  // Of the updates of `calls_`.
  std::size_t byte_count_ = 0;
  TopologyVersion model_version_ = 0;
};

}  // namespace gridse::protocol
