#include "ingest/switch_reconciler.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/digest.h"
#include "common/parse_number.h"
#include "grid/json/dataset_reader.h"
#include "grid/topology_change.h"
#include "ingest/points/row_parser.h"

namespace gridse::ingest {
namespace {

// Keeps an update below the topology log's size limit.
constexpr std::size_t kElementCountLimit = 4000;
constexpr std::size_t kRequestDigestSize = 12;
constexpr std::string_view kRequestIdPrefix = "telemetry-";
constexpr std::string_view kObsoleteReportPrefix = "telemetry-obsolete-";

std::string format_request_prefix(ReportKind kind) {
  constexpr std::array<std::string_view, 5> kKindNames = {"", "older-", "unretained-", "undated-", "reversed-"};
  return fmt::format("{}{}", kRequestIdPrefix, kKindNames.at(static_cast<std::size_t>(kind)));
}

bool is_older(const SwitchReport& report, const SwitchReport& previous) {
  return report.has_device_time && report.time_ms < previous.time_ms;
}

bool has_certain_order(const SwitchReport& report) { return !is_undated(report) && !report.is_out_of_order; }

}  // namespace

grid::TopologyChange parse_logged_update(std::string_view update_json) {
  if (update_json.empty()) {
    return {};
  }
  const grid::JsonDocument document(update_json);
  grid::ViolationList violations;
  grid::TopologyChange change;
  grid::read_components(document.get_root(), {}, grid::UnknownKeys::kReject, violations,
                        [&](grid::ElementReader& reader) {
                          reader.read_elements<grid::ElementChange>(
                              [&](const grid::ElementChange& element) { change.push_back(element); });
                        });
  violations.throw_if_any();
  return change;
}

ReportKind parse_report_kind(std::string_view request_id) {
  for (const ReportKind kind :
       {ReportKind::kOlder, ReportKind::kUnretained, ReportKind::kUndated, ReportKind::kReversed}) {
    if (request_id.starts_with(format_request_prefix(kind))) return kind;
  }
  return ReportKind::kOrdinary;
}

std::optional<ReportKey> parse_obsolete_report(std::string_view request_id) {
  if (!request_id.starts_with(kObsoleteReportPrefix)) return std::nullopt;
  request_id.remove_prefix(kObsoleteReportPrefix.size());
  const auto time_ms = parse_number<std::int64_t>(request_id.substr(0, request_id.find('-')));
  request_id.remove_prefix(request_id.find('-') + 1);
  // The value may have a minus sign.
  const auto value = parse_number<int>(request_id.substr(0, request_id.find('-', 1)));
  if (!time_ms || !value) return std::nullopt;
  return ReportKey(*time_ms, *value);
}

SwitchReconciler::SwitchReconciler(const TelemetryModel& model)
    : model_(model), progress_(model.config.sources.size()) {
  for (Index index = 0; index < model.map.points.size(); ++index) {
    const Point& point = model.map.points[index];
    for (const SwitchAttribute& attribute : point.attributes) {
      states_[{point.element_id, attribute.index}] = {
          index, attribute, {.value = attribute.initial_value, .is_reset = true}};
    }
  }
}

SwitchReconciler::ReportState SwitchReconciler::make_report_state(const SwitchReport& report,
                                                                  const std::optional<ReportState>& previous) {
  const bool has_changed = !previous || previous->value != report.value;
  ReportState state{.value = report.value, .last_time_ms = report.time_ms, .last = report};
  if (previous && !is_older(report, previous->last)) {
    // A recloser can open and close within one tick of its clock. Each new value gets a later time than the last.
    state.last_time_ms = std::max(report.time_ms, previous->last_time_ms + (has_changed ? 1 : 0));
  }
  state.first_time_ms = report.is_effective_on_arrival ? report.arrival.latest_ms : state.last_time_ms;
  if (report.is_out_of_order) {
    // Another gateway may still have the previous report as its newest.
    state.first_time_ms = std::max(report.arrival.latest_ms, previous ? previous->last_time_ms + 1 : 0);
  }
  if (report.has_device_time) {
    // The device's clock may be fast, and a repeated report was made before its first arrival.
    if (!has_changed && report.time_ms == previous->last.time_ms) state.last.arrival = previous->last.arrival;
    state.earliest_time_ms =
        std::min(state.last_time_ms, report.early_arrival_time_ms.value_or(state.last.arrival.latest_ms));
  } else if (!is_undated(report)) {
    state.first_time_ms = state.earliest_time_ms = report.arrival.earliest_ms;
  } else if (previous) {
    // With the same value it may be the previous report itself, and so is no answer to an operator's entry.
    state.earliest_time_ms = previous->earliest_time_ms;
    if (has_changed) state.earliest_time_ms = previous->gap_time_ms.value_or(state.earliest_time_ms);
  }
  if (!has_changed) {
    state.first_time_ms = previous->first_time_ms;
    state.settled = previous->settled;
    state.previous_time_ms = previous->previous_time_ms;
  } else if (previous && has_certain_order(previous->last) && has_certain_order(report)) {
    state.previous_time_ms = previous->first_time_ms;
  }
  if (report.is_retained || (!has_changed && previous->retained_value == report.value)) {
    state.retained_value = report.value;
  }
  return state;
}

void SwitchReconciler::apply_report(const SwitchReport& report, State& state) {
  std::optional<ReportState>& previous = state.reported;
  const bool has_changed = !previous || previous->value != report.value;
  if (report.is_settled) {
    if (has_changed) previous = make_report_state(report, previous);
    previous->settled = report;
    previous->is_contradicted = false;
    previous->gap_time_ms.reset();
    return;
  }
  if (report.is_out_of_order) {
    if (previous) previous->is_contradicted = has_changed;
    return;
  }
  if (is_undated(report)) {
    const bool may_be_older = std::exchange(state.retainable_values, {report.value}).contains(report.value);
    if (previous && !previous->last.is_retained && !previous->gap_time_ms) {
      // A newer state would have arrived live.
      previous->retained_value = report.value;
      return;
    }
    if (has_changed && may_be_older) {
      previous->ambiguous_value = report.value;
      return;
    }
  } else if (!report.is_retained) {
    state.retainable_values.insert(report.value);
  }
  if (!previous || !is_older(report, previous->last)) {
    previous = make_report_state(report, previous);
  } else if (report.is_retained) {
    previous->retained_value = has_changed ? std::nullopt : std::optional(report.value);
  }
}

void SwitchReconciler::add_report(const SwitchReport& report) {
  record_interruption_count(*model_.point_sources[report.point], report.interruption_count);
  const Point& point = model_.map.points[report.point];
  for (const SwitchAttribute& attribute : point.attributes) {
    const Key key(point.element_id, attribute.index);
    State& state = states_.at(key);
    state.arrival_time_ms = std::max(state.arrival_time_ms, report.arrival.latest_ms);
    apply_report(report, state);
    update_difference(key, state);
  }
}

void SwitchReconciler::record_early_report(const SwitchReport& report) {
  const Point& point = model_.map.points[report.point];
  for (const SwitchAttribute& attribute : point.attributes) {
    const Key key(point.element_id, attribute.index);
    State& state = states_.at(key);
    if (report.early_arrival_time_ms) {
      state.retained_early_report = report;
      state.retained_early_report->arrival.latest_ms = *report.early_arrival_time_ms;
    } else {
      state.early_report = report;
      state.retained_early_report.reset();
    }
    update_difference(key, state);
  }
}

void SwitchReconciler::record_progress(const SourceProgress& progress) {
  record_interruption_count(progress.source, progress.interruption_count);
  progress_[progress.source] = progress;
  for (const Key& key : std::exchange(undecided_keys_, {})) update_difference(key, states_.at(key));
}

void SwitchReconciler::record_interruption_count(Index source, std::uint32_t interruption_count) {
  if (interruption_count <= progress_[source].interruption_count) return;
  progress_[source].interruption_count = interruption_count;
  for (auto& [key, state] : states_) {
    if (model_.point_sources[state.point] != source || !state.reported || state.reported->gap_time_ms) continue;
    state.reported->gap_time_ms = progress_[source].time_ms;
    update_difference(key, state);
  }
}

void SwitchReconciler::record_change(const LoggedChange& change) {
  for (const grid::ElementChange& element : change.elements) {
    for (std::uint8_t attribute = 0; attribute <= kTapAttribute; ++attribute) {
      const std::optional<int> value = get_attribute(element, attribute);
      const auto entry = states_.find({element.id, attribute});
      if (!value || entry == states_.end()) continue;
      apply_change(change, *value, entry->second);
      update_difference(entry->first, entry->second);
    }
  }
}

void SwitchReconciler::apply_change(const LoggedChange& change, int value, State& state) {
  const LogState& previous = state.logged;
  if (change.is_reported && change.obsolete_report) {
    state.obsolete_reports.insert(*change.obsolete_report);
    // It is no statement of the device, so an entry remains one.
    if (value == previous.value) return;
  }
  const bool is_overtaking = change.is_reported && !previous.is_reported && !previous.is_reset &&
                             value != previous.value && change.effective_time_ms <= previous.effective_time_ms;
  state.overtaken_time_ms = is_overtaking ? std::optional(previous.effective_time_ms) : std::nullopt;
  if (change.is_reported && value == previous.value) {
    state.repetition_times_ms[change.kind] = change.recorded_time_ms;
  }
  state.logged = {value,
                  change.version,
                  change.effective_time_ms,
                  change.recorded_time_ms,
                  change.is_reported,
                  /*is_reset=*/false,
                  change.kind};
  if (change.is_reported) {
    state.logged_report = state.logged;
    state.logged_reports.add_report(change.effective_time_ms, value, change.recorded_time_ms);
  }
}

bool SwitchReconciler::is_reported_change(std::string_view request_id, std::string_view author) const {
  return request_id.starts_with(kRequestIdPrefix) &&
         std::ranges::count(model_.config.sources, author, &SourceConfig::name) > 0;
}

void SwitchReconciler::record_lost_versions(std::int64_t last_version) {
  for (auto& [key, state] : states_) state.logged.version = last_version;
}

void SwitchReconciler::record_network(const IndexedNetwork& network, std::int64_t version, std::int64_t time_ms) {
  for (auto& [key, state] : states_) {
    const auto [id, index] = key;
    state.attribute.reset();
    const Point& point = model_.map.points[state.point];
    state.is_replaced = is_element_replaced(network, point);
    for (const SwitchAttribute& attribute : list_switch_attributes(network, id, point.component)) {
      if (attribute.index != index || state.is_replaced) continue;
      state.attribute = attribute;
      if (state.logged.value == attribute.initial_value) continue;
      state.logged = {attribute.initial_value, version, time_ms, time_ms, /*is_reported=*/false, /*is_reset=*/true};
    }
    update_difference(key, state);
  }
}

std::vector<SwitchRequest> SwitchReconciler::list_requests(std::size_t count_limit) const {
  // Two gateways read messages at different times, so only the topic groups them alike on both.
  std::map<std::tuple<std::int64_t, std::string_view, ReportKind, std::optional<ReportKey>>, std::vector<Key>> batches;
  for (const auto& [key, difference] : differences_) {
    const State& state = states_.at(key);
    const bool has_arrival_time =
        !difference.obsolete_report && !state.reported->last.has_device_time && !state.reported->last.is_retained;
    const std::string_view topic = model_.map.points[state.point].address->group;
    batches[{difference.effective_time_ms, has_arrival_time ? topic : "", difference.kind, difference.obsolete_report}]
        .push_back(key);
  }
  std::vector<SwitchRequest> requests;
  bool has_conditional_request = false;
  for (const auto& [batch, keys] : batches) {
    if (requests.size() == count_limit) break;
    const Difference& difference = differences_.at(keys.front());
    if (difference.is_conditional() && std::exchange(has_conditional_request, true)) continue;
    requests.push_back(make_request(difference, keys));
  }
  return requests;
}

std::set<Index> SwitchReconciler::list_unapplied_points() const {
  std::set<Index> points;
  for (const Key& key : unapplied_keys_) points.insert(states_.at(key).point);
  return points;
}

SwitchRequest SwitchReconciler::make_request(const Difference& difference, const std::vector<Key>& keys) const {
  grid::TopologyChange change;
  std::int64_t replaced_version = 0;
  std::string author;
  for (const Key& key : keys) {
    const auto [id, attribute] = key;
    if (change.empty() || change.back().id != id) {
      if (change.size() == kElementCountLimit) break;
      change.push_back({id, model_.network.index.get_element(id).component});
    }
    const State& state = states_.at(key);
    if (author.empty()) author = model_.config.sources[*model_.point_sources[state.point]].name;
    replaced_version = std::max(replaced_version, state.logged.version);
    set_attribute(change.back(), attribute, difference.obsolete_report ? state.logged.value : state.reported->value);
  }
  // With replaced_version, a change that has to be made again is not taken for a repetition of the first request.
  // The time is no part of the ID, because two gateways may disagree on it.
  std::string update_json = grid::format_topology_change(change);
  const std::string digest = encode_hex(compute_digest(update_json).substr(0, kRequestDigestSize));
  const std::string prefix = difference.obsolete_report
                                 ? fmt::format("{}{}-{}-", kObsoleteReportPrefix, difference.obsolete_report->first,
                                               difference.obsolete_report->second)
                                 : format_request_prefix(difference.kind);
  return SwitchRequest{fmt::format("{}{}-{}", prefix, replaced_version, digest), difference.effective_time_ms,
                       std::move(update_json), std::move(author), difference.is_conditional()};
}

SwitchReconciler::Order SwitchReconciler::compare_with_log(const State& state) const {
  const LogState& logged = state.logged;
  const ReportState& reported = *state.reported;
  const SwitchReport& report = reported.last;
  if (report.has_device_time && state.obsolete_reports.contains({report.time_ms, report.value}))
    return Order::kNotLater;
  if (logged.is_reset) return Order::kLater;
  if (!logged.is_reported) {
    // A report whose change is in the log was made before that change was recorded, whatever its clock says.
    const LogState& own = state.logged_report;
    const bool is_logged = own.value == reported.value && own.effective_time_ms == reported.last_time_ms;
    const std::int64_t time_ms =
        is_logged ? std::min(reported.earliest_time_ms, own.recorded_time_ms) : reported.earliest_time_ms;
    return time_ms > logged.effective_time_ms ? Order::kLater : Order::kNotLater;
  }
  if (reported.is_contradicted && logged.recorded_time_ms >= reported.earliest_time_ms) return Order::kNotLater;
  std::int64_t arrival_time_ms = reported.last_time_ms;
  if (report.has_device_time) {
    if (reported.last_time_ms > logged.effective_time_ms) return Order::kLater;
    if (!reported.settled) return Order::kNotLater;
    arrival_time_ms = reported.settled->arrival.latest_ms;
    // A report that the log had before it arrived is a replay. It only undoes an older report, which was then part of
    // that replay.
    const auto recorded_time_ms = state.logged_reports.find_known_time_ms(reported.settled->time_ms, reported.value);
    if (logged.kind != ReportKind::kOlder && recorded_time_ms && *recorded_time_ms < arrival_time_ms) {
      return Order::kNotLater;
    }
  } else if (report.is_retained && logged.kind == ReportKind::kUnretained) {
    arrival_time_ms = reported.earliest_time_ms;
  }
  if (arrival_time_ms <= std::min(logged.effective_time_ms, logged.recorded_time_ms)) return Order::kNotLater;
  // The report behind the logged change may still be on its way to this gateway.
  const Index source = *model_.point_sources[state.point];
  if (reported.gap_time_ms.value_or(progress_[source].time_ms) > logged.recorded_time_ms) return Order::kLater;
  return reported.gap_time_ms ? Order::kNotLater : Order::kUndecided;
}

std::optional<ReportKind> SwitchReconciler::find_repetition_kind(const State& state) {
  const LogState& logged = state.logged;
  const ReportState& reported = *state.reported;
  if (reported.gap_time_ms) return std::nullopt;
  if (reported.previous_time_ms > logged.effective_time_ms) return ReportKind::kReversed;
  if (logged.is_reset) return std::nullopt;
  if (reported.has_older_retained_state()) {
    if (logged.is_reported && logged.kind != ReportKind::kUnretained) return ReportKind::kUnretained;
    return std::nullopt;
  }
  if (logged.kind == ReportKind::kUnretained && reported.retained_value) return ReportKind::kOrdinary;
  if ((!logged.is_reported || (logged.kind == ReportKind::kUndated && !reported.last.is_retained)) &&
      !reported.last.has_device_time &&
      reported.last.arrival.earliest_ms > std::max(logged.effective_time_ms, logged.recorded_time_ms)) {
    return ReportKind::kOrdinary;
  }
  return std::nullopt;
}

void SwitchReconciler::update_repetition(const Key& key, const State& state) {
  const LogState& logged = state.logged;
  const std::optional<ReportKind> kind = find_repetition_kind(state);
  if (!kind) return;
  const auto repetition = state.repetition_times_ms.find(*kind);
  if (repetition != state.repetition_times_ms.end() && repetition->second >= state.arrival_time_ms) return;
  // The gateway that has logged the state may know a newer retained message.
  if ((kind == ReportKind::kUnretained || logged.kind == ReportKind::kUnretained) &&
      progress_[*model_.point_sources[state.point]].time_ms <= logged.recorded_time_ms) {
    undecided_keys_.insert(key);
  } else if (kind == ReportKind::kReversed) {
    differences_[key] = {std::max(state.reported->first_time_ms, state.reported->previous_time_ms), *kind};
  } else {
    differences_[key] = {std::max(state.reported->last_time_ms, logged.effective_time_ms), *kind};
  }
}

bool SwitchReconciler::has_unlogged_obsolete_report(const State& state, const SwitchReport& early) {
  if (!state.attribute || !state.early_report) return false;
  const LogState& logged = state.logged;
  if (logged.value == early.value || logged.effective_time_ms >= early.time_ms ||
      state.obsolete_reports.contains({early.time_ms, early.value})) {
    return false;
  }
  if (state.early_report->value != early.value) return true;
  if (!logged.is_reported && !logged.is_reset && logged.effective_time_ms >= early.arrival.latest_ms) return true;
  return state.reported && state.reported->value == logged.value && !is_undated(state.reported->last) &&
         state.reported->last.arrival.latest_ms > early.arrival.latest_ms;
}

void SwitchReconciler::update_difference(const Key& key, const State& state) {
  update_reported_difference(key, state);
  for (const auto& early : {state.retained_early_report, state.early_report}) {
    if (!early || !has_unlogged_obsolete_report(state, *early)) continue;
    // It has the time of the statement that it repeats.
    const bool is_confirmed = state.reported && state.reported->value == state.logged.value;
    const std::int64_t time_ms =
        std::max(state.logged.effective_time_ms, is_confirmed ? state.reported->last_time_ms : 0);
    differences_.try_emplace(key, Difference{time_ms, ReportKind::kOrdinary, ReportKey(early->time_ms, early->value)});
  }
}

void SwitchReconciler::update_reported_difference(const Key& key, const State& state) {
  differences_.erase(key);
  unapplied_keys_.erase(key);
  undecided_keys_.erase(key);
  const bool is_contested =
      state.overtaken_time_ms && (!state.reported || state.reported->earliest_time_ms <= *state.overtaken_time_ms);
  if (state.is_replaced || is_contested) unapplied_keys_.insert(key);
  if (!state.attribute || !state.reported) return;
  const ReportState& reported = *state.reported;
  if (reported.ambiguous_value == state.logged.value && state.logged.effective_time_ms > reported.last_time_ms) return;
  if (reported.ambiguous_value) unapplied_keys_.insert(key);
  if (reported.value == state.logged.value) {
    if (state.logged.kind == ReportKind::kUndated && is_undated(reported.last)) unapplied_keys_.insert(key);
    update_repetition(key, state);
    return;
  }
  const bool is_in_range = state.attribute->contains(reported.value);
  if (const Order order = is_in_range ? compare_with_log(state) : Order::kNotLater; order != Order::kLater) {
    (order == Order::kUndecided ? undecided_keys_ : unapplied_keys_).insert(key);
    return;
  }
  differences_[key] = make_difference(state);
}

SwitchReconciler::Difference SwitchReconciler::make_difference(const State& state) {
  const ReportState& reported = *state.reported;
  const std::int64_t logged_time_ms = state.logged.effective_time_ms;
  Difference difference;
  if (reported.has_older_retained_state()) difference.kind = ReportKind::kUnretained;
  if (reported.last.is_out_of_order) difference.kind = ReportKind::kOlder;
  if (is_undated(reported.last) && !state.logged.is_reset) difference.kind = ReportKind::kUndated;
  if (reported.first_time_ms > logged_time_ms) {
    difference.effective_time_ms = reported.first_time_ms;
  } else if (reported.last_time_ms > logged_time_ms) {
    difference.effective_time_ms = reported.last_time_ms;
  } else if (state.logged.is_reset) {
    difference.effective_time_ms = logged_time_ms + 1;
  } else {
    difference.effective_time_ms =
        std::max(logged_time_ms + 1, reported.settled.value_or(reported.last).arrival.latest_ms);
    if (reported.last.has_device_time) difference.kind = ReportKind::kOlder;
  }
  return difference;
}

}  // namespace gridse::ingest
