#include "ingest/collector.h"

#include "common/input_error.h"

namespace gridse::ingest {

Collector::Collector(const TelemetryModel& model, Timing timing, std::int64_t time_ms, Handlers handlers)
    : model_(model),
      timing_(timing),
      handlers_(std::move(handlers)),
      point_states_(model.map.points.size()),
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

  const std::int64_t time_ms = message.time_ms.value_or(arrival_time_ms);
  const Milliseconds lead(time_ms - arrival_time_ms);
  const bool has_known_age = message.time_ms || !message.is_retained;
  std::vector<SwitchReport> reports;
  for (const Match& match : match_samples(source, group, message)) {
    const bool is_measurement = model_.map.points[match.point].is_measurement();
    // A switching operation may be announced as early as the topology log accepts it.
    if (lead > (is_measurement ? timing_.wait : timing_.period)) {
      status.increment_counter("early_values");
    } else if (is_measurement && has_known_age) {
      add_measurement(source, match, time_ms, message.time_ms.has_value());
    } else if (is_measurement) {
      status.increment_counter("retained_values_without_time");
    } else if (match.value) {
      point_states_[match.point].has_delivered = true;
      reports.push_back({match.point, static_cast<int>(match.value->value), time_ms});
    }
  }
  if (has_known_age && lead <= timing_.wait) {
    for (const Index point : group.on_change_points)
      substitutes_.confirm_value(point, time_ms, status.get_interruption_count());
  } else if (!message.is_retained && !group.on_change_points.empty()) {
    status.mark_interrupted();
  }
  if (!reports.empty()) handlers_.on_switch_reports(std::move(reports));
}

std::vector<Collector::Match> Collector::match_samples(Index source, const PointGroup& group, const Message& message) {
  std::vector<Match> matches;
  matches.reserve(message.samples.size());
  for (const Sample& sample : message.samples) {
    const auto entry = group.points_by_key.find(sample.key);
    if (entry == group.points_by_key.end()) {
      if (handlers_.on_unmapped_sample) handlers_.on_unmapped_sample(source, message.group, sample);
      continue;
    }
    matches.push_back({entry->second, &sample});
    // A message's points are scattered over the map, and each would otherwise stall on its own cache miss.
    __builtin_prefetch(&model_.map.points[entry->second].kind);
    __builtin_prefetch(&model_.map.points[entry->second].pseudo);
  }
  for (Match& match : matches) {
    ++point_states_[match.point].match_count;
    try {
      match.value = convert_sample(model_.map.points[match.point], *match.sample);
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

void Collector::record_point_error(Index point, std::string_view error) {
  const Point& row = model_.map.points[point];
  statuses_[*model_.point_sources[point]].record_error(
      "invalid_values", fmt::format("row {}, {:?}: {}", row.row_number, format_point_address(*row.address), error));
}

void Collector::add_measurement(Index source, const Match& match, std::int64_t time_ms, bool has_timestamp) {
  const Point& point = model_.map.points[match.point];
  SourceStatus& status = statuses_[source];
  if (point.hold) {
    substitutes_.record_value(match.point, time_ms, match.value ? std::optional(match.value->value) : std::nullopt,
                              status.get_interruption_count());
  }
  const auto* options = std::get_if<mqtt::ClientOptions>(&model_.config.sources[source].options);
  const std::int64_t snapshot_id = timing_.get_next_snapshot_id(time_ms - timing_.period.count() / 2);
  const bool is_aligned = point.is_synchronized || options == nullptr
                              ? has_timestamp && time_ms == snapshot_id
                              : std::abs(time_ms - snapshot_id) <= options->tolerance.count();
  std::string_view refusal = "unaligned_values";
  if (is_aligned) {
    constexpr std::array<std::string_view, 3> kRefusals = {"", "duplicate_values", "late_values"};
    refusal = kRefusals.at(static_cast<std::size_t>(assembler_.add_value(match.point, snapshot_id, match.value)));
  }
  if (!refusal.empty() && !point.hold) {
    status.increment_counter(refusal);
  } else if (match.value) {
    point_states_[match.point].has_delivered = true;
  }
}

}  // namespace gridse::ingest
