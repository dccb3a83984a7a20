#include "telemetry/source_monitor.h"

#include <algorithm>

#include "telemetry/text.h"

namespace gridse::telemetry {
namespace {

using protocol::TelemetryReport;

constexpr int kDetailedListLimit = 1000;
constexpr int kReportedAddressLimit = 5;
constexpr int kReportedSwitchLimit = 100;

// Keeps those with a reported value first. Returns the previous size.
int truncate_switches(google::protobuf::RepeatedPtrField<TelemetryReport::Switch>& switches, int limit) {
  const int count = switches.size();
  std::stable_partition(switches.pointer_begin(), switches.pointer_end(),
                        std::mem_fn(&TelemetryReport::Switch::has_reported_value));
  if (count > limit) switches.DeleteSubrange(limit, count - limit);
  return count;
}

}  // namespace

TelemetryReport::Source describe_status(const SourceStatus& status, bool is_detailed) {
  TelemetryReport::Source source;
  source.set_is_connected(status.is_connected());
  source.set_is_standby(status.is_standby());
  source.set_last_error(status.get_last_error());
  for (const auto& [name, count] : status.get_counters()) {
    if (is_detailed) (*source.mutable_counters())[std::string(name)] = count;
  }
  return source;
}

bool SourceMonitor::has_expired(Index point, std::int64_t value_time_ms, std::int64_t time_ms) const {
  const std::optional<HoldRule>& hold = model_.map.points[point].hold;
  return Milliseconds(time_ms - value_time_ms) >
         std::max(kMissedSnapshotLimit * period_, hold ? hold->age_limit : Milliseconds(0));
}

bool SourceMonitor::record_measurement(Index point, std::int64_t time_ms, std::int64_t arrival_time_ms) {
  if (has_expired(point, time_ms, arrival_time_ms)) return false;
  states_[point] = {std::max(states_[point].time_ms, time_ms), true};
  return true;
}

void SourceMonitor::add_point(Index index, std::int64_t time_ms, int address_limit,
                              TelemetryReport::Source& source) const {
  const Point& point = model_.map.points[index];
  const auto format_address = [&point] { return remove_invalid_utf8(format_point_address(*point.address)); };
  source.set_point_count(source.point_count() + 1);
  if (point.is_measurement()) {
    const std::int64_t value_time_ms =
        point.hold ? substitutes_.get_confirmation_time_ms(index) : states_[index].time_ms;
    if (source.is_connected() && !has_expired(index, value_time_ms, time_ms)) return;
  } else {
    const std::optional<SwitchDoubt> doubt = tracker_.find_doubt(index, time_ms);
    if (!doubt) return;
    auto& entry = doubt->cause == kOverriddenCause ? *source.add_overridden_switches() : *source.add_unknown_switches();
    entry.set_address(format_address());
    entry.set_element_id(point.element_id);
    for (const SwitchAttribute& attribute : point.attributes) {
      if (attribute.index != kTapAttribute) entry.add_terminals(attribute.index + 1U);
    }
    entry.set_cause(std::string(doubt->cause));
    if (doubt->reported_value) entry.set_reported_value(*doubt->reported_value);
  }
  source.set_missing_point_count(source.missing_point_count() + 1);
  if (source.missing_points_size() < address_limit) source.add_missing_points(format_address());
}

TelemetryReport SourceMonitor::describe_sources(std::int64_t time_ms, bool is_detailed) const {
  const int address_limit = is_detailed ? kDetailedListLimit : kReportedAddressLimit;
  const int switch_limit = is_detailed ? kDetailedListLimit : kReportedSwitchLimit;
  std::vector<TelemetryReport::Source> sources(statuses_.size());
  std::ranges::transform(statuses_, sources.begin(),
                         [=](const auto& status) { return describe_status(status, is_detailed); });
  std::vector<std::uint32_t> measurement_counts(sources.size());
  for (Index point = 0; point < states_.size(); ++point) {
    const std::optional<Index> source = model_.point_sources[point];
    if (!source) continue;
    add_point(point, time_ms, address_limit, sources[*source]);
    if (model_.map.points[point].is_measurement()) ++measurement_counts[*source];
  }
  TelemetryReport report;
  for (Index index = 0; index < sources.size(); ++index) {
    TelemetryReport::Source& source = sources[index];
    source.set_unknown_switch_count(truncate_switches(*source.mutable_unknown_switches(), switch_limit));
    source.set_overridden_switch_count(truncate_switches(*source.mutable_overridden_switches(), switch_limit));
    const std::uint32_t switch_count = source.unknown_switch_count() + source.overridden_switch_count();
    source.set_is_silent(measurement_counts[index] > 0
                             ? source.missing_point_count() - switch_count == measurement_counts[index]
                             : switch_count > 0 && source.unknown_switch_count() == source.point_count());
    source.set_is_broker(model_.config.sources[index].find_broker_options() != nullptr);
    if (message_times_ms_[index] != 0) source.set_message_age_ms(time_ms - message_times_ms_[index]);
    (*report.mutable_sources())[statuses_[index].get_name()] = std::move(source);
  }
  return report;
}

}  // namespace gridse::telemetry
