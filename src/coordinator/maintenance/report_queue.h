#pragma once

// The switch reports that the topology log may still take, in the order of their effective times. A report stays until
// the table refuses it, as it does once either coordinator has logged it. The gateways repeat any that is dropped.

#include "cluster/schema/messages.pb.h"
#include "cluster/switch_table.h"

namespace gridse::protocol {

class ReportQueue {
 public:
  void add_batch(const std::string& gateway, const SwitchReportBatch& batch);
  // Returns the changes for one append, of which no two set the same switch. `table` is that of the
  // head, whose model is `model_version`.
  std::vector<TopologyRequest> make_requests(const SwitchTable& table, TopologyVersion model_version,
                                             std::int64_t max_time_ms);
  // Whether `table` accepts a report that is effective by `snapshot_id`.
  [[nodiscard]] bool has_pending_change(const SwitchTable& table, SnapshotId snapshot_id,
                                        std::int64_t max_time_ms) const;
  void clear_reports() { entries_.clear(); }

 private:
  struct Entry {
    TopologyVersion model_version = 0;
    SwitchReportBatch::Group group;
  };

  // By effective time, arrival time, gateway and first switch, so that a repetition replaces its predecessor.
  std::map<std::tuple<std::int64_t, std::int64_t, std::string, SwitchKey>, Entry> entries_;
};

}  // namespace gridse::protocol
