#pragma once

// Aligns the sources' samples to snapshots, and passes on frames and switch reports. It has no clock, does no I/O, and
// knows no protocol. A device's time never moves the snapshots: a value that is early or late is only counted.

#include <span>

#include "telemetry/doubt_reporter.h"
#include "telemetry/outstation/tracker.h"
#include "telemetry/point_matcher.h"
#include "telemetry/source_monitor.h"
#include "telemetry/switching_graph.h"
#include "telemetry/topology_follower.h"

namespace gridse::telemetry {

class Collector {
 public:
  struct Handlers {
    FrameAssembler::FrameHandler on_frame;
    std::function<void(protocol::SwitchReportBatch)> on_switch_reports;
    PeerSender send_to_peer;
    PointMatcher::Observers observers;
    FrameAssembler::FailureHandler on_stream_failure;  // optional
    outstation::Tracker::Handlers outstations;
    DoubtReporter::NoticeHandler on_switch_doubts;  // optional
    // Optional. Gets the newest time that a device has sent since the last call, about once per period.
    std::function<void(std::int64_t time_ms)> on_device_time;
  };

  // `model` must outlive the collector, which binds its points to each activated network. `peers` are the other
  // gateways that connect to the sources.
  Collector(TelemetryModel& model, Timing timing, std::int64_t time_ms, Handlers handlers,
            const std::vector<std::string>& peers = {}, int page_size = HoldReplicator::kDefaultPageSize);
  Collector(const Collector&) = delete;
  Collector& operator=(const Collector&) = delete;

  void handle_message(Index source, const Message& message, std::int64_t arrival_time_ms) {
    handle_messages(source, {&message, 1}, arrival_time_ms);
  }
  void handle_messages(Index source, std::span<const Message> messages, std::int64_t arrival_time_ms);
  // Each message that the source sent before `progress_time_ms` has been delivered, or counted as an interruption.
  void handle_progress(Index source, std::int64_t progress_time_ms, std::int64_t time_ms);
  // For a source without probes, whose messages have ascending times and so are its progress.
  void handle_stream_message(Index source, const Message& message, std::int64_t arrival_time_ms);
  // `device_time_ms` is that of a live message.
  void record_device_time(Index source, std::int64_t device_time_ms, std::int64_t time_ms);
  // Call it when an outstation's connection has changed. Returns the time at which release_due_frames calls it.
  std::int64_t update_links(std::int64_t time_ms);
  void handle_peer_message(const std::string& sender, const protocol::Envelope& message, std::int64_t time_ms);
  // Call it first if a TopologyFollower calls the next function. Otherwise the states are those of the model's network.
  void await_log();
  void handle_log_update(const LogUpdate& update, std::int64_t time_ms);
  // Returns the time at which to call it again.
  std::int64_t release_due_frames(std::int64_t time_ms);

  // By source index.
  [[nodiscard]] std::vector<SourceStatus>& get_statuses() { return statuses_; }
  [[nodiscard]] Substitutes& get_substitutes() { return substitutes_; }
  [[nodiscard]] HoldReplicator& get_replicator() { return replicator_; }
  [[nodiscard]] const SourceMonitor& get_monitor() const { return monitor_; }
  [[nodiscard]] protocol::TelemetryReport make_report(std::int64_t time_ms, bool is_detailed) const;

 private:
  void record_message(Index source, const Message& message, std::int64_t arrival_time_ms);
  void date_outstation_value(Index source, Index point, const Message& message, Delivery& delivery);
  void release_frames(std::int64_t time_ms);
  // Returns whether the sample can be newer than those that have arrived.
  bool record_delivery(Index source, const PointSample& sample, const Delivery& delivery);
  void handle_sample(Index source, const PointSample& sample, const Delivery& delivery);
  void record_omissions(const PointGroup& group, std::int64_t snapshot_id);
  void add_switch_state(Index source, const PointSample& sample, const Delivery& delivery);
  void add_measurement(Index source, const PointSample& sample, const Delivery& delivery);
  void handle_model(const LoggedModel& model);
  void handle_changes(const std::vector<protocol::LoggedChange>& changes, std::int64_t time_ms);
  void set_log_current(bool is_current);
  void forward_reports(std::int64_t time_ms);
  void record_transition(protocol::SwitchKey key, const protocol::ReportTime& time);
  void end_switched_holds(std::int64_t time_ms);
  void end_holds(const SwitchingGraph::AffectedPoints& affected);

  TelemetryModel& model_;
  Timing timing_;
  Handlers handlers_;
  std::vector<SourceStatus> statuses_;
  PointMatcher matcher_;
  // By point index: the interruption count of its source at its last sample that was not fetched.
  std::vector<std::optional<std::uint32_t>> live_interruption_counts_;
  // By the index of an outstation's state without events: when its last value was read at the earliest.
  boost::unordered_flat_map<Index, std::int64_t> poll_times_ms_;
  std::optional<SwitchingGraph> graph_;  // if a point has a hold, or is a status or a tap
  // The fetched reports with a time, until the holds have been compared with them.
  SwitchingGraph::ChangeTimes fetched_report_times_ms_;
  std::optional<std::int64_t> aligned_snapshot_id_;  // of a measurement in the current message
  // By source index: whether its clock has ever agreed with the cluster's. Otherwise it says nothing about that one.
  std::vector<bool> has_clock_agreed_;
  std::int64_t newest_device_time_ms_ = 0;    // since on_device_time
  std::int64_t device_time_snapshot_id_ = 0;  // of that call
  bool has_read_log_ = true;
  std::optional<LoggedModel> pending_model_;  // until the frames of the previous model have left
  std::optional<std::size_t> unbound_row_number_;
  SwitchTracker tracker_;
  Substitutes substitutes_;
  SourceMonitor monitor_;
  FrameAssembler assembler_;
  HoldReplicator replicator_;
  bool has_peers_;
  LinkTable links_;
  outstation::Tracker outstations_;
  DoubtReporter doubts_;
};

}  // namespace gridse::telemetry
