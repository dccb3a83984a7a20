#pragma once

// Maps the sources' messages to points, aligns them to snapshots, and passes on frames and switch reports. It has no
// clock and does no I/O. A device's time never moves the snapshots: a value that is early or late is only counted.

#include "ingest/delivery_monitor.h"
#include "ingest/frame_assembler.h"
#include "ingest/mqtt/metadata.h"
#include "ingest/recent_reports.h"
#include "ingest/switching_graph.h"

namespace gridse::ingest {

// The value of a status or tap point.
struct SwitchReport {
  Index point = 0;
  int value = 0;
  std::int64_t time_ms = 0;  // the device's, or else the arrival time
  bool has_device_time = true;
  bool is_retained = false;
  // When it would have arrived at the earliest if it had not waited, and when it did.
  TimeRange arrival{time_ms, time_ms};
  std::uint32_t interruption_count = 0;  // of its source
  // A live report with a time is passed on again once its device has reported no other state for three periods. A
  // replay ends with the current state, so a report that has settled is the current one even if its time is older.
  bool is_settled = false;
  // The device is unsynchronized and its time is over a period old, so that time only orders its reports.
  bool is_effective_on_arrival = false;
  // Its time is before that of an earlier report. Until it has settled, it only puts that report in doubt.
  bool is_out_of_order = false;
  // When the same report first arrived, if it was then refused because its time was over a period ahead.
  std::optional<std::int64_t> early_arrival_time_ms;
};

inline bool is_undated(const SwitchReport& report) { return report.is_retained && !report.has_device_time; }

// Each message that a source sent before `time_ms` has been delivered, or counted as an interruption.
struct SourceProgress {
  Index source = 0;
  std::int64_t time_ms = 0;
  std::uint32_t interruption_count = 0;
};

// What a gateway knew about the report behind a change. The log keeps it for gateways that start later.
enum class ReportKind : std::uint8_t {
  kOrdinary,
  kOlder,       // its device's time was not later than the state that it replaced, or than an earlier report
  kUnretained,  // the broker retained another state without a time, which is older
  kUndated,     // it was retained without a time, and may be an older state that the broker has restored from its disk
  kReversed,    // it followed another state that was never logged
};

// A report's device time and value.
using ReportKey = std::pair<std::int64_t, int>;

struct LoggedChange {
  std::int64_t version = 0;
  std::int64_t effective_time_ms = 0;
  grid::TopologyChange elements;
  std::int64_t recorded_time_ms = effective_time_ms;
  bool is_reported = false;  // a gateway derived it from a report
  ReportKind kind = ReportKind::kOrdinary;
  // A report that was refused as early, and that the change's states have superseded.
  std::optional<ReportKey> obsolete_report;
};

class Collector {
 public:
  struct Handlers {
    FrameAssembler::FrameHandler on_frame;
    std::function<void(std::vector<SwitchReport>)> on_switch_reports;
    std::function<void(Index source, const std::string& group, const Sample&)> on_unmapped_sample;  // optional
    std::function<void(const SourceProgress&)> on_progress;                                         // optional
    // Optional. Requests a topic's retained message, because only that shows whether a live message was retained.
    std::function<void(Index source, const std::string& topic, FetchMode)> request_retained_message;
    // Optional. Receives each MQTT report once that is refused because its time is over a period ahead, and
    // again, with early_arrival_time_ms, whenever it arrives as a retained message.
    std::function<void(const SwitchReport&)> on_early_report;
  };

  // `model` must outlive the collector.
  Collector(const TelemetryModel& model, Timing timing, std::int64_t time_ms, Handlers handlers);
  Collector(const Collector&) = delete;
  Collector& operator=(const Collector&) = delete;

  void handle_message(Index source, const Message& message, std::int64_t arrival_time_ms);
  void handle_progress(Index source, std::int64_t time_ms);
  // Ends the holds that `changes`, taken as one, make obsolete. Call it for all changes of the topology log, in order.
  void handle_changes(const std::vector<LoggedChange>& changes, std::int64_t time_ms);
  // Call it between the changes before and after a model activation, with the states at that activation.
  void handle_network(const IndexedNetwork& network, std::int64_t activation_time_ms);
  // Set it while changes of the topology log may be missing.
  void set_holds_suspended(bool is_suspended);
  // Call it after rebind_points. Passes on the newest reports that the previous tap ranges excluded.
  void report_refused_taps();
  // `state` is another gateway's.
  void merge_hold_state(Index point, const HoldCopy& state, std::int64_t time_ms);
  std::int64_t release_due_frames(std::int64_t time_ms);
  // Replaces the set of points whose newest report the topology log does not reflect.
  void set_unapplied_points(const std::set<Index>& points);

  // By source index.
  [[nodiscard]] std::vector<SourceStatus>& get_statuses() { return statuses_; }
  [[nodiscard]] const Substitutes& get_substitutes() const { return substitutes_; }
  [[nodiscard]] FrameAssembler& get_assembler() { return assembler_; }
  [[nodiscard]] const DeliveryMonitor& get_monitor() const { return monitor_; }
  // Names the first point whose newest sample is an undeclared status. Empty if there is none.
  [[nodiscard]] std::string describe_configuration_error() const;

 private:
  struct PointState {
    std::uint32_t match_count = 0;  // in the current message
    bool is_double_point = false;   // it has sent a 2, although its source declares the single-point encoding
    std::optional<std::uint32_t> live_interruption_count;  // of its source, at its last message that was not retained
  };
  struct Match {
    Index point = 0;
    const Sample* sample = nullptr;  // null if the message has something else in place of its value
    std::optional<PointValue> value;
    std::optional<std::int64_t> time_ms;  // the device's

    [[nodiscard]] std::optional<double> get_number() const {
      return value ? std::optional(value->value) : std::nullopt;
    }
  };
  struct Arrival {
    Index source = 0;
    const Message& message;
    const PointGroup& group;
    std::int64_t time_ms = 0;
    std::optional<mqtt::MessageMetadata> metadata;
    std::optional<std::int64_t> message_time_ms;  // at the root of an MQTT payload
    std::vector<SwitchReport> reports;            // to pass on
    std::optional<FetchMode> fetch_mode;          // if the topic's retained message is needed

    [[nodiscard]] TimeRange get_time_range(std::optional<std::int64_t> device_time_ms) const {
      return {device_time_ms.value_or(time_ms - message.max_delay.count()), device_time_ms.value_or(time_ms)};
    }
  };
  struct SwitchHistory {
    SwitchReport newest;  // by the device's time
    RecentReports recent_reports;
    RecentReports early_reports;        // of an MQTT source
    std::optional<int> last_new_value;  // of the last report that neither of these had, even if it was early
    std::optional<int> passed_value;    // of the last report that was passed on
    std::optional<int> retained_value;  // unless the retained message has been requested again
    std::optional<int> last_value;      // of the last report to arrive that was no replay
    bool has_untimed_reports = false;
    // A phasor unit's out-of-order report has settled, and all later ones were over a period old.
    bool is_clock_behind = false;
  };
  // The log does not tell whether a change's time is a device's or only a lower bound. A report without a time does.
  struct LoggedTransition {
    std::optional<TimeRange> time;  // from the effective to the recorded time of the last reported change
    bool is_undated = false;        // this gateway has the current state without the time of its transition
  };

  // Returns one entry per point that the message gives a value or invalidates.
  std::vector<Match> match_samples(Arrival& arrival);
  void match_displaced_points(const Arrival& arrival, const Sample& sample, std::vector<Match>& matches);
  // Both throw InputError.
  void convert_match(const Arrival& arrival, Match& match);
  void check_status_encoding(Index point_index, const Sample& sample);
  void record_point_error(Index point, std::string_view error);
  void handle_match(Arrival& arrival, const Match& match);
  void add_measurement(const Arrival& arrival, const Match& match);
  // Whether the message is retained and the point has had a live one since. Without an interruption, that is the newer.
  [[nodiscard]] bool is_superseded(const Arrival& arrival, Index point) const;
  void record_unknown_state(const Arrival& arrival, Index point);
  [[nodiscard]] SwitchReport make_switch_report(const Arrival& arrival, const Match& match);
  void record_new_value(const Arrival& arrival, const SwitchReport& report);
  void record_early_report(Arrival& arrival, const Match& match);
  void postpone_report(const SwitchReport& report);
  void add_postponed_report(Index source, const SwitchReport& report, std::int64_t time_ms);
  void add_postponed_reports(Index source, std::int64_t time_ms);
  void add_switch_report(Arrival& arrival, const Match& match);
  // Compares a valid report with the point's earlier ones.
  void order_switch_report(Arrival& arrival, SwitchReport report);
  void track_live_report(const Arrival& arrival, const SwitchReport& report, bool can_settle);
  // Passes on the reports that have settled by `time_ms`, and the source's progress.
  void report_progress(Index source, std::int64_t time_ms);
  void confirm_unchanged_values(const Arrival& arrival);
  // Both pass the time range of a switching to graph_.
  void record_reported_transition(const SwitchReport& report, std::optional<int> previous_value);
  void record_logged_transitions(const LoggedChange& change);
  [[nodiscard]] std::int64_t get_oldest_hold_time_ms(std::int64_t time_ms) const;
  void end_switched_holds(std::int64_t time_ms);
  void end_holds(const SwitchingGraph::AffectedPoints& affected, std::int64_t time_ms);

  const TelemetryModel& model_;
  Timing timing_;
  Handlers handlers_;
  std::vector<SourceStatus> statuses_;
  std::vector<PointState> point_states_;
  boost::unordered_flat_map<Index, SwitchHistory> switch_histories_;  // by point index
  // By source and point index: the first of its consecutive live reports with a time and its current value.
  std::vector<boost::unordered_flat_map<Index, SwitchReport>> live_reports_;
  std::map<Index, SwitchReport> refused_taps_;  // outside the range, which a model activation may extend
  // By point: the first and the last early report of its current value, ascending by time.
  std::map<Index, std::vector<SwitchReport>> postponed_reports_;
  std::set<Index> undeclared_status_points_;
  std::optional<SwitchingGraph> graph_;  // if a point has a hold
  // By element ID and SwitchAttribute::index.
  std::map<std::pair<Id, std::uint8_t>, LoggedTransition> logged_transitions_;
  // The arguments of record_reported_transition while the holds are suspended, because graph_ may lack earlier changes.
  std::vector<std::pair<SwitchReport, std::optional<int>>> deferred_transitions_;
  DeliveryMonitor monitor_;
  Substitutes substitutes_;
  FrameAssembler assembler_;
};

}  // namespace gridse::ingest
