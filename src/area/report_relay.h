#pragma once

// Each node sends its NodeReport to its parents, which keep the newest one. Only when a gateway asks do the
// coordinators collect them, through the tree of the area nodes.

#include <map>

#include "cluster/parent_link.h"
#include "cluster/scheduling.h"
#include "cluster/schema/messages.pb.h"

namespace gridse::protocol {

inline constexpr Duration kReportInterval{1000};
// A parent keeps a report for this long.
inline constexpr Duration kReportLifetime = 4 * kReportInterval;

// Sends make_report() periodically, until the node stops. `parents` must hear every message that the node receives.
void start_node_reports(Environment& environment, const ParentLink& parents, std::function<NodeReport()> make_report);

class ReportRelay {
 public:
  ReportRelay(Environment& environment, const NodeTree& tree);

  // Ignores the messages that concern no report.
  void handle_message(const std::string& sender, const Envelope& message);

 private:
  struct Entry {
    NodeReport report;
    Duration arrival_time{};
  };

  struct Collection {
    // Pairs of a node and its request ID.
    std::vector<std::pair<std::string, std::uint64_t>> requests;
    std::uint64_t request_id = 0;
    std::set<std::string> pending_children;
  };

  void start_collection();
  void finish_collection();

  Environment& environment_;
  CancellationScope scope_{environment_};
  // By area node: the monotonic time of its last heartbeat.
  std::map<std::string, Duration> child_times_;
  // Shorter at each level, so that a node answers before its parent stops waiting.
  Duration collection_timeout_;
  std::map<std::string, Entry> entries_;
  // Of the nodes below the area children, and the monotonic time at which their collection started.
  google::protobuf::Map<std::string, NodeReport> collected_reports_;
  Duration collection_time_ = Duration::min();
  std::optional<Collection> collection_;
};

}  // namespace gridse::protocol
