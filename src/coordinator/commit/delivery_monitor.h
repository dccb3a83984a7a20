#pragma once

// Knows from the gateways' heartbeats how late they encode estimates for their readers
// (journal/bugs/overloaded-gateways.md). A reader can use two gateways at once, so the faster one counts. One that has
// not reported for kFailureTimeout serves no reader either, and is ignored.

#include <map>

#include "cluster/load_shedding.h"
#include "cluster/schema/messages.pb.h"

namespace gridse::protocol {

class DeliveryMonitor {
 public:
  DeliveryMonitor(Environment& environment, const ClusterDescription& cluster)
      : environment_(environment), cluster_(cluster) {}

  // Ignores the heartbeats of other roles.
  void record_heartbeat(const std::string& sender, const Heartbeat& heartbeat);

  // Whether every gateway is still encoding an estimate that is past its commit cutoff.
  [[nodiscard]] bool has_backlog() const;
  // Whether every gateway has missed the deadline with the last estimate that it encoded.
  [[nodiscard]] bool has_missed_deadline() const;
  // Whether every gateway has yet to encode a proposal of `snapshot_id`.
  [[nodiscard]] bool is_undelivered(SnapshotId snapshot_id) const;
  // Adds the delivery of `publication`, which must be the last one that was proposed, to `load`.
  void add_delivery(const Publication& publication, std::size_t area_count, SnapshotLoad& load) const;

 private:
  struct Report {
    Duration time;  // monotonic
    Duration wait;
    bool has_backlog = false;
    SnapshotId delivered_snapshot_id = 0;
  };

  [[nodiscard]] bool is_current(const Report& report) const;
  // False without a current report.
  [[nodiscard]] bool do_all_gateways_report(const std::function<bool(const Report&)>& predicate) const;

  Environment& environment_;
  const ClusterDescription& cluster_;
  // By gateway. A report outlasts a snapshot, because an overloaded gateway sends few heartbeats.
  std::map<std::string, Report> reports_;
};

}  // namespace gridse::protocol
