#pragma once

// Runs a SwitchReconciler against the cluster, on the gateway's main thread. It reads the topology log through a
// barrier, submits all differences at once, and repeats that when all are answered.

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
  // Takes the result of SwitchReconciler::list_unapplied_points whenever it changes.
  using UnappliedPointsHandler = std::function<void(const std::set<Index>&)>;

  // All references must outlive this object, and `loop` must not run after its destruction.
  SwitchPublisher(net::EventLoop& loop, const TelemetryModel& model, protocol::Ingest& ingest, protocol::Reader& reader,
                  UnappliedPointsHandler on_unapplied_points);

  void add_reports(const std::vector<SwitchReport>& reports);

 private:
  void read_log();
  // Both return whether the reconciler has reached `head`.
  protocol::Future<bool> read_page(const protocol::TopologyRecord& head);
  protocol::Future<bool> read_network(const protocol::TopologyRecord& head);
  void submit_requests();
  void report_unapplied_points();
  void schedule_poll();

  protocol::Ingest& ingest_;
  protocol::Reader& reader_;
  SwitchReconciler reconciler_;
  UnappliedPointsHandler on_unapplied_points_;
  std::set<Index> unapplied_points_;
  SourceStatus status_{"switch states"};
  net::Timer timer_;
  std::int64_t recorded_version_;
  std::int64_t model_version_;
  bool is_busy_ = false;
};

}  // namespace gridse::ingest
