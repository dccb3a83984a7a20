#pragma once

// Sends topology changes to all coordinators and repeats them until one answers.

#include <deque>
#include <map>
#include <set>

#include "cluster/schema/messages.pb.h"
#include "gateway/ingest.h"

namespace gridse::protocol {

class TopologyClient {
 public:
  TopologyClient(Environment& environment, const ClusterDescription& cluster);

  // Checks effective_time_ms against `cluster_time_ms` here, in one node. If the coordinators did, one could refuse a
  // change that the other records.
  void submit_change(const TopologyChangeRequest& request, std::int64_t cluster_time_ms,
                     Ingest::TopologyChangeCallback callback);
  void handle_reply(const std::string& coordinator, const TopologyReply& reply);
  // Repeats the pending changes at once if the model has changed, because coordinators serve only those of their model.
  void observe_head(const TopologyRecord& head);
  [[nodiscard]] std::optional<ArrivalPosition> get_arrival_position() const {
    return positions_.empty() ? std::nullopt : std::optional(positions_.front());
  }

 private:
  struct Call {
    Envelope message;
    std::size_t byte_count = 0;
    Duration start_time;
    Ingest::TopologyChangeCallback callback;
    // The coordinators that have reported a full queue since the last resend.
    std::set<std::string> full_coordinators;
  };

  [[nodiscard]] std::optional<std::string> find_violation(const TopologyChangeRequest& request,
                                                          std::int64_t cluster_time_ms) const;
  void send_call(std::uint64_t call_id);
  void broadcast_call(Call& call);
  void finish_call(std::uint64_t call_id, const TopologyChangeResult& result);

  Environment& environment_;
  Duration period_;
  std::vector<std::string> coordinators_;
  std::map<std::uint64_t, Call> calls_;
  // Of the updates of `calls_`.
  std::size_t byte_count_ = 0;
  TopologyVersion model_version_ = 0;
  // The head at each of the last polls, followed by the current one. A paused process does not poll, so the first
  // precedes every request that is still in a socket.
  std::deque<ArrivalPosition> positions_;
};

}  // namespace gridse::protocol
