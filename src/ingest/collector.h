#pragma once

// Maps the sources' messages to points, aligns them to snapshots, and passes on frames and switch reports. It has no
// clock and does no I/O. A device's time never moves the snapshots: a value that is early or late is only counted.

#include "ingest/delivery_monitor.h"
#include "ingest/frame_assembler.h"
#include "ingest/mqtt/metadata.h"

namespace gridse::ingest {

// The value of a status or tap point.
struct SwitchReport {
  Index point = 0;
  int value = 0;
  std::int64_t time_ms = 0;
};

class Collector {
 public:
  struct Handlers {
    FrameAssembler::FrameHandler on_frame;
    std::function<void(std::vector<SwitchReport>)> on_switch_reports;
    std::function<void(Index source, const std::string& group, const Sample&)> on_unmapped_sample;  // optional
  };

  // `model` must outlive the collector.
  Collector(const TelemetryModel& model, Timing timing, std::int64_t time_ms, Handlers handlers);
  Collector(const Collector&) = delete;
  Collector& operator=(const Collector&) = delete;

  void handle_message(Index source, const Message& message, std::int64_t arrival_time_ms);
  std::int64_t release_due_frames(std::int64_t time_ms) { return assembler_.release_due_frames(time_ms); }
  // Replaces the set of points whose newest report the topology log does not reflect.
  void set_unapplied_points(const std::set<Index>& points);

  // By source index.
  [[nodiscard]] std::vector<SourceStatus>& get_statuses() { return statuses_; }
  [[nodiscard]] const DeliveryMonitor& get_monitor() const { return monitor_; }
  // Names the first point whose newest sample is an undeclared status. Empty if there is none.
  [[nodiscard]] std::string describe_configuration_error() const;

 private:
  struct PointState {
    std::uint32_t match_count = 0;  // in the current message
    bool is_double_point = false;   // it has sent a 2, although its source declares the single-point encoding
  };
  struct Match {
    Index point = 0;
    const Sample* sample = nullptr;
    std::optional<PointValue> value;
    std::optional<std::int64_t> time_ms;  // the device's
  };
  struct Arrival {
    Index source = 0;
    const Message& message;
    const PointGroup& group;
    std::int64_t time_ms = 0;
    std::optional<mqtt::MessageMetadata> metadata;
  };

  // Returns one entry per mapped sample.
  std::vector<Match> match_samples(Arrival& arrival);
  // Both throw InputError.
  void convert_match(const Arrival& arrival, Match& match);
  void check_status_encoding(Index point_index, const Sample& sample);
  void record_point_error(Index point, std::string_view error);
  void add_measurement(const Arrival& arrival, const Match& match);
  void add_switch_report(const SwitchReport& report, std::vector<SwitchReport>& reports);
  void confirm_unchanged_values(const Arrival& arrival);

  const TelemetryModel& model_;
  Timing timing_;
  Handlers handlers_;
  std::vector<SourceStatus> statuses_;
  std::vector<PointState> point_states_;
  boost::unordered_flat_map<Index, SwitchReport> newest_switch_reports_;  // by point index
  std::set<Index> undeclared_status_points_;
  DeliveryMonitor monitor_;
  Substitutes substitutes_;
  FrameAssembler assembler_;
};

}  // namespace gridse::ingest
