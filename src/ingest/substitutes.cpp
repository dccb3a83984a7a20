#include "ingest/substitutes.h"

#include <algorithm>
#include <ranges>

namespace gridse::ingest {
namespace {

// For two states of which either may lack messages. `other` has records.
bool is_covered(const HoldState& own, const HoldState& other) {
  if (own.records.empty()) return own.arrival_time_ms == 0 || own.undated_value == other.records.back().value;
  if (own.is_retained && !other.is_retained) return other.records.back().time_ms >= own.records.back().time_ms;
  if (other.is_retained) return other.records.back().time_ms > own.records.back().time_ms;
  return other.known_until_ms >= own.arrival_time_ms;
}

}  // namespace

std::uint32_t Substitutes::get_interruption_count(Index point) const {
  return statuses_[*model_.point_sources[point]].get_interruption_count();
}

std::int64_t Substitutes::get_known_until_ms(Index point, const History& history) const {
  const Continuity& continuity = continuities_[*model_.point_sources[point]];
  return std::max(history.state.known_until_ms,
                  history.current_count == continuity.interruption_count ? continuity.range.latest_ms : 0);
}

bool Substitutes::record_value(Index point, HoldRecord record, const Delivery& delivery) {
  History& history = histories_[point];
  HoldState& state = history.state;
  if (delivery.is_retained && history.current_count == get_interruption_count(point)) return false;
  bool is_known = false;
  if (!state.records.empty()) {
    const HoldRecord& last = state.records.back();
    order_after_withdrawal(record, delivery, history);
    is_known = delivery.is_retained && record.time_ms <= last.time_ms;
    if (is_known && record.value != last.value) return false;
  }
  if (state.records.empty() || record.time_ms >= state.records.back().time_ms) {
    history.confirmable_count = get_interruption_count(point);
  }
  if (is_known) return true;
  insert_record(record, state);
  Continuity& continuity = continuities_[*model_.point_sources[point]];
  continuity.arrival_time_ms = history.update_time_ms = state.arrival_time_ms = delivery.arrival.latest_ms;
  state.is_retained = delivery.is_retained;
  if (delivery.is_retained) return true;
  history.current_count = get_interruption_count(point);
  state.known_until_ms = delivery.arrival.earliest_ms - kArrivalToleranceMs;
  return true;
}

// An unchanged value or a backlog can follow a withdrawal, although its time precedes it.
void Substitutes::order_after_withdrawal(HoldRecord& record, const Delivery& delivery, History& history) {
  const HoldRecord& last = history.state.records.back();
  const std::int64_t sample_time_ms = record.time_ms;
  if (sample_time_ms > last.time_ms) return;
  if (!last.value) {
    const bool is_ordered_by_arrival = !delivery.is_retained && !last.has_device_time;
    record.time_ms = std::max(
        sample_time_ms, delivery.message_time_ms.value_or(is_ordered_by_arrival ? delivery.arrival.latest_ms : 0));
  } else if (history.moved_record.latest_ms == last.time_ms && sample_time_ms >= history.moved_record.earliest_ms) {
    record.time_ms = last.time_ms;
  }
  if (record.time_ms >= last.time_ms) history.moved_record = {sample_time_ms, record.time_ms};
}

void Substitutes::insert_record(HoldRecord record, HoldState& state) const {
  auto& records = state.records;
  if (!records.empty() && record.time_ms < records.back().time_ms && record.value != records.back().value) {
    // Either this value was delayed, or it is the current one and the device's clock was set back.
    records.back().is_replaced = true;
    if (!record.value || !record.has_device_time) record.time_ms = records.back().time_ms;
  }
  // A withdrawal that has waited may be from before a snapshot, and the next value may replace its record.
  for (HoldRecord& earlier : records) {
    if (!record.value && earlier.time_ms <= record.time_ms) {
      earlier.end_time_ms = std::min(earlier.end_time_ms, record.confirmation_time_ms);
    }
  }
  const auto get_snapshot_index = [this](const HoldRecord& entry) {
    return (entry.time_ms + period_.count() - 1) / period_.count();
  };
  const auto entry = std::ranges::lower_bound(records, get_snapshot_index(record), {}, get_snapshot_index);
  if (entry != records.end() && get_snapshot_index(*entry) == get_snapshot_index(record)) {
    if (record.time_ms == entry->time_ms && record.value == entry->value) {
      record.confirmation_time_ms = std::max(record.confirmation_time_ms, entry->confirmation_time_ms);
    }
    if (record.time_ms >= entry->time_ms) *entry = record;
  } else if (records.size() < HoldState::kRecordCount) {
    records.insert(entry, record);
  } else if (entry != records.begin()) {
    *std::move(records.begin() + 1, entry, records.begin()) = record;
  }
}

bool Substitutes::confirm_value(Index point, std::int64_t time_ms, std::int64_t arrival_time_ms) {
  History& history = histories_[point];
  history.heartbeat_time_ms = std::max(history.heartbeat_time_ms, time_ms);
  if (history.state.records.empty() || history.confirmable_count != get_interruption_count(point)) return false;
  HoldRecord& record = history.state.records.back();
  if (!record.value || record.is_replaced) return false;
  record.confirmation_time_ms = std::max(record.confirmation_time_ms, time_ms);
  history.update_time_ms = arrival_time_ms;
  return true;
}

void Substitutes::end_confirmation(Index point) {
  if (auto& records = histories_[point].state.records; !records.empty()) records.back().is_replaced = true;
}

bool Substitutes::record_undated_value(Index point, std::optional<double> value, std::int64_t arrival_time_ms) {
  History& history = histories_[point];
  const bool has_records = !history.state.records.empty();
  if (history.current_count == get_interruption_count(point) ||
      (has_records && history.state.records.back().value == value)) {
    return false;
  }
  history.state = {.arrival_time_ms = arrival_time_ms, .is_retained = true, .undated_value = value};
  history.update_time_ms = arrival_time_ms;
  return has_records;
}

void Substitutes::record_progress(Index source, std::int64_t time_ms) {
  Continuity& continuity = continuities_[source];
  if (continuity.interruption_count != statuses_[source].get_interruption_count()) {
    for (auto& [point, history] : histories_) history.state.known_until_ms = get_known_until_ms(point, history);
    continuity = {statuses_[source].get_interruption_count(), {time_ms, time_ms}, {0, time_ms}};
  } else if (time_ms - continuity.range.latest_ms > kArrivalToleranceMs) {
    continuity.last_outage = {continuity.range.latest_ms, time_ms};
  }
  continuity.range.latest_ms = time_ms;
}

Outage Substitutes::get_last_outage(Index source) const {
  const Continuity& continuity = continuities_[source];
  const bool is_interrupted = continuity.interruption_count != statuses_[source].get_interruption_count();
  if (!is_interrupted && statuses_[source].is_delivering()) return continuity.last_outage;
  return {is_interrupted ? 0 : continuity.range.latest_ms, kUnboundedTimeMs, continuity.arrival_time_ms};
}

std::optional<HoldState> Substitutes::find_state(Index point, std::int64_t since_ms) const {
  const auto entry = histories_.find(point);
  if (entry == histories_.end() || entry->second.state.arrival_time_ms == 0 ||
      entry->second.update_time_ms < since_ms) {
    return std::nullopt;
  }
  HoldState state = entry->second.state;
  state.known_until_ms = get_known_until_ms(point, entry->second);
  if (state.is_retained) {
    const Continuity& continuity = continuities_[*model_.point_sources[point]];
    state.known_until_ms =
        entry->second.confirmable_count == continuity.interruption_count ? continuity.range.latest_ms : 0;
  }
  state.last_switching = entry->second.last_switching;
  state.earlier_switching_time_ms = entry->second.earlier_switching_time_ms;
  return state;
}

bool Substitutes::merge_state(Index point, const HoldState& state) {
  History& history = histories_[point];
  if (state.last_switching.latest_ms > history.last_switching.latest_ms) record_switching(point, state.last_switching);
  history.earlier_switching_time_ms = std::max(history.earlier_switching_time_ms, state.earlier_switching_time_ms);
  const bool has_merged_records = merge_records(point, state);
  return merge_confirmation(point, state) || has_merged_records;
}

bool Substitutes::merge_confirmation(Index point, const HoldState& state) {
  History& history = histories_[point];
  if (!state.is_retained || state.records.empty() || history.state.records.empty()) return false;
  HoldRecord& own = history.state.records.back();
  const HoldRecord& other = state.records.back();
  if (own.time_ms != other.time_ms || own.value != other.value || own.is_replaced || other.is_replaced) return false;
  const Continuity& continuity = continuities_[*model_.point_sources[point]];
  if (continuity.is_complete_since(state.known_until_ms, get_interruption_count(point))) {
    history.confirmable_count = get_interruption_count(point);
    confirm_value(point, history.heartbeat_time_ms, history.update_time_ms);
  }
  if (other.confirmation_time_ms <= own.confirmation_time_ms) return false;
  own.confirmation_time_ms = other.confirmation_time_ms;
  return true;
}

// The times of two gateways' records cannot order messages that have waited, so the state that is known for longer
// wins.
bool Substitutes::merge_records(Index point, const HoldState& state) {
  History& history = histories_[point];
  const std::int64_t known_until_ms = get_known_until_ms(point, history);
  if (state.records.empty()) {
    return state.arrival_time_ms > std::max(known_until_ms, history.state.arrival_time_ms) &&
           record_undated_value(point, state.undated_value, state.arrival_time_ms);
  }
  const std::uint32_t interruption_count = get_interruption_count(point);
  const Continuity& continuity = continuities_[*model_.point_sources[point]];
  const bool was_current = history.current_count == interruption_count;
  // A fetched value may have had an unretained successor before the fetch.
  const std::int64_t other_known_until_ms = state.is_retained ? 0 : state.known_until_ms;
  const bool is_current = was_current || continuity.is_complete_since(other_known_until_ms, interruption_count);
  if (was_current && state.is_retained) return false;
  if (is_current == was_current && !is_covered(history.state, state)) return false;
  const bool has_same_value =
      !history.state.records.empty() && history.state.records.back().value == state.records.back().value;
  history.state = state;
  history.state.known_until_ms = std::max(known_until_ms, other_known_until_ms);
  if (is_current) {
    history.current_count = history.confirmable_count = interruption_count;
  } else if (!has_same_value) {
    history.confirmable_count.reset();
  }
  confirm_value(point, history.heartbeat_time_ms, history.update_time_ms);
  return true;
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
  const History& history = entry->second;
  const auto& records = history.state.records;
  const auto later_record = std::ranges::upper_bound(records, snapshot_id, {}, &HoldRecord::time_ms);
  if (later_record == records.begin()) return std::nullopt;
  const HoldRecord& record = *std::prev(later_record);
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
