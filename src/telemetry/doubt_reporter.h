#pragma once

// Tells the coordinators which switch states an estimate cannot rely on, and which nodes depend on them. It has no
// clock and does no I/O.
//
// A state is in doubt if no gateway confirms it, if this one has a report that the log keeps refusing, or if its
// switching may be on either side of the snapshot. The gateways exchange what they confirm, and a coordinator takes the
// union of their notices. An operator's override is no doubt.

#include "telemetry/frame_assembler.h"
#include "telemetry/link_table.h"
#include "telemetry/switch_tracker.h"
#include "telemetry/switching_graph.h"

namespace gridse::telemetry {

class DoubtReporter {
 public:
  using NoticeHandler = std::function<void(protocol::SwitchDoubtNotice)>;

  // The references must outlive this object. `graph` has a value if the point map has a status or a tap. It does
  // nothing without `on_notice`.
  DoubtReporter(const TelemetryModel& model, const std::vector<SourceStatus>& statuses, const SwitchTracker& tracker,
                const std::optional<SwitchingGraph>& graph, Timing timing, const std::vector<std::string>& peers,
                PeerSender send_to_peer, NoticeHandler on_notice);

  void handle_message(const std::string& sender, const protocol::SwitchEvidence& message, std::int64_t time_ms);
  void record_uncertain_switching(Id element_id, TimeRange snapshot_ids);
  // Call it when the graph has changed.
  void invalidate_nodes() { are_nodes_current_ = false; }
  // Call it before forwarding reports, so that the notice precedes their change.
  void send_uncertain_switchings();
  // Returns the time at which to call it again.
  std::int64_t send_due_messages(std::int64_t time_ms);

 private:
  struct Peer {
    std::int64_t arrival_time_ms = 0;  // of its last message, or this gateway's start
    std::optional<protocol::SwitchEvidence> evidence;
  };

  [[nodiscard]] bool is_confirmed_by_peer(const std::string& source, Id element_id, std::int64_t time_ms) const;
  // Fills `evidence`, and returns the elements in doubt.
  std::set<Id> assess_switches(std::int64_t time_ms, protocol::SwitchEvidence& evidence);
  [[nodiscard]] protocol::UnknownSwitches describe_switches(const std::set<Id>& element_ids) const;
  void send_notice();

  const TelemetryModel& model_;
  const std::vector<SourceStatus>& statuses_;
  const SwitchTracker& tracker_;
  const std::optional<SwitchingGraph>& graph_;
  Timing timing_;
  PeerSender send_to_peer_;
  NoticeHandler on_notice_;
  std::map<Index, std::vector<Index>> points_;  // by source index
  std::map<std::string, Peer> peers_;
  std::int64_t check_time_ms_ = 0;
  std::set<Index> contradicted_points_;  // at that time
  std::set<Id> unknown_ids_;
  protocol::UnknownSwitches unknown_switches_;
  bool are_nodes_current_ = true;
  // By their first and last snapshot ID.
  std::map<std::pair<std::int64_t, std::int64_t>, std::set<Id>> new_switchings_;
  std::vector<protocol::SwitchDoubtNotice::Switching> switchings_;
  bool was_notice_empty_ = true;
};

}  // namespace gridse::telemetry
