#pragma once

// Counts the outcomes that a gateway sees in the commit log, and divides the wait of each published snapshot into
// stages (docs/monitoring.md). The stages up to the manifest come from the commit record, so recording sends no message
// and reads no blob.

#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <map>

#include "gateway/ingest.h"

namespace gridse::api {

class OutcomeRecorder {
 public:
  struct Timing {
    // In the order of execution.
    std::vector<std::pair<std::string, protocol::Duration>> stages;
    // The sum of the stages.
    protocol::Duration wait{0};
  };

  // `ingest` supplies the cluster time.
  OutcomeRecorder(const protocol::Ingest& ingest, protocol::Duration period);

  // Called for consecutive records, as soon as the gateway knows each.
  void record_commit(const protocol::CommitRecord& record);
  // Called when a response with values of the snapshot is encoded. Only the first for the newest snapshot counts.
  void record_delivery(protocol::SnapshotId snapshot_id);

  // Returns those of the newest published snapshots.
  [[nodiscard]] const std::map<protocol::SnapshotId, Timing>& get_timings() const { return timings_; }
  [[nodiscard]] std::vector<prometheus::MetricFamily> collect_metrics() const { return registry_.Collect(); }

 private:
  prometheus::Counter& get_outcome_counter(protocol::SkipCause cause);
  void record_publication(const protocol::Publication& publication);
  // `end_ms` is measured from the snapshot's time. A stage that ends before its predecessor has the duration 0.
  void append_stage(Timing& timing, const std::string& stage, std::int64_t end_ms);
  [[nodiscard]] std::int64_t get_elapsed_ms(protocol::SnapshotId snapshot_id) const;

  const protocol::Ingest& ingest_;
  protocol::Duration period_;
  std::map<protocol::SnapshotId, Timing> timings_;
  std::optional<protocol::SnapshotId> undelivered_id_;

  prometheus::Registry registry_;
  prometheus::Family<prometheus::Counter>& outcomes_;
  prometheus::Family<prometheus::Histogram>& stage_durations_;
  prometheus::Histogram& waits_;
  prometheus::Counter& stale_zones_;
  prometheus::Counter& missing_streams_;
};

}  // namespace gridse::api
