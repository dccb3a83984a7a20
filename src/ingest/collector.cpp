#include "ingest/collector.h"

#include <algorithm>

#include "common/input_error.h"
#include "ingest/mqtt/payload.h"

namespace gridse::ingest {
namespace {

constexpr int kSettlingPeriodCount = 3;

std::string format_point_error(const Point& point, std::string_view error) {
  return fmt::format("row {}, {:?}: {}", point.row_number, format_point_address(*point.address), error);
}

// A time in whole seconds may be truncated. The event was known at `known_time_ms`.
TimeRange get_event_time_range(std::int64_t device_time_ms, std::int64_t known_time_ms) {
  constexpr std::int64_t kSecondMs = 1000;
  if (device_time_ms % kSecondMs != 0) return {device_time_ms, device_time_ms};
  return {device_time_ms, std::clamp(known_time_ms, device_time_ms + 1, device_time_ms + kSecondMs)};
}

}  // namespace

Collector::Collector(const TelemetryModel& model, Timing timing, std::int64_t time_ms, Handlers handlers)
    : model_(model),
      timing_(timing),
      handlers_(std::move(handlers)),
      point_states_(model.map.points.size()),
      live_reports_(model.config.sources.size()),
      monitor_(model, statuses_, timing.period),
      substitutes_(model, statuses_, timing.period),
      assembler_(model, substitutes_, statuses_, timing, time_ms, handlers_.on_frame) {
  for (const SourceConfig& source : model.config.sources) statuses_.emplace_back(source.name);
  if (model.max_hold.count() > 0) graph_.emplace(model.network, model.map);
}

void Collector::handle_message(Index source, const Message& message, std::int64_t arrival_time_ms) {
  static const PointGroup unmapped_group;
  const auto entry = model_.groups[source].find(message.group);
  const PointGroup& group = entry == model_.groups[source].end() ? unmapped_group : entry->second;
  if (message.is_withheld) {
    // Another gateway may have these values, so the frames must continue to wait for them.
    for (const auto& [key, point] : group.points_by_key) assembler_.record_arrival(point, *message.time_ms);
    return;
  }
  SourceStatus& status = statuses_[source];
  status.increment_counter("messages");
  monitor_.record_message(source, arrival_time_ms);
  Arrival arrival{source, message, group, arrival_time_ms};
  if (const auto* options = std::get_if<mqtt::ClientOptions>(&model_.config.sources[source].options)) {
    arrival.metadata.emplace(message, *options, arrival_time_ms);
  }

  const std::vector<Match> matches = match_samples(arrival);
  if (arrival.metadata) arrival.message_time_ms = arrival.metadata->find_message_time_ms();
  for (const Match& match : matches) handle_match(arrival, match);
  confirm_unchanged_values(arrival);
  if (arrival.fetch_mode && handlers_.request_retained_message) {
    handlers_.request_retained_message(source, message.group, *arrival.fetch_mode);
  }
  if (!arrival.reports.empty()) handlers_.on_switch_reports(std::move(arrival.reports));
  // A phasor unit repeats its states, so its messages are its progress.
  if (!arrival.metadata && !live_reports_[source].empty()) report_progress(source, arrival_time_ms);
}

void Collector::handle_match(Arrival& arrival, const Match& match) {
  const Message& message = arrival.message;
  SourceStatus& status = statuses_[arrival.source];
  const bool is_measurement = model_.map.points[match.point].is_measurement();
  const std::int64_t time_ms = match.time_ms.value_or(arrival.time_ms);
  if (!message.is_retained) point_states_[match.point].live_interruption_count = status.get_interruption_count();
  // A switching operation may be announced as early as the topology log accepts it.
  const bool is_early = Milliseconds(time_ms - arrival.time_ms) > (is_measurement ? timing_.wait : timing_.period);
  if (!is_measurement && (!is_early || !match.value) && !is_superseded(arrival, match.point)) {
    postponed_reports_.erase(match.point);
  }
  if (is_early) {
    status.increment_counter("early_values");
    if (!is_measurement) record_early_report(arrival, match);
    if (model_.map.points[match.point].hold) substitutes_.end_confirmation(match.point);
  } else if (is_measurement && (match.time_ms || !message.is_retained)) {
    if (!is_superseded(arrival, match.point)) add_measurement(arrival, match);
  } else if (is_measurement) {
    status.increment_counter("retained_values_without_time");
    if (model_.map.points[match.point].hold && !is_superseded(arrival, match.point) &&
        substitutes_.record_undated_value(match.point, match.get_number(), arrival.time_ms)) {
      monitor_.record_invalid_value(match.point);
    }
  } else if (match.value) {
    add_switch_report(arrival, match);
  } else if (!is_superseded(arrival, match.point)) {
    switch_histories_[match.point].last_value.reset();
    record_unknown_state(arrival, match.point);
  }
}

void Collector::handle_progress(Index source, std::int64_t time_ms) {
  add_postponed_reports(source, time_ms);
  report_progress(source, time_ms);
  if (statuses_[source].is_connected()) substitutes_.record_progress(source, time_ms);
}

void Collector::merge_hold_state(Index point, const HoldCopy& state, std::int64_t time_ms) {
  if (!substitutes_.merge_state(point, state, time_ms)) return;
  if (state.records.empty() || !state.records.back().value) {
    monitor_.record_invalid_value(point);
  } else {
    monitor_.record_measurement(point, state.records.back().confirmation_time_ms, time_ms);
  }
}

void Collector::handle_changes(const std::vector<LoggedChange>& changes, std::int64_t time_ms) {
  if (!graph_) return;
  for (const LoggedChange& change : changes) {
    record_logged_transitions(change);
    graph_->apply_change(change.elements, change.effective_time_ms);
  }
  end_switched_holds(time_ms);
}

void Collector::set_holds_suspended(bool is_suspended) {
  substitutes_.set_holds_suspended(is_suspended);
  for (const auto& [report, previous_value] : std::exchange(deferred_transitions_, {})) {
    record_reported_transition(report, previous_value);
  }
}

std::int64_t Collector::release_due_frames(std::int64_t time_ms) {
  end_switched_holds(time_ms);
  return assembler_.release_due_frames(time_ms);
}

void Collector::record_logged_transitions(const LoggedChange& change) {
  if (!graph_ || !change.is_reported) return;
  const TimeRange time{change.effective_time_ms, std::max(change.effective_time_ms, change.recorded_time_ms)};
  for (const grid::ElementChange& element : change.elements) {
    for (std::uint8_t index = 0; index <= kTapAttribute; ++index) {
      const std::optional<int> value = get_attribute(element, index);
      if (!value || (value == graph_->find_state(element.id, index) && change.kind != ReportKind::kReversed)) continue;
      LoggedTransition& logged = logged_transitions_[{element.id, index}];
      logged.time = time;
      graph_->record_transition(element.id, index,
                                logged.is_undated ? time : get_event_time_range(time.earliest_ms, time.latest_ms));
    }
  }
}

void Collector::record_reported_transition(const SwitchReport& report, std::optional<int> previous_value) {
  if (!graph_ || previous_value == report.value) return;
  if (substitutes_.are_holds_suspended()) {
    deferred_transitions_.emplace_back(report, previous_value);
    return;
  }
  const Point& point = model_.map.points[report.point];
  const TimeRange time = report.has_device_time && !report.is_effective_on_arrival
                             ? get_event_time_range(report.time_ms, report.arrival.latest_ms)
                             : report.arrival;
  for (const SwitchAttribute& attribute : point.attributes) {
    const bool is_observed = !is_undated(report) &&
                             (previous_value || graph_->find_state(point.element_id, attribute.index) != report.value);
    LoggedTransition& logged = logged_transitions_[{point.element_id, attribute.index}];
    logged.is_undated = !is_observed && !report.has_device_time;
    if (is_observed) graph_->record_transition(point.element_id, attribute.index, time);
    if (logged.is_undated && logged.time &&
        logged.time->latest_ms >= get_oldest_hold_time_ms(report.arrival.latest_ms)) {
      substitutes_.extend_switchings(*logged.time, report.arrival.latest_ms);
    }
  }
}

std::int64_t Collector::get_oldest_hold_time_ms(std::int64_t time_ms) const {
  return time_ms - (model_.max_hold + timing_.period).count();
}

void Collector::end_switched_holds(std::int64_t time_ms) {
  if (graph_) end_holds(graph_->take_affected_points(get_oldest_hold_time_ms(time_ms)), time_ms);
}

void Collector::handle_network(const IndexedNetwork& network, std::int64_t activation_time_ms) {
  if (graph_) end_holds(graph_->replace_network({network, model_.map}, activation_time_ms), activation_time_ms);
}

void Collector::end_holds(const SwitchingGraph::AffectedPoints& affected, std::int64_t time_ms) {
  for (const Index point : affected.points) substitutes_.record_switching(point, affected.time, time_ms);
}

void Collector::report_refused_taps() {
  std::vector<SwitchReport> reports;
  for (const auto& [point, report] : refused_taps_) {
    if (!model_.map.points[point].attributes.front().contains(report.value)) continue;
    reports.push_back(report);
    if (report.interruption_count == statuses_[*model_.point_sources[point]].get_interruption_count()) {
      monitor_.record_switch_state(point, report.arrival.latest_ms);
    }
  }
  for (const SwitchReport& report : reports) refused_taps_.erase(report.point);
  if (!reports.empty()) handlers_.on_switch_reports(std::move(reports));
}

bool Collector::is_superseded(const Arrival& arrival, Index point) const {
  return arrival.message.is_retained &&
         point_states_[point].live_interruption_count == statuses_[arrival.source].get_interruption_count();
}

void Collector::record_unknown_state(const Arrival& arrival, Index point) {
  if (is_superseded(arrival, point)) return;
  monitor_.record_invalid_value(point);
  refused_taps_.erase(point);
  live_reports_[arrival.source].erase(point);
}

SwitchReport Collector::make_switch_report(const Arrival& arrival, const Match& match) {
  SwitchReport report{match.point,
                      static_cast<int>(match.value->value),
                      match.time_ms.value_or(arrival.time_ms),
                      match.time_ms.has_value(),
                      arrival.message.is_retained,
                      arrival.get_time_range(std::nullopt),
                      statuses_[arrival.source].get_interruption_count()};
  report.early_arrival_time_ms =
      switch_histories_[report.point].early_reports.find_known_time_ms(report.time_ms, report.value);
  return report;
}

void Collector::record_new_value(const Arrival& arrival, const SwitchReport& report) {
  SwitchHistory& history = switch_histories_[report.point];
  if (!report.early_arrival_time_ms && !history.recent_reports.find_known_time_ms(report.time_ms, report.value) &&
      !is_superseded(arrival, report.point)) {
    history.last_new_value = report.value;
  }
}

void Collector::record_early_report(Arrival& arrival, const Match& match) {
  record_unknown_state(arrival, match.point);
  if (!arrival.metadata || !match.time_ms || !match.value) return;
  const SwitchReport report = make_switch_report(arrival, match);
  if (!is_superseded(arrival, report.point)) postpone_report(report);
  if (report.early_arrival_time_ms) {
    if (report.is_retained && handlers_.on_early_report) handlers_.on_early_report(report);
    return;
  }
  record_new_value(arrival, report);
  switch_histories_[report.point].early_reports.add_report(report.time_ms, report.value, arrival.time_ms);
  if (!report.is_retained && !arrival.fetch_mode) arrival.fetch_mode = FetchMode::kNextAudit;
  if (handlers_.on_early_report) handlers_.on_early_report(report);
}

// A repetition does not replace the first report, because a periodic one would then never become due.
void Collector::postpone_report(const SwitchReport& report) {
  std::vector<SwitchReport>& reports = postponed_reports_[report.point];
  std::erase_if(reports, [&report](const SwitchReport& earlier) {
    return earlier.value != report.value || earlier.time_ms >= report.time_ms ||
           earlier.is_retained != report.is_retained || earlier.interruption_count != report.interruption_count;
  });
  if (reports.size() > 1) reports.pop_back();
  reports.push_back(report);
}

void Collector::add_postponed_reports(Index source, std::int64_t time_ms) {
  for (auto& [point, reports] : postponed_reports_) {
    if (model_.point_sources[point] != source) continue;
    for (; !reports.empty() && reports.front().time_ms <= time_ms; reports.erase(reports.begin())) {
      add_postponed_report(source, reports.front(), time_ms);
    }
  }
  std::erase_if(postponed_reports_, [](const auto& entry) { return entry.second.empty(); });
}

// An early report whose time has come is handled as if its device had repeated it.
void Collector::add_postponed_report(Index source, const SwitchReport& report, std::int64_t time_ms) {
  if (report.interruption_count != statuses_[source].get_interruption_count()) return;
  // Its repetitions may have evicted the time of its first arrival.
  switch_histories_[report.point].early_reports.add_report(
      report.time_ms, report.value, report.early_arrival_time_ms.value_or(report.arrival.latest_ms));
  const Message message{.group = model_.map.points[report.point].address->group, .is_retained = report.is_retained};
  Arrival arrival{source, message, model_.groups[source].at(message.group), time_ms};
  arrival.metadata.emplace(message, std::get<mqtt::ClientOptions>(model_.config.sources[source].options), time_ms);
  add_switch_report(arrival, {report.point, nullptr, PointValue{static_cast<double>(report.value)}, report.time_ms});
  if (!arrival.reports.empty()) handlers_.on_switch_reports(std::move(arrival.reports));
}

void Collector::add_switch_report(Arrival& arrival, const Match& match) {
  SwitchReport report = make_switch_report(arrival, match);
  if (report.early_arrival_time_ms && report.is_retained && handlers_.on_early_report)
    handlers_.on_early_report(report);
  record_new_value(arrival, report);
  SwitchHistory& history = switch_histories_[report.point];
  const bool is_old = Milliseconds(arrival.time_ms - report.time_ms) > timing_.period;
  history.is_clock_behind = history.is_clock_behind && is_old;
  report.is_effective_on_arrival = history.is_clock_behind || (arrival.message.is_unsynchronized && is_old);
  if (const SwitchAttribute& attribute = model_.map.points[report.point].attributes.front();
      !attribute.contains(report.value)) {
    record_unknown_state(arrival, report.point);
    if (!is_superseded(arrival, report.point)) refused_taps_[report.point] = report;
    record_point_error(report.point, fmt::format("expected an integer from {} to {}, got {}", attribute.minimum,
                                                 attribute.maximum, report.value));
    return;
  }
  // The time of an early report is wrong, so only its first arrival orders it among the device's reports.
  const bool is_obsolete_early_report = report.early_arrival_time_ms && history.last_new_value != report.value;
  if (is_obsolete_early_report || (report.is_retained && history.last_value != report.value &&
                                   history.recent_reports.find_known_time_ms(report.time_ms, report.value))) {
    if (report.is_retained) history.retained_value = report.value;
    if (is_superseded(arrival, report.point)) return;
    record_unknown_state(arrival, report.point);
    record_point_error(report.point,
                       is_obsolete_early_report
                           ? "the device has sent another state since this early one; check its clock"
                           : "the device has sent another state since the retained one; retain every report");
    return;
  }
  order_switch_report(arrival, report);
}

void Collector::order_switch_report(Arrival& arrival, SwitchReport report) {
  const bool is_current = !is_superseded(arrival, report.point);
  auto& [newest, recent_reports, early_reports, last_new_value, passed_value, retained_value, last_value,
         has_untimed_reports, is_clock_behind] = switch_histories_[report.point];
  report.is_out_of_order = report.has_device_time && report.time_ms < newest.time_ms;
  const bool is_replay = report.is_out_of_order && recent_reports.find_known_time_ms(report.time_ms, report.value);
  if (is_current && !is_replay) last_value = report.value;
  const bool has_changed = passed_value.value_or(report.value) != report.value;
  has_untimed_reports |= !report.has_device_time;
  if (report.is_retained) {
    retained_value = report.value;
  } else {
    track_live_report(arrival, report, report.has_device_time && !is_replay);
    if (report.is_out_of_order && !is_replay) arrival.reports.push_back(report);
    if (has_untimed_reports && (has_changed || retained_value.value_or(report.value) != report.value)) {
      arrival.fetch_mode = FetchMode::kImmediate;
      retained_value.reset();
    }
  }
  if (arrival.metadata && report.has_device_time) {
    recent_reports.add_report(report.time_ms, report.value, arrival.time_ms);
  }
  if (is_current) {
    refused_taps_.erase(report.point);
    monitor_.record_switch_state(report.point, arrival.time_ms);
  }
  if (!report.is_out_of_order) {
    if (report.has_device_time) newest = report;
    if (is_current) record_reported_transition(report, std::exchange(passed_value, report.value));
    arrival.reports.push_back(report);
  } else if (is_current && (report.value != newest.value || has_changed)) {
    // It is either a replay or a change after the device's clock was set back, so neither state is certain.
    monitor_.record_invalid_value(report.point);
    record_point_error(report.point,
                       fmt::format("the state {} is {} ms older than the previous state {}; check the device's clock",
                                   report.value, newest.time_ms - report.time_ms, newest.value));
  }
}

void Collector::track_live_report(const Arrival& arrival, const SwitchReport& report, bool can_settle) {
  auto& reports = live_reports_[arrival.source];
  // A C37.118 connection has no probes, so an ordered report that seems old may only be delayed.
  if (!arrival.metadata && !report.is_out_of_order && !arrival.message.is_unsynchronized &&
      !report.is_effective_on_arrival) {
    reports.erase(report.point);
    return;
  }
  if (const auto entry = reports.find(report.point); entry != reports.end()) {
    if (entry->second.value == report.value && entry->second.interruption_count == report.interruption_count) return;
    reports.erase(entry);
  }
  // A phasor unit's first state on a connection may only be delayed, unless its clock is known to have been set back.
  const SwitchHistory& history = switch_histories_[report.point];
  const bool is_transition = history.passed_value.value_or(report.value) != report.value &&
                             history.newest.interruption_count == report.interruption_count;
  const bool is_new_state = arrival.metadata || report.is_out_of_order || history.is_clock_behind || is_transition;
  if (can_settle && is_new_state) reports.emplace(report.point, report);
}

void Collector::report_progress(Index source, std::int64_t time_ms) {
  const std::uint32_t interruption_count = statuses_[source].get_interruption_count();
  const bool is_broker = std::holds_alternative<mqtt::ClientOptions>(model_.config.sources[source].options);
  std::vector<SwitchReport> reports;
  for (auto& [point, report] : live_reports_[source]) {
    if (report.is_settled || report.interruption_count != interruption_count ||
        Milliseconds(time_ms - report.arrival.latest_ms) < kSettlingPeriodCount * timing_.period) {
      continue;
    }
    report.is_settled = true;
    reports.push_back(report);
    SwitchHistory& history = switch_histories_[point];
    history.passed_value = report.value;
    if (!is_broker && report.is_out_of_order) history.is_clock_behind = true;
    // A phasor unit's next report does this.
    if (is_broker && report.value == history.newest.value) monitor_.record_switch_state(point, time_ms);
  }
  if (!reports.empty()) handlers_.on_switch_reports(std::move(reports));
  if (handlers_.on_progress) handlers_.on_progress({source, time_ms, interruption_count});
}

void Collector::set_unapplied_points(const std::set<Index>& points) {
  for (const Index point : points) {
    if (monitor_.is_unapplied(point)) continue;
    record_point_error(point,
                       "the reported state may be older than the element's last change, or is outside the active "
                       "model's range; check the state and the device's clock");
  }
  monitor_.set_unapplied_points(points);
}

void Collector::confirm_unchanged_values(const Arrival& arrival) {
  for (const Index point : arrival.group.on_change_points) {
    std::optional<std::int64_t> device_time_ms;
    try {
      device_time_ms = arrival.metadata->find_time_ms(model_.map.points[point]);
      // The value's own time may be that of its last change.
      if (device_time_ms && model_.map.points[point].get_encoding().time_key.empty())
        device_time_ms = std::max(device_time_ms, arrival.message_time_ms);
      arrival.metadata->check_quality(model_.map.points[point]);
    } catch (const InputError&) {
      continue;
    }
    if (arrival.message.is_retained && !device_time_ms) continue;
    const std::int64_t time_ms = arrival.get_time_range(device_time_ms).earliest_ms;
    if (Milliseconds(time_ms - arrival.time_ms) > timing_.wait) {
      if (!arrival.message.is_retained) substitutes_.end_confirmation(point);
    } else if (substitutes_.confirm_value(point, time_ms, arrival.time_ms)) {
      monitor_.record_measurement(point, time_ms, arrival.time_ms);
    }
  }
}

std::vector<Collector::Match> Collector::match_samples(Arrival& arrival) {
  const Index source = arrival.source;
  const Message& message = arrival.message;
  const PointGroup& group = arrival.group;
  std::optional<mqtt::MessageMetadata>& metadata = arrival.metadata;
  std::vector<Match> matches;
  matches.reserve(message.samples.size());
  std::vector<const Sample*> odd_samples;
  for (const Sample& sample : message.samples) {
    const auto entry = group.points_by_key.find(sample.key);
    if (metadata && (entry == group.points_by_key.end() || (!sample.value && sample.text.empty()))) {
      odd_samples.push_back(&sample);
    }
    if (entry == group.points_by_key.end()) {
      if (metadata) metadata->add_unmapped_sample(sample);
      if (handlers_.on_unmapped_sample) handlers_.on_unmapped_sample(source, message.group, sample);
      continue;
    }
    // A heartbeat word, or true, is no value of a plain measurement. A fetched one may have replaced any value.
    if (!message.is_retained && !sample.text.empty() && mqtt::is_heartbeat(sample) && sample.key.empty() &&
        model_.map.points[entry->second].is_measurement()) {
      continue;
    }
    matches.push_back({entry->second, &sample});
    // A message's points are scattered over the map, and each would otherwise stall on its own cache miss.
    __builtin_prefetch(&model_.map.points[entry->second].kind);
    __builtin_prefetch(&model_.map.points[entry->second].pseudo);
    monitor_.prefetch_point(entry->second);
    assembler_.prefetch_point(entry->second);
  }
  for (Match& match : matches) {
    ++point_states_[match.point].match_count;
    try {
      convert_match(arrival, match);
    } catch (const InputError& error) {
      record_point_error(match.point, error.what());
    }
  }
  statuses_[source].increment_counter("unmapped_values", message.samples.size() - matches.size());
  for (Match& match : matches) {
    if (point_states_[match.point].match_count == 1) continue;
    match.value.reset();
    record_point_error(match.point, "the address is ambiguous, because one message has this name twice");
  }
  for (const Sample* sample : odd_samples) match_displaced_points(arrival, *sample, matches);
  for (const Match& match : matches) point_states_[match.point].match_count = 0;
  return matches;
}

// A sample displaces the points that it should have contained, and the point whose value it is a part of.
void Collector::match_displaced_points(const Arrival& arrival, const Sample& sample, std::vector<Match>& matches) {
  const PointGroup& group = arrival.group;
  const auto add_match = [&](Index point) {
    if (point_states_[point].match_count++ > 0) return;
    Match& match = matches.emplace_back(Match{point});
    try {
      match.time_ms = arrival.metadata->find_time_ms(model_.map.points[point]);
      statuses_[arrival.source].increment_counter("invalid_values");
    } catch (const InputError& error) {
      record_point_error(point, error.what());
    }
  };
  if (const auto entry = group.points_by_container.find(sample.key);
      entry != group.points_by_container.end() && !mqtt::is_heartbeat(sample)) {
    std::ranges::for_each(entry->second, add_match);
  }
  if (group.points_by_key.contains(sample.key)) return;
  for (std::string key = sample.key; !key.empty();) {
    key.resize(mqtt::get_container_key(key).size());
    const auto entry = group.points_by_key.find(key);
    // JSON on the topic of a plain measurement is a heartbeat too.
    if (entry != group.points_by_key.end() && !(key.empty() && model_.map.points[entry->second].is_measurement())) {
      add_match(entry->second);
    }
  }
}

void Collector::convert_match(const Arrival& arrival, Match& match) {
  const Point& point = model_.map.points[match.point];
  match.time_ms = arrival.metadata ? arrival.metadata->find_time_ms(point) : arrival.message.time_ms;
  if (point.kind == PointKind::kStatus) {
    if (arrival.metadata) arrival.metadata->check_quality(point);
    check_status_encoding(match.point, *match.sample);
  }
  match.value =
      arrival.metadata ? arrival.metadata->read_value(point, *match.sample) : convert_sample(point, *match.sample);
}

void Collector::check_status_encoding(Index point_index, const Sample& sample) {
  const Point& point = model_.map.points[point_index];
  if (is_undeclared_status(point, sample)) {
    undeclared_status_points_.insert(point_index);
  } else {
    undeclared_status_points_.erase(point_index);
  }
  if (point.status_encoding != StatusEncoding::kSinglePoint || point.has_status_values()) return;
  bool& is_double_point = point_states_[point_index].is_double_point;
  is_double_point = is_double_point || sample.value == 2;
  if (is_double_point) {
    throw InputError("the device has sent the status 2, so 1 may mean open; set open_values and closed_values");
  }
}

std::string Collector::describe_configuration_error() const {
  if (undeclared_status_points_.empty()) return "";
  return format_point_error(model_.map.points[*undeclared_status_points_.begin()], kUndeclaredStatusError);
}

void Collector::record_point_error(Index point, std::string_view error) {
  statuses_[*model_.point_sources[point]].record_error("invalid_values",
                                                       format_point_error(model_.map.points[point], error));
}

void Collector::add_measurement(const Arrival& arrival, const Match& match) {
  const Index source = arrival.source;
  const TimeRange time = arrival.get_time_range(match.time_ms);
  const std::int64_t time_ms = time.latest_ms;
  const Point& point = model_.map.points[match.point];
  SourceStatus& status = statuses_[source];
  if (point.hold) {
    Substitutes::Delivery delivery{arrival.get_time_range(std::nullopt), arrival.message.is_retained};
    if (point.get_encoding().time_key.empty()) delivery.message_time_ms = arrival.message_time_ms;
    const HoldRecord record{match.get_number(), time.latest_ms, time.earliest_ms, match.time_ms.has_value()};
    if (!substitutes_.record_value(match.point, record, delivery)) return;
  }
  const auto* options = std::get_if<mqtt::ClientOptions>(&model_.config.sources[source].options);
  const std::int64_t snapshot_id = timing_.get_next_snapshot_id(time_ms - timing_.period.count() / 2);
  const bool is_aligned =
      point.is_synchronized || options == nullptr
          ? match.time_ms == snapshot_id
          : std::max(time_ms - snapshot_id, snapshot_id - time.earliest_ms) <= options->tolerance.count();
  std::string_view refusal = "unaligned_values";
  if (is_aligned) {
    constexpr std::array<std::string_view, 3> kRefusals = {"", "duplicate_values", "late_values"};
    refusal = kRefusals.at(static_cast<std::size_t>(assembler_.add_value(
        match.point, snapshot_id, match.value, Milliseconds(time_ms - snapshot_id), arrival.time_ms)));
  }
  if (!is_aligned && time.earliest_ms < time.latest_ms) assembler_.record_arrival(match.point, snapshot_id);
  if (!refusal.empty() && !point.hold) {
    status.increment_counter(refusal);
  } else if (!match.value) {
    monitor_.record_invalid_value(match.point);
  } else if (!monitor_.record_measurement(match.point, time.earliest_ms, arrival.time_ms)) {
    status.increment_counter("expired_values");
  }
}

}  // namespace gridse::ingest
