#pragma once

// Holds the newest NodeReport of each node, and answers the gateways' requests for them.

#include <map>

#include "cluster/cluster.h"
#include "cluster/schema/messages.pb.h"

namespace gridse::protocol {

// A coordinator keeps a report for this long.
Duration get_report_lifetime(const ClusterDescription& cluster);

// Sends make_report() to the coordinators periodically, until the node stops.
void start_node_reports(Environment& environment, const ClusterDescription& cluster,
                        std::function<NodeReport()> make_report);

class ReportRelay {
 public:
  ReportRelay(Environment& environment, const ClusterDescription& cluster)
      : environment_(environment), cluster_(cluster) {}

  void handle_message(const std::string& sender, const Envelope& message);

 private:
  struct Entry {
    NodeReport report;
    Duration arrival_time{};
  };

  Environment& environment_;
  const ClusterDescription& cluster_;
  std::map<std::string, Entry> entries_;
};

}  // namespace gridse::protocol
