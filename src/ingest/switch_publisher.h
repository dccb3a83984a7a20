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
  // All references must outlive this object, and `loop` must not run after its destruction.
  SwitchPublisher(net::EventLoop& loop, const TelemetryModel& model, protocol::Ingest& ingest,
                  protocol::Reader& reader);

  void add_reports(const std::vector<SwitchReport>& reports);

 private:
  void read_log();
  // Both return whether the reconciler has reached `head`.
  protocol::Future<bool> read_page(const protocol::TopologyRecord& head);
  protocol::Future<bool> read_network(const protocol::TopologyRecord& head);
  void submit_requests();
  void schedule_poll();

  protocol::Ingest& ingest_;
  protocol::Reader& reader_;
  SwitchReconciler reconciler_;
  SourceStatus status_{"switch states"};
  net::Timer timer_;
  std::int64_t recorded_version_;
  std::int64_t model_version_;
  bool is_busy_ = false;
};

}  // namespace gridse::ingest
