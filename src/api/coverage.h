#pragma once

// How much of the network the estimates give a voltage. Every node and every source can be healthy while they give
// almost none. A gateway counts the areas whose shards it decodes for the alarms, and the status adds them up.

#include "alarms/monitor.h"

namespace gridse::api {

class CoverageMonitor {
 public:
  // Both must outlive this object.
  CoverageMonitor(protocol::Reader& reader, const alarms::Monitor& alarms) : reader_(reader), alarms_(alarms) {}

  // Counts one estimate every few seconds, once its readers have had it.
  void record_commit(const protocol::CommitRecord& record);
  void fill_report(protocol::NodeReport& report) const;

 private:
  using Areas = std::map<Index, protocol::CoverageReport>;

  protocol::Reader& reader_;
  const alarms::Monitor& alarms_;
  Areas areas_;
  std::optional<protocol::Duration> start_time_;  // of the last count; monotonic
  protocol::Duration count_time_{};               // likewise, of `areas_`
  bool is_counting_ = false;
};

// Returns one sentence if over half of the energized buses have no voltage.
std::optional<std::string> find_coverage_problem(const protocol::ClusterStatus& status);

}  // namespace gridse::api
