#pragma once

// Aligns the sources' samples to snapshots, and passes on frames and switch reports. It has no clock, does no I/O, and
// knows no protocol. A device's time never moves the snapshots: a value that is early or late is only counted.

#include "telemetry/frame_assembler.h"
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
    PointMatcher::Observers observers;
  };

  // `model` must outlive the collector.
  Collector(const TelemetryModel& model, Timing timing, std::int64_t time_ms, Handlers handlers);
  Collector(const Collector&) = delete;
  Collector& operator=(const Collector&) = delete;

  void handle_message(Index source, const Message& message, std::int64_t arrival_time_ms);
  // Each message that the source sent before `progress_time_ms` has been delivered, or counted as an interruption.
  void handle_progress(Index source, std::int64_t progress_time_ms, std::int64_t time_ms);
  // For a source without probes, whose messages have ascending times and so are its progress.
  void handle_stream_message(Index source, const Message& message, std::int64_t arrival_time_ms);
  // Call it first if a TopologyFollower calls the next three. Otherwise the states are those of the model's network.
  void await_log();
  void handle_model(const LoggedModel& model);
  void handle_changes(const std::vector<protocol::LoggedChange>& changes, std::int64_t time_ms);
  void set_log_current(bool is_current);
  // `state` is another gateway's.
  void merge_hold(Index point, const HoldRegister& state, std::int64_t time_ms);
  // Returns the time at which to call it again.
  std::int64_t release_due_frames(std::int64_t time_ms);

  // By source index.
  [[nodiscard]] std::vector<SourceStatus>& get_statuses() { return statuses_; }
  [[nodiscard]] const Substitutes& get_substitutes() const { return substitutes_; }
  [[nodiscard]] FrameAssembler& get_assembler() { return assembler_; }
  [[nodiscard]] const SourceMonitor& get_monitor() const { return monitor_; }
  [[nodiscard]] std::string describe_configuration_error() const { return matcher_.describe_configuration_error(); }

 private:
  void handle_sample(Index source, const PointSample& sample, const Delivery& delivery);
  void add_switch_state(Index source, const PointSample& sample, const Delivery& delivery);
  void add_measurement(Index source, const PointSample& sample, const Delivery& delivery);
  // Returns false if the point's last value has expired.
  bool monitor_held_value(Index point, std::int64_t time_ms);
  void forward_reports(std::int64_t time_ms);
  void record_transition(protocol::SwitchKey key, const protocol::ReportTime& time);
  void end_switched_holds(std::int64_t time_ms);
  void end_holds(const SwitchingGraph::AffectedPoints& affected);

  const TelemetryModel& model_;
  Timing timing_;
  Handlers handlers_;
  std::vector<SourceStatus> statuses_;
  PointMatcher matcher_;
  // By point index: the interruption count of its source at its last sample that was not fetched.
  std::vector<std::optional<std::uint32_t>> live_interruption_counts_;
  std::optional<SwitchingGraph> graph_;  // if a point has a hold
  // The fetched reports with a time, until the holds have been compared with them.
  std::map<protocol::SwitchKey, std::int64_t> fetched_report_times_ms_;
  bool has_read_log_ = true;
  SwitchTracker tracker_;
  SourceMonitor monitor_;
  Substitutes substitutes_;
  FrameAssembler assembler_;
};

}  // namespace gridse::telemetry
