#pragma once

// Derives topology changes from the difference between the reported switch states and those of the topology log.
//
// For each attribute the later statement wins, whether it is a report or a change in the log. The result depends on
// states and not on events, so two gateways, a restarted gateway and a repeated message all agree, and a change that
// arrives out of order is corrected by the next one.
//
// A report overrides an operator's entry only if it is certainly later. It overrides a change that another report
// caused if the device's times say so. If it has no time or has settled, it also does if it arrived later and the
// source has delivered no newer one since. While the device has since sent another state with an older time, it
// overrides no change that was recorded after it, because a gateway that has started later may know only that state.
//
// A retained state without a time has no age, so a gateway that starts can only judge it by the log. An unchanged state
// is therefore logged again if a device confirms an operator's entry or a change of the kind kUndated, or
// the broker starts or ceases to retain an older state, which must not override it.
// So is a state that returns before its change is logged, because that ends held values.
//
// A report whose time was ahead looks current once that time has come. If an entry or another report supersedes it, the
// unchanged state is logged once more with that report in its request ID, and no gateway then applies it.
//
// Gateways that disagree cannot log in a loop. Each change of a value has a later time than the one that it replaces,
// and a report's times are fixed. Each kind of repetition needs a report that has arrived since the last of that kind.

#include "ingest/collector.h"

namespace gridse::ingest {

struct SwitchRequest {
  std::string request_id;  // equal on gateways that derive the same change from the same log
  std::int64_t effective_time_ms = 0;
  std::string update_json;
  std::string author;  // the source of its first element
  // It only repeats the logged state, so it must not be recorded after a change that was not read.
  bool is_conditional = false;
};

// The update may belong to any model.
grid::TopologyChange parse_logged_update(std::string_view update_json);
ReportKind parse_report_kind(std::string_view request_id);
std::optional<ReportKey> parse_obsolete_report(std::string_view request_id);

class SwitchReconciler {
 public:
  // `model` must outlive this object.
  explicit SwitchReconciler(const TelemetryModel& model);

  void add_report(const SwitchReport& report);
  // Call it for a report that was refused because its time is ahead, and again if the broker retains it.
  void record_early_report(const SwitchReport& report);
  void record_progress(const SourceProgress& progress);
  // Call it for each change of the log, in order. It may belong to any model.
  void record_change(const LoggedChange& change);
  [[nodiscard]] bool is_reported_change(std::string_view request_id, std::string_view author) const;
  // Any state may have changed up to `last_version`, so no later request may have the ID of a request before that.
  void record_lost_versions(std::int64_t last_version);
  // Call it after a model activation, with the network of the last recorded version. Reports that this network would
  // refuse are then not requested, and those whose state the activation has reset are requested again.
  void record_network(const IndexedNetwork& network, std::int64_t version, std::int64_t time_ms);

  [[nodiscard]] bool has_differences() const { return !differences_.empty(); }
  // Returns one request for the differences of each time and topic, the earliest first. No two of them set the same
  // attribute, and at most one is conditional.
  [[nodiscard]] std::vector<SwitchRequest> list_requests(std::size_t count_limit) const;
  // Returns the points whose newest report differs from the log and is not requested, or may be obsolete.
  [[nodiscard]] std::set<Index> list_unapplied_points() const;

 private:
  using Key = std::pair<Id, std::uint8_t>;  // an element and a SwitchAttribute::index

  struct LogState {
    int value = 0;
    std::int64_t version = 0;
    std::int64_t effective_time_ms = 0;
    std::int64_t recorded_time_ms = 0;
    bool is_reported = false;
    bool is_reset = false;  // by the model file, which any report overrides
    ReportKind kind = ReportKind::kOrdinary;
  };
  // The consecutive reports with one value.
  struct ReportState {
    int value = 0;
    std::int64_t first_time_ms = 0;  // at which a change would be effective
    std::int64_t last_time_ms = 0;
    std::int64_t earliest_time_ms = 0;  // at which the last one can have been made
    SwitchReport last;
    std::optional<std::int64_t> gap_time_ms;  // from which a newer report may have been lost
    std::optional<SwitchReport> settled;
    std::int64_t previous_time_ms = 0;   // first_time_ms of the previous value, if the order of both is certain
    bool is_contradicted = false;        // by an out-of-order report that has not settled
    std::optional<int> retained_value;   // unless a live report may have replaced it
    std::optional<int> ambiguous_value;  // retained without a time, and either older or newer

    [[nodiscard]] bool has_older_retained_state() const { return retained_value.value_or(value) != value; }
  };
  struct State {
    Index point = 0;
    std::optional<SwitchAttribute> attribute;  // in the active model
    LogState logged;
    LogState logged_report;  // the newest that is_reported
    RecentReports logged_reports;
    std::map<ReportKind, std::int64_t> repetition_times_ms;  // when a gateway last logged an unchanged value
    std::int64_t arrival_time_ms = 0;                        // of the newest report, even if it was not applied
    std::optional<ReportState> reported;
    std::optional<SwitchReport> early_report;           // the last one
    std::optional<SwitchReport> retained_early_report;  // unless a later one may have replaced it
    std::set<ReportKey> obsolete_reports;               // see LoggedChange
    // What the broker may have retained when the source last delivered: the last fetched value and those since.
    std::set<int> retainable_values;
    // The time of an operator's entry that an older report has replaced, because both were requested concurrently.
    std::optional<std::int64_t> overtaken_time_ms;
    bool is_replaced = false;  // see is_element_replaced
  };
  struct Difference {
    std::int64_t effective_time_ms = 0;
    ReportKind kind = ReportKind::kOrdinary;
    std::optional<ReportKey> obsolete_report;

    [[nodiscard]] bool is_conditional() const { return obsolete_report || kind == ReportKind::kReversed; }
  };
  enum class Order : std::uint8_t { kLater, kUndecided, kNotLater };

  static ReportState make_report_state(const SwitchReport& report, const std::optional<ReportState>& previous);
  static void apply_change(const LoggedChange& change, int value, State& state);
  static void apply_report(const SwitchReport& report, State& state);
  // Returns the kind with which a reported state that equals the logged one must be logged again, if it must.
  static std::optional<ReportKind> find_repetition_kind(const State& state);
  static Difference make_difference(const State& state);
  // Whether the log must still record that the early report is superseded.
  static bool has_unlogged_obsolete_report(const State& state, const SwitchReport& early);
  void update_repetition(const Key& key, const State& state);
  void record_interruption_count(Index source, std::uint32_t interruption_count);
  [[nodiscard]] Order compare_with_log(const State& state) const;
  // `keys` are ascending.
  [[nodiscard]] SwitchRequest make_request(const Difference& difference, const std::vector<Key>& keys) const;
  void update_difference(const Key& key, const State& state);
  void update_reported_difference(const Key& key, const State& state);

  const TelemetryModel& model_;
  std::map<Key, State> states_;
  std::map<Key, Difference> differences_;
  std::set<Key> unapplied_keys_;
  std::set<Key> undecided_keys_;          // until their source has progressed
  std::vector<SourceProgress> progress_;  // by source index
};

}  // namespace gridse::ingest
