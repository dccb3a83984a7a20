#pragma once

// Runs a SwitchReconciler against the cluster, on the gateway's main thread. It reads the topology log through a
// barrier, submits all differences at once, and repeats that when all are answered. It also passes on the log's changes
// and model activations.

#include "ingest/switch_reconciler.h"
#include "net/event_loop.h"
#include "protocol/reader/future.h"

namespace gridse::protocol {
class Ingest;
struct Reader;
class TopologyRecord;
}  // namespace gridse::protocol

namespace gridse::ingest {

class SwitchPublisher {
 public:
  struct Handlers {
    // Takes the result of SwitchReconciler::list_unapplied_points whenever it changes.
    std::function<void(const std::set<Index>&)> on_unapplied_points;
    std::function<void(std::vector<LoggedChange>)> on_changes;
    // Takes the active model with the states of all changes so far, and the first snapshot that it applies to.
    std::function<void(std::shared_ptr<const IndexedNetwork>, std::int64_t snapshot_id)> on_network;
  };

  // All references must outlive this object, and `loop` must not run after its destruction.
  SwitchPublisher(net::EventLoop& loop, const TelemetryModel& model, protocol::Ingest& ingest, protocol::Reader& reader,
                  Handlers handlers);

  void add_reports(const std::vector<SwitchReport>& reports);
  void record_progress(const SourceProgress& progress);

 private:
  void read_log();
  // Both return whether the reconciler has reached `head`.
  protocol::Future<bool> read_page(const protocol::TopologyRecord& head);
  protocol::Future<bool> read_network(const protocol::TopologyRecord& head);
  void submit_requests();
  void report_unapplied_points();
  void schedule_poll(Milliseconds delay);

  protocol::Ingest& ingest_;
  protocol::Reader& reader_;
  SwitchReconciler reconciler_;
  Handlers handlers_;
  std::set<Index> unapplied_points_;
  SourceStatus status_{"switch states"};
  net::Timer timer_;
  std::int64_t recorded_version_;
  std::int64_t model_version_;
  std::int64_t activation_time_ms_ = 0;
  std::int64_t activation_snapshot_id_ = 0;
  bool is_busy_ = false;
};

}  // namespace gridse::ingest
