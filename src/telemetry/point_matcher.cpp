#include "telemetry/point_matcher.h"

#include <algorithm>

#include "common/input_error.h"
#include "telemetry/mqtt/payload.h"

namespace gridse::telemetry {
namespace {

std::string format_point_error(const Point& point, std::string_view error) {
  return fmt::format("row {}, {:?}: {}", point.row_number, format_point_address(*point.address), error);
}

}  // namespace

void record_point_error(const Point& point, std::string_view error, SourceStatus& status) {
  status.record_error("invalid_values", format_point_error(point, error));
}

std::vector<PointSample> PointMatcher::match_message(Index source, const Message& message,
                                                     std::int64_t arrival_time_ms) {
  static const PointGroup unmapped_group;
  const auto entry = model_.groups[source].find(message.group);
  Arrival arrival{source, message, entry == model_.groups[source].end() ? unmapped_group : entry->second};
  if (const auto* options = model_.config.sources[source].find_broker_options()) {
    arrival.metadata.emplace(message, *options, arrival_time_ms);
  }
  const std::vector<Match> matches = match_samples(arrival);
  std::vector<PointSample> samples(matches.begin(), matches.end());
  if (message.is_retained && model_.config.sources[source].time_source != TimeSource::kArrival) {
    const std::int64_t time_ms = arrival.metadata->find_message_time_ms().value_or(0);
    for (PointSample& sample : samples) sample.message_time_ms = sample.time_ms ? time_ms : 0;
  }
  for (std::size_t index = 0; observers_.on_value && index < samples.size(); ++index) {
    if (samples[index].value) observers_.on_value(samples[index], arrival_time_ms);
  }
  append_heartbeats(arrival, samples);
  return samples;
}

std::optional<std::int64_t> PointMatcher::find_time_ms(const Arrival& arrival, const Point& point) const {
  // See outstation/dating.h.
  if (model_.config.sources[arrival.source].find_outstation_options() != nullptr) return std::nullopt;
  // A row's time_key overrides its source's declaration.
  const TimeSource time_source = point.get_encoding().time_key.empty()
                                     ? model_.config.sources[arrival.source].time_source
                                     : TimeSource::kPerMessage;
  if (time_source == TimeSource::kArrival) return std::nullopt;
  const std::optional<std::int64_t> time_ms =
      arrival.metadata ? arrival.metadata->find_time_ms(point) : arrival.message.time_ms;
  if (!time_ms && time_source == TimeSource::kDevice) {
    throw InputError(R"(the message has no time, but its source has time = "device")");
  }
  return time_ms;
}

void PointMatcher::append_heartbeats(const Arrival& arrival, std::vector<PointSample>& samples) const {
  for (const Index index : arrival.group.on_change_points) {
    const Point& point = model_.map.points[index];
    try {
      std::optional<std::int64_t> time_ms = find_time_ms(arrival, point);
      // The value's own time may be that of its last change.
      if (time_ms && point.get_encoding().time_key.empty()) {
        time_ms = std::max(time_ms, arrival.metadata->find_message_time_ms());
      }
      arrival.metadata->check_quality(point);
      samples.push_back({.point = index, .time_ms = time_ms, .is_heartbeat = true});
    } catch (const InputError&) {
      continue;
    }
  }
}

std::vector<PointMatcher::Match> PointMatcher::match_samples(Arrival& arrival) {
  const Index source = arrival.source;
  const Message& message = arrival.message;
  const PointGroup& group = arrival.group;
  std::optional<mqtt::MessageMetadata>& metadata = arrival.metadata;
  std::vector<Match> matches;
  matches.reserve(message.samples.size());
  boost::container::small_vector<const Sample*, 8> odd_samples;
  boost::container::small_vector<const Sample*, 8> unmapped_samples;
  for (const Sample& sample : message.samples) {
    const auto entry = group.points_by_key.find(sample.key);
    if (metadata && (entry == group.points_by_key.end() || (!sample.value && sample.text.empty()))) {
      odd_samples.push_back(&sample);
    }
    if (entry == group.points_by_key.end()) {
      unmapped_samples.push_back(&sample);
      if (observers_.on_unmapped_sample) observers_.on_unmapped_sample(source, message.group, sample);
      continue;
    }
    // A heartbeat word, or true, is no value of a plain measurement. A fetched one may have replaced any value.
    if (!message.is_retained && !sample.text.empty() && mqtt::is_heartbeat(sample) && sample.key.empty() &&
        model_.map.points[entry->second].is_measurement()) {
      continue;
    }
    matches.push_back({{entry->second}, &sample});
    // A message's points are scattered over the map, and each would otherwise stall on its own cache miss.
    __builtin_prefetch(&model_.map.points[entry->second].kind);
    __builtin_prefetch(&model_.map.points[entry->second].address);
  }
  if (metadata) metadata->set_unmapped_samples({unmapped_samples.data(), unmapped_samples.size()});
  for (Match& match : matches) {
    ++point_states_[match.point].match_count;
    try {
      convert_match(arrival, match);
    } catch (const InputError& error) {
      record_error(match.point, error.what());
    }
  }
  statuses_[source].increment_counter("unmapped_values", message.samples.size() - matches.size());
  for (Match& match : matches) {
    if (point_states_[match.point].match_count == 1) continue;
    match.value.reset();
    record_error(match.point, "the address is ambiguous, because one message has this name twice");
  }
  for (const Sample* sample : odd_samples) match_displaced_points(arrival, *sample, matches);
  for (const Match& match : matches) point_states_[match.point].match_count = 0;
  return matches;
}

// A sample displaces the points that it should have contained, and the point whose value it is a part of.
void PointMatcher::match_displaced_points(const Arrival& arrival, const Sample& sample, std::vector<Match>& matches) {
  const PointGroup& group = arrival.group;
  const auto add_match = [&](Index point) {
    if (point_states_[point].match_count++ > 0) return;
    Match& match = matches.emplace_back(Match{{point}});
    try {
      match.time_ms = find_time_ms(arrival, model_.map.points[point]);
      statuses_[arrival.source].increment_counter("invalid_values");
    } catch (const InputError& error) {
      record_error(point, error.what());
    }
  };
  if (sample.key.empty() && !mqtt::is_heartbeat(sample)) {
    for (const auto& [key, point] : group.points_by_key) {
      if (!key.empty()) add_match(point);
    }
  }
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

void PointMatcher::convert_match(const Arrival& arrival, Match& match) {
  const Point& point = model_.map.points[match.point];
  match.time_ms = find_time_ms(arrival, point);
  if (point.kind == PointKind::kStatus) {
    if (arrival.metadata) arrival.metadata->check_quality(point);
    check_status_encoding(match.point, *match.sample);
  }
  match.value =
      arrival.metadata ? arrival.metadata->read_value(point, *match.sample) : convert_sample(point, *match.sample);
}

void PointMatcher::check_status_encoding(Index point_index, const Sample& sample) {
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

std::string PointMatcher::describe_configuration_error() const {
  if (!undeclared_status_points_.empty()) {
    return format_point_error(model_.map.points[*undeclared_status_points_.begin()], kUndeclaredStatusError);
  }
  const std::vector<std::size_t>& rows = model_.map.unmapped_row_numbers;
  if (rows.empty()) return "";
  return fmt::format(
      "row {} is not followed, because the active model has removed its element or does not identify it; "
      "activate a point map that fits it. The number of such rows is {}",
      rows.front(), rows.size());
}

void PointMatcher::record_error(Index point, std::string_view error) {
  if (observers_.on_error) observers_.on_error(point, error);
  record_point_error(model_.map.points[point], error, statuses_[*model_.point_sources[point]]);
}

}  // namespace gridse::telemetry
