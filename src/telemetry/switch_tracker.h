#pragma once

// Keeps the last report of each status and tap, forwards it for as long as the topology log would take it, and knows
// which logged states the sources confirm. It has no clock and does no I/O. The order is decided by the topology writer
// (cluster/switch_table.h), so a report may be forwarded late, twice or by several gateways.
//
// The log lacks reports that change nothing. So a report with an older time than one of those is not forwarded: it is
// either a replay or follows a reset of the device's clock, and the state is unknown.

#include <set>

#include "cluster/switch_table.h"
#include "telemetry/model.h"
#include "telemetry/point_sample.h"

namespace gridse::telemetry {

// With any other cause, the state is unknown. docs/telemetry-states.md lists them.
inline constexpr std::string_view kOverriddenCause = "overridden";
inline constexpr std::string_view kNotYetLoggedCause = "not_yet_logged";

// Why a source does not confirm the logged state.
struct SwitchDoubt {
  std::string_view cause;
  std::optional<int> reported_value;  // if a current report contradicts the log
};

class SwitchTracker {
 public:
  // The first two arguments must outlive this object. It starts with the states of the model's network.
  SwitchTracker(const TelemetryModel& model, const std::vector<SourceStatus>& statuses, Milliseconds period);

  void record_sample(const PointSample& sample, const Delivery& delivery);
  // `table` lacks only the values that `network` has.
  void set_model(const IndexedNetwork& network, protocol::TopologyVersion model_version, protocol::SwitchTable table);
  void apply_change(const protocol::LoggedChange& change);
  // Set it to false while changes of the log may be missing.
  void set_log_current(bool is_current) { is_log_current_ = is_current; }
  // Returns the reports that are due. Call it after each message, and whenever a source has progressed.
  std::optional<protocol::SwitchReportBatch> take_reports(std::int64_t time_ms);

  // Returns the time up to which the point's last sample is known to have had no successor, or 0.
  [[nodiscard]] std::int64_t get_confirmation_time_ms(Index point) const;
  // Whether a retained `sample` contradicts the last one, and no time shows it to be older.
  [[nodiscard]] bool may_be_lost_report(const PointSample& sample, const Delivery& delivery) const;
  // Whether the log would have to change for the last sample, and has no override that prevents it.
  [[nodiscard]] bool is_switching_pending(Index point) const;
  [[nodiscard]] protocol::TopologyVersion get_model_version() const { return model_version_; }
  [[nodiscard]] bool has_reported(Index point) const;
  [[nodiscard]] std::optional<SwitchDoubt> find_doubt(Index point, std::int64_t time_ms) const;

 private:
  // Consecutive reports of one value, in the order of their times and without an interruption between them.
  struct Run {
    int value = 0;
    protocol::ReportTime first;
    protocol::ReportTime last;
    bool is_transition = false;  // as in protocol::SwitchReport
    std::uint32_t interruption_count = 0;
    std::optional<std::int64_t> known_until_ms;  // once another sample has followed, or if the last one was dropped
  };
  struct Track {
    std::vector<SwitchAttribute> attributes;  // in the active model, which may lack the element
    bool is_replaced = false;                 // see is_element_replaced
    std::optional<Run> current;               // empty after an invalid sample
    std::optional<Run> previous;              // the newest by time of all earlier ones
    std::int64_t arrival_time_ms = 0;         // of the last sample
    std::uint32_t interruption_count = 0;     // likewise
    std::int64_t device_time_ms = 0;          // likewise; 0 without one
    std::int64_t due_time_ms = 0;             // in schedule_
  };
  using Report = std::pair<protocol::ReportTime, protocol::SwitchReport>;

  static bool is_later(const Run& run, const std::optional<Run>& previous);
  [[nodiscard]] const SourceStatus& get_status(Index point) const { return statuses_[*model_.point_sources[point]]; }
  [[nodiscard]] protocol::ReportTime make_report_time(const PointSample& sample, const Delivery& delivery) const;
  void end_current_run(Index point, std::int64_t time_ms);
  // Returns `time`, which belongs to `run`, with its known_until_ms.
  [[nodiscard]] protocol::ReportTime add_progress(Index point, const Run& run, protocol::ReportTime time) const;
  // Always has a value.
  [[nodiscard]] protocol::SwitchState get_logged_state(Index point, const SwitchAttribute& attribute) const;
  // Returns the report that the log would take, if there is one.
  [[nodiscard]] std::optional<Report> find_report(Index point, const SwitchAttribute& attribute,
                                                  std::int64_t time_ms) const;
  // Whether only another sample or a change of the log can give the point a report to forward.
  [[nodiscard]] bool is_settled(Index point) const;
  void schedule_point(Index point, std::int64_t due_time_ms);

  const TelemetryModel& model_;
  const std::vector<SourceStatus>& statuses_;
  std::int64_t period_ms_;
  boost::unordered_flat_map<Index, Track> tracks_;  // by point index
  std::multimap<Id, Index> points_by_element_;
  std::set<std::pair<std::int64_t, Index>> schedule_;  // the points that are not settled, by due time
  protocol::SwitchTable table_;
  protocol::TopologyVersion model_version_ = protocol::kInitialTopologyVersion;
  bool is_log_current_ = true;
};

}  // namespace gridse::telemetry
