#pragma once

// Appends topology versions: the initial one, then one per request, in order of arrival. A change is validated and
// planned, and its blobs are made durable, before it enters the log, so every version in the log can be used at once.
// Every coordinator works on every request; one wins, and the others answer from its record.

#include <deque>

#include "protocol/coordinator/coordinator_context.h"
#include "protocol/coordinator/topology_planner.h"

namespace gridse::protocol {

class TopologyWriter {
 public:
  TopologyWriter(CoordinatorContext& context, std::optional<std::string> network_json,
                 const grid::PlannerOptions& planner_options);

  void add_request(const std::string& gateway, const TopologyRequest& request);
  // Starts the next step unless one is in flight. The view must have been read from etcd at least once.
  void advance_writer();
  // Whether a change that took effect at or before the snapshot's time is waiting to be appended.
  [[nodiscard]] bool has_pending_change(SnapshotId snapshot_id) const;

 private:
  struct PendingRequest {
    std::string gateway;
    TopologyRequest request;
    Duration expiry_time;
  };

  void load_planner();
  void create_planner(std::shared_ptr<const Blob> model);
  void read_new_versions();
  void apply_versions(const std::vector<TopologyEntry>& entries);
  void plan_initial_version();
  void plan_request(const TopologyRequest& request, const TopologyRecord& head);
  void store_proposal(TopologyRecord record, std::vector<Blob> blobs);
  void append_proposal(TopologyRecord record);
  void answer_requests(const TopologyRecord& record);
  void refuse_request(std::uint64_t call_id, const std::string& reason);
  void send_reply(const PendingRequest& pending, TopologyReply reply);
  void finish_step(Duration delay = Duration(0));

  CoordinatorContext& context_;
  grid::PlannerOptions planner_options_;
  // The network file that this node was started with; released once the log has an initial version.
  std::shared_ptr<const Blob> model_;
  std::shared_ptr<TopologyPlanner> planner_;
  TopologyVersion planner_version_ = 0;
  std::deque<PendingRequest> requests_;
  // The next version, for the first request. Its blobs are durable.
  std::optional<TopologyRecord> proposal_;
  bool is_step_in_flight_ = false;
};

}  // namespace gridse::protocol
