#pragma once

// Runs a SwitchReconciler against the cluster, on the gateway's main thread. It reads the topology log through a
// barrier, submits all differences at once, and repeats that when all are answered. It also passes on the log's changes
// and model activations, in order. It omits the models that were replaced before the oldest value that can be held.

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
  struct Activation {
    std::shared_ptr<const IndexedNetwork> network;  // with the states at the activation
    std::int64_t time_ms = 0;
    std::int64_t first_snapshot_id = 0;
    bool is_newest = false;
  };
  struct Options {
    Milliseconds period{};
    bool has_initial_model = true;  // the TelemetryModel's network is the cluster's first one
  };
  struct Handlers {
    // Takes the result of SwitchReconciler::list_unapplied_points whenever it changes.
    std::function<void(const std::set<Index>&)> on_unapplied_points;
    // Takes changes that were recorded in the same period.
    std::function<void(std::vector<LoggedChange>)> on_changes;
    std::function<void(Activation)> on_activation;
    // Takes true when the head of the log is reached, which it is not at the start, and false once the log has been
    // unreadable for longer than an election takes.
    std::function<void(bool is_current)> on_log_state;
  };

  // All references must outlive this object, and `loop` must not run after its destruction.
  SwitchPublisher(net::EventLoop& loop, const TelemetryModel& model, protocol::Ingest& ingest, protocol::Reader& reader,
                  Options options, Handlers handlers);

  void add_reports(const std::vector<SwitchReport>& reports);
  void record_early_report(const SwitchReport& report) { reconciler_.record_early_report(report); }
  void record_progress(const SourceProgress& progress);
  // Whether no read or request is pending, so that it may be destroyed while `loop` runs.
  [[nodiscard]] bool is_idle() const { return !is_busy_; }

 private:
  void read_log();
  // Returns whether the reconciler has reached `head`.
  protocol::Future<bool> read_page(const protocol::TopologyRecord& head);
  // Returns whether it has reached `last_version`.
  protocol::Future<bool> read_changes(const protocol::TopologyRecord& head, std::int64_t last_version);
  // Continues from the first version whose checkpoint or activation is readable and not before `min_start_version`.
  protocol::Future<bool> skip_to_complete_topology(const protocol::TopologyRecord& head, std::int64_t last_lost_version,
                                                   std::int64_t min_start_version);
  void record_changes(const std::vector<protocol::TopologyRecord>& records);
  // Takes the model and the states of `complete`, the first version that needs no lost one. `records` follow the lost
  // versions; unless they reach `complete`, they are skipped too. Returns false.
  protocol::Future<bool> skip_lost_versions(const protocol::TopologyRecord& complete, std::int64_t newest_model_version,
                                            std::vector<protocol::TopologyRecord> records);
  protocol::Future<std::shared_ptr<const IndexedNetwork>> load_network(const protocol::TopologyRecord& record);
  protocol::Future<bool> read_network(const protocol::TopologyRecord& activation, bool is_newest);
  void record_read_result(bool is_successful);
  void submit_requests();
  void report_unapplied_points();
  void schedule_poll(Milliseconds delay);

  protocol::Ingest& ingest_;
  protocol::Reader& reader_;
  SwitchReconciler reconciler_;
  Handlers handlers_;
  Milliseconds period_;
  Milliseconds history_duration_;  // for which a change can affect a held value
  std::set<Index> unapplied_points_;
  SourceStatus status_{"switch states"};
  net::Timer timer_;
  std::int64_t recorded_version_;
  std::int64_t model_version_;
  std::chrono::steady_clock::time_point head_time_;  // when the head was last reached
  bool is_log_current_ = false;
  bool is_busy_ = false;
};

}  // namespace gridse::ingest
