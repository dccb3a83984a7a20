#include "ingest/substitutes.h"

#include <algorithm>
#include <ranges>

namespace gridse::ingest {

void Substitutes::record_value(Index point, TimeRange time, std::optional<double> value,
                               std::uint32_t interruption_count) {
  auto& records = histories_[point].records;
  Record record{value, time.latest_ms, time.earliest_ms, interruption_count};
  if (!records.empty() && record.time_ms < records.back().time_ms && value != records.back().value) {
    // Either this value was delayed, or it is the current one and the device's clock was set back.
    records.back().is_replaced = true;
    if (!value) record.time_ms = records.back().time_ms;
  }
  // A withdrawal that has waited may be from before a snapshot, and the next value may replace its record.
  for (Record& earlier : records) {
    if (!value && earlier.time_ms <= record.time_ms)
      earlier.end_time_ms = std::min(earlier.end_time_ms, time.earliest_ms);
  }
  const auto get_snapshot_index = [this](const Record& entry) {
    return (entry.time_ms + period_.count() - 1) / period_.count();
  };
  const auto entry = std::ranges::lower_bound(records, get_snapshot_index(record), {}, get_snapshot_index);
  if (entry != records.end() && get_snapshot_index(*entry) == get_snapshot_index(record)) {
    if (record.time_ms == entry->time_ms && value == entry->value) {
      record.confirmation_time_ms = std::max(record.confirmation_time_ms, entry->confirmation_time_ms);
    }
    if (record.time_ms >= entry->time_ms) *entry = record;
  } else if (records.size() < kRecordCount) {
    records.insert(entry, record);
  } else if (entry != records.begin()) {
    *std::move(records.begin() + 1, entry, records.begin()) = record;
  }
}

bool Substitutes::confirm_value(Index point, std::int64_t time_ms, std::uint32_t interruption_count) {
  History& history = histories_[point];
  history.heartbeat_time_ms = std::max(history.heartbeat_time_ms, time_ms);
  if (history.records.empty()) return false;
  Record& record = history.records.back();
  if (!record.value || record.is_replaced || record.interruption_count != interruption_count) return false;
  record.confirmation_time_ms = std::max(record.confirmation_time_ms, time_ms);
  return true;
}

void Substitutes::end_confirmation(Index point) {
  if (auto& records = histories_[point].records; !records.empty()) records.back().is_replaced = true;
}

void Substitutes::record_undated_value(Index point, std::optional<double> value) {
  if (auto& records = histories_[point].records; !records.empty() && records.back().value != value) records.clear();
}

void Substitutes::discard_interrupted_values(Index point, std::uint32_t interruption_count) {
  auto& records = histories_[point].records;
  if (!records.empty() && records.back().interruption_count != interruption_count) records.clear();
}

void Substitutes::record_switching(Index point, TimeRange time) {
  History& history = histories_[point];
  // A report and its logged change describe one switching, which must not end the holds of the snapshots before it.
  if ((time.earliest_ms - 1) / period_.count() == (history.last_switching.earliest_ms - 1) / period_.count()) {
    history.last_switching.latest_ms = std::max(history.last_switching.latest_ms, time.latest_ms);
    return;
  }
  history.earlier_switching_time_ms = std::max(history.earlier_switching_time_ms, history.last_switching.latest_ms);
  history.last_switching = time;
}

void Substitutes::extend_switchings(TimeRange time) {
  for (auto& [point, history] : histories_) {
    for (std::int64_t* end_time_ms : {&history.last_switching.latest_ms, &history.earlier_switching_time_ms}) {
      if (*end_time_ms >= time.earliest_ms) *end_time_ms = std::max(*end_time_ms, time.latest_ms);
    }
  }
}

bool Substitutes::may_lack_value(Index point, std::int64_t snapshot_id, std::uint32_t interruption_count,
                                 std::int64_t outage_time_ms) const {
  const std::optional<HoldRule>& hold = model_.map.points[point].hold;
  if (!hold) return false;
  std::int64_t missed_time_ms = outage_time_ms;
  if (const auto entry = histories_.find(point); entry != histories_.end()) {
    const auto& records = entry->second.records;
    if (!records.empty() && records.back().interruption_count == interruption_count) return false;
    missed_time_ms = std::max(missed_time_ms, entry->second.heartbeat_time_ms);
  }
  return snapshot_id - missed_time_ms <= hold->age_limit.count();
}

std::optional<LabelledValue> Substitutes::find_substitute(Index point, std::int64_t snapshot_id) const {
  const std::optional<LabelledValue> held = find_held_value(point, snapshot_id);
  return held ? held : find_pseudo_value(point, snapshot_id);
}

std::optional<LabelledValue> Substitutes::find_pseudo_value(Index point, std::int64_t snapshot_id) const {
  const std::optional<PseudoRule>& pseudo = model_.map.points[point].pseudo;
  if (!pseudo) return std::nullopt;
  const double factor = pseudo->profile.empty() ? 1 : compute_profile_factor(pseudo->profile, snapshot_id);
  return LabelledValue{
      {pseudo->value * factor}, std::max(pseudo->sigma, model_.map.points[point].sigma), grid::Origin::kPseudo};
}

std::optional<LabelledValue> Substitutes::find_held_value(Index point_index, std::int64_t snapshot_id) const {
  const auto entry = histories_.find(point_index);
  if (entry == histories_.end() || are_holds_suspended_) return std::nullopt;
  if (const std::optional<Index> source = model_.point_sources[point_index];
      source && snapshot_id < first_hold_times_ms_[*source]) {
    return std::nullopt;
  }
  const History& history = entry->second;
  const auto& records = history.records;
  const auto later_record = std::ranges::upper_bound(records, snapshot_id, {}, &Record::time_ms);
  if (later_record == records.begin()) return std::nullopt;
  const Record& record = *std::prev(later_record);
  if (record.end_time_ms <= snapshot_id) return std::nullopt;
  const auto [switching_start_ms, switching_end_ms] = history.last_switching;
  if (record.confirmation_time_ms < history.earlier_switching_time_ms ||
      (record.confirmation_time_ms < switching_end_ms && switching_start_ms <= snapshot_id)) {
    return std::nullopt;
  }
  const Point& point = model_.map.points[point_index];
  const std::int64_t age_ms = snapshot_id - record.confirmation_time_ms;
  if (!record.value || age_ms > point.hold->age_limit.count()) return std::nullopt;
  // Rounded up to whole periods, so that gateways that stamped a message at slightly different times agree.
  const auto period_ms = static_cast<double>(period_.count());
  const double rounded_age_ms = std::max(1.0, std::ceil(age_ms / period_ms)) * period_ms;
  const double drift = point.hold->drift * std::sqrt(std::min(1.0, rounded_age_ms / point.hold->age_limit.count()));
  return LabelledValue{{*record.value}, std::sqrt(point.sigma * point.sigma + drift * drift), grid::Origin::kHeld};
}

double Substitutes::compute_profile_factor(const std::string& profile, std::int64_t time_ms) const {
  constexpr std::int64_t kDayMs = 86'400'000;
  const std::vector<double>& factors = model_.config.profiles.at(profile);
  const std::int64_t time_of_day_ms = (Milliseconds(time_ms) + model_.config.profile_utc_offset).count() % kDayMs;
  const auto [index, remainder] = std::div(time_of_day_ms * std::ssize(factors), kDayMs);
  return std::lerp(factors[index], factors[(index + 1) % factors.size()], static_cast<double>(remainder) / kDayMs);
}

}  // namespace gridse::ingest
