#include "ingest/collector.h"

#include "common/input_error.h"

namespace gridse::ingest {
namespace {

std::string format_point_error(const Point& point, std::string_view error) {
  return fmt::format("row {}, {:?}: {}", point.row_number, format_point_address(*point.address), error);
}

}  // namespace

Collector::Collector(const TelemetryModel& model, Timing timing, std::int64_t time_ms, Handlers handlers)
    : model_(model),
      timing_(timing),
      handlers_(std::move(handlers)),
      point_states_(model.map.points.size()),
      monitor_(model, statuses_, timing.period),
      substitutes_(model, timing.period),
      assembler_(model, substitutes_, statuses_, timing, time_ms, handlers_.on_frame) {
  for (const SourceConfig& source : model.config.sources) statuses_.emplace_back(source.name);
}

void Collector::handle_message(Index source, const Message& message, std::int64_t arrival_time_ms) {
  static const PointGroup unmapped_group;
  const auto entry = model_.groups[source].find(message.group);
  const PointGroup& group = entry == model_.groups[source].end() ? unmapped_group : entry->second;
  SourceStatus& status = statuses_[source];
  status.increment_counter("messages");
  monitor_.record_message(source, arrival_time_ms);
  Arrival arrival{source, message, group, arrival_time_ms};
  if (const auto* options = std::get_if<mqtt::ClientOptions>(&model_.config.sources[source].options)) {
    arrival.metadata.emplace(message, *options);
  }

  std::vector<SwitchReport> reports;
  for (const Match& match : match_samples(arrival)) {
    const bool is_measurement = model_.map.points[match.point].is_measurement();
    const std::int64_t time_ms = match.time_ms.value_or(arrival_time_ms);
    // A switching operation may be announced as early as the topology log accepts it.
    if (Milliseconds(time_ms - arrival_time_ms) > (is_measurement ? timing_.wait : timing_.period)) {
      status.increment_counter("early_values");
      if (!is_measurement) monitor_.record_invalid_value(match.point);
    } else if (is_measurement && (match.time_ms || !message.is_retained)) {
      add_measurement(arrival, match);
    } else if (is_measurement) {
      status.increment_counter("retained_values_without_time");
    } else if (match.value) {
      add_switch_report({match.point, static_cast<int>(match.value->value), time_ms}, reports);
    } else {
      monitor_.record_invalid_value(match.point);
    }
  }
  confirm_unchanged_values(arrival);
  if (!reports.empty()) handlers_.on_switch_reports(std::move(reports));
}

void Collector::add_switch_report(const SwitchReport& report, std::vector<SwitchReport>& reports) {
  SwitchReport& newest = newest_switch_reports_.try_emplace(report.point, report).first->second;
  // It is either a replay or a change after the device's clock was set back, so neither state is certain.
  if (report.time_ms < newest.time_ms && report.value != newest.value) {
    monitor_.record_invalid_value(report.point);
    record_point_error(report.point,
                       fmt::format("the state {} is {} ms older than the previous state {}; check the device's clock",
                                   report.value, newest.time_ms - report.time_ms, newest.value));
    return;
  }
  if (report.time_ms >= newest.time_ms) newest = report;
  monitor_.record_switch_state(report.point);
  reports.push_back(report);
}

void Collector::set_unapplied_points(const std::set<Index>& points) {
  for (const Index point : points) {
    if (monitor_.is_unapplied(point)) continue;
    record_point_error(point,
                       "the reported state differs from the topology, but is older than the element's last change or "
                       "outside the active model's range; check the state and the device's clock");
  }
  monitor_.set_unapplied_points(points);
}

void Collector::confirm_unchanged_values(const Arrival& arrival) {
  SourceStatus& status = statuses_[arrival.source];
  // Plain text, such as "offline" or a corrupted message, is no sign that the values still hold.
  if (const auto& samples = arrival.message.samples; !arrival.group.on_change_points.empty() && samples.size() == 1 &&
                                                     samples[0].key.empty() && !samples[0].value &&
                                                     !samples[0].text.empty()) {
    status.mark_interrupted();
  }
  for (const Index point : arrival.group.on_change_points) {
    std::optional<std::int64_t> device_time_ms;
    try {
      device_time_ms = arrival.metadata->find_time_ms(model_.map.points[point], arrival.time_ms);
      arrival.metadata->check_quality(model_.map.points[point]);
    } catch (const InputError&) {
      continue;
    }
    if (arrival.message.is_retained && !device_time_ms) continue;
    const std::int64_t time_ms = device_time_ms.value_or(arrival.time_ms);
    if (Milliseconds(time_ms - arrival.time_ms) > timing_.wait) {
      if (!arrival.message.is_retained) status.mark_interrupted();
    } else if (substitutes_.confirm_value(point, time_ms, status.get_interruption_count())) {
      monitor_.record_measurement(point, time_ms, arrival.time_ms);
    }
  }
}

std::vector<Collector::Match> Collector::match_samples(Arrival& arrival) {
  auto& [source, message, group, arrival_time_ms, metadata] = arrival;
  std::vector<Match> matches;
  matches.reserve(message.samples.size());
  for (const Sample& sample : message.samples) {
    const auto entry = group.points_by_key.find(sample.key);
    if (entry == group.points_by_key.end()) {
      if (metadata) metadata->add_unmapped_sample(sample);
      if (handlers_.on_unmapped_sample) handlers_.on_unmapped_sample(source, message.group, sample);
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
  for (const Match& match : matches) point_states_[match.point].match_count = 0;
  return matches;
}

void Collector::convert_match(const Arrival& arrival, Match& match) {
  const Point& point = model_.map.points[match.point];
  match.time_ms = arrival.metadata ? arrival.metadata->find_time_ms(point, arrival.time_ms) : arrival.message.time_ms;
  if (arrival.metadata) arrival.metadata->check_quality(point);
  if (point.kind == PointKind::kStatus) check_status_encoding(match.point, *match.sample);
  match.value = convert_sample(point, *match.sample);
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
  const std::int64_t time_ms = match.time_ms.value_or(arrival.time_ms);
  const Point& point = model_.map.points[match.point];
  SourceStatus& status = statuses_[source];
  if (point.hold) {
    substitutes_.record_value(match.point, time_ms, match.value ? std::optional(match.value->value) : std::nullopt,
                              status.get_interruption_count());
  }
  const auto* options = std::get_if<mqtt::ClientOptions>(&model_.config.sources[source].options);
  const std::int64_t snapshot_id = timing_.get_next_snapshot_id(time_ms - timing_.period.count() / 2);
  const bool is_aligned = point.is_synchronized || options == nullptr
                              ? match.time_ms == snapshot_id
                              : std::abs(time_ms - snapshot_id) <= options->tolerance.count();
  std::string_view refusal = "unaligned_values";
  if (is_aligned) {
    constexpr std::array<std::string_view, 3> kRefusals = {"", "duplicate_values", "late_values"};
    refusal = kRefusals.at(static_cast<std::size_t>(assembler_.add_value(match.point, snapshot_id, match.value)));
  }
  if (!refusal.empty() && !point.hold) {
    status.increment_counter(refusal);
  } else if (!match.value) {
    monitor_.record_invalid_value(match.point);
  } else if (!monitor_.record_measurement(match.point, time_ms, arrival.time_ms)) {
    status.increment_counter("expired_values");
  }
}

}  // namespace gridse::ingest
