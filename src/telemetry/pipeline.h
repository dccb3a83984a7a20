#pragma once

// Runs one TelemetryModel: its sockets, decoding and frame assembly on a thread of their own, and the topology log on
// the gateway's main thread. All functions and callbacks run on the main thread.

#include <deque>
#include <thread>

#include "telemetry/hold_replicator.h"
#include "telemetry/receiver.h"
#include "telemetry/status_report.h"

namespace gridse::telemetry {

class Pipeline {
 public:
  using HeldPoints = std::shared_ptr<const protocol::HeldValuesReply>;

  struct Options {
    std::shared_ptr<TelemetryModel> model;        // which nothing else uses any more
    protocol::TopologyVersion model_version = 0;  // of its network
    Timing timing;
    std::vector<std::string> gateways;  // those that connect to the sources
    std::string gateway_name;
    Receiver::Clock get_time_ms;  // thread-safe
    // Counts the results of the frames, and must outlive the main loop's callbacks.
    SourceStatus* gateway_status = nullptr;
    HeldPoints held_points;  // of the previous pipeline, or null
  };
  struct Status {
    std::vector<SourceSummary> sources;
    std::string configuration_error;
    bool has_unbound_row = false;  // see find_unbound_row
  };

  // All references must outlive this object. Unless is_idle(), `main_loop` must not run after its destruction.
  Pipeline(net::EventLoop& main_loop, Options options, protocol::Ingest& ingest, protocol::Reader& reader);
  ~Pipeline() { loop_.stop(); }

  void handle_message(const std::string& sender, const protocol::HeldValuesMessage& message);
  // It calls `callback` even if stop follows, but must not follow stop.
  void read_status(std::function<void(const Status&)> callback);
  // Closes the connections, and then passes the held values to `callback`.
  void stop(std::function<void(HeldPoints)> callback);
  [[nodiscard]] bool is_idle() const { return is_stopped_; }

 private:
  void run_thread();
  void start_receiver();
  void start_replicator();
  void run_replicator_tick();
  void post_frame(const StreamFrame& frame);
  void post_log_task(std::function<void()> task);
  void run_log_task();
  void post_changes(std::vector<protocol::LoggedChange> changes);
  void post_log_state(bool is_current);
  void post_model(LoggedModel model);
  void bind_network(const IndexedNetwork& network);
  [[nodiscard]] std::int64_t get_time_ms() const { return options_.get_time_ms(); }

  const Options options_;
  TelemetryModel& model_;  // The main thread reads nothing that rebind_points writes.

  // Used on the main thread.
  net::EventLoop& main_loop_;
  protocol::Ingest& ingest_;
  protocol::Reader& reader_;
  std::optional<TopologyFollower> follower_;  // until stop
  bool is_stopped_ = false;

  // Used on thread_.
  net::EventLoop loop_;
  std::optional<std::size_t> unbound_row_number_;
  std::deque<std::function<void()>> log_tasks_;  // the first has run
  std::optional<Receiver> receiver_;
  std::optional<HoldReplicator> replicator_;
  std::function<void(HeldPoints)> on_stop_;
  std::jthread thread_;  // last, so that it is joined first
};

}  // namespace gridse::telemetry
