#include "ingest/substitutes.h"

#include <algorithm>
#include <ranges>

namespace gridse::ingest {
namespace {

void add_withdrawal_time(std::int64_t time_ms, PointFacts& facts) {
  std::vector<std::int64_t>& times_ms = facts.withdrawal_times_ms;
  if (std::ranges::binary_search(times_ms, time_ms)) return;
  times_ms.insert(std::ranges::lower_bound(times_ms, time_ms), time_ms);
  if (times_ms.size() > PointFacts::kWithdrawalCount) times_ms.erase(times_ms.begin());
}

bool may_be_last_will(const HoldRecord& record, const PointFacts& facts) {
  return !record.value && !std::ranges::binary_search(facts.withdrawal_times_ms, record.sample_time_ms);
}

// A last will is older than its arrival, and than the values of its connection.
bool is_timely_withdrawal(const HoldRecord& record, const Substitutes::Delivery& delivery, const HoldState& state) {
  return !record.value && record.has_device_time && !delivery.is_retained &&
         delivery.arrival.earliest_ms - record.time_ms <= kArrivalToleranceMs &&
         (state.records.empty() || record.time_ms > state.records.back().get_send_time_ms());
}

// Whether a fetched record is not newer than the last one that the gateway has.
bool is_known_record(const HoldRecord& fetched, const HoldRecord& last, const PointFacts& facts) {
  if (!fetched.value && last.value) return fetched.time_ms <= last.time_ms && !may_be_last_will(fetched, facts);
  return std::tie(fetched.time_ms, fetched.sample_time_ms) <= std::tie(last.time_ms, last.sample_time_ms);
}

// Two gateways may have moved a value to different times.
std::strong_ordering compare_records(const HoldRecord& left, const HoldRecord& right) {
  if (!left.value || !right.value) return left.get_send_time_ms() <=> right.get_send_time_ms();
  return std::tie(left.sample_time_ms, left.time_ms) <=> std::tie(right.sample_time_ms, right.time_ms);
}

std::int64_t get_last_known_time_ms(const HoldState& state) {
  return std::max(state.arrival_time_ms, state.known_until_ms);
}

std::optional<double> get_last_value(const HoldState& state) {
  return state.records.empty() ? state.undated_value : state.records.back().value;
}

// Whether `state` ends with a fetched last will that may have been sent after the value of `other`. Both have records.
bool has_later_last_will(const HoldState& state, const HoldState& other, const PointFacts& facts) {
  return state.is_retained && may_be_last_will(state.records.back(), facts) && other.records.back().value &&
         state.arrival_time_ms > get_last_known_time_ms(other);
}

// For two states of which either may lack messages.
bool is_covered(const HoldState& own, const HoldState& other, const PointFacts& facts) {
  if (other.records.empty()) return other.arrival_time_ms > get_last_known_time_ms(own);
  if (own.records.empty()) return own.arrival_time_ms == 0 || own.undated_value == other.records.back().value;
  if (has_later_last_will(own, other, facts)) return false;
  if (has_later_last_will(other, own, facts)) return true;
  const std::strong_ordering order = compare_records(other.records.back(), own.records.back());
  if (other.is_retained) return std::is_gt(order);
  if (own.is_retained) return std::is_gteq(order);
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
  record.message_time_ms = delivery.message_time_ms.value_or(0);
  if (is_timely_withdrawal(record, delivery, state)) add_withdrawal_time(record.time_ms, history.facts);
  bool is_known = false;
  if (!state.records.empty()) {
    HoldRecord& last = state.records.back();
    order_after_withdrawal(record, delivery, last);
    is_known = delivery.is_retained && is_known_record(record, last, history.facts);
    if (is_known && record.value != last.value) return false;
    if (is_known) last.message_time_ms = std::max(last.message_time_ms, record.message_time_ms);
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
void Substitutes::order_after_withdrawal(HoldRecord& record, const Delivery& delivery, const HoldRecord& last) {
  if (record.time_ms > last.time_ms) return;
  if (record.sample_time_ms >= last.sample_time_ms) record.time_ms = last.time_ms;
  if (last.value) return;
  const std::int64_t arrival_time_ms = delivery.arrival.latest_ms;
  const std::optional<std::int64_t> message_time_ms = delivery.message_time_ms;
  if (!delivery.is_retained && !last.has_device_time &&
      message_time_ms.value_or(kUnboundedTimeMs) >= last.confirmation_time_ms) {
    // The withdrawal may have waited, so its time_ms can be later than the time of its successor.
    record.time_ms = std::max(last.time_ms, std::min(message_time_ms.value_or(arrival_time_ms), arrival_time_ms));
  } else if (message_time_ms && (!delivery.is_retained || *message_time_ms > last.message_time_ms)) {
    record.time_ms = std::max(record.time_ms, std::min(*message_time_ms, arrival_time_ms));
  }
}

void Substitutes::insert_record(HoldRecord record, HoldState& state) const {
  auto& records = state.records;
  if (!records.empty() && record.time_ms < records.back().time_ms && record.value != records.back().value) {
    // Either this value was delayed, or it is the current one and the device's clock was set back.
    records.back().is_replaced = true;
    if (!record.value || !record.has_device_time) {
      record.time_ms = records.back().time_ms;
      record.sample_time_ms = records.back().sample_time_ms;
    }
  }
  // A withdrawal that has waited may be from before a snapshot, and the next value may replace its record.
  for (HoldRecord& earlier : records) {
    if (!record.value) record.message_time_ms = std::max(record.message_time_ms, earlier.message_time_ms);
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

std::optional<HoldCopy> Substitutes::find_state(Index point, std::int64_t since_ms,
                                                std::int64_t switching_since_ms) const {
  const auto entry = histories_.find(point);
  if (entry == histories_.end() || entry->second.state.arrival_time_ms == 0 ||
      (entry->second.update_time_ms < since_ms && entry->second.switching_recorded_time_ms < switching_since_ms)) {
    return std::nullopt;
  }
  HoldCopy state{entry->second.state, entry->second.facts};
  state.known_until_ms = get_known_until_ms(point, entry->second);
  const Continuity& continuity = continuities_[*model_.point_sources[point]];
  state.confirmable_until_ms =
      entry->second.confirmable_count == continuity.interruption_count ? continuity.range.latest_ms : 0;
  return state;
}

bool Substitutes::merge_state(Index point, const HoldCopy& state, std::int64_t time_ms) {
  PointFacts& facts = histories_[point].facts;
  const PointFacts& other = state.facts;
  if (other.last_switching.latest_ms > facts.last_switching.latest_ms)
    record_switching(point, other.last_switching, time_ms);
  facts.earlier_switching_time_ms = std::max(facts.earlier_switching_time_ms, other.earlier_switching_time_ms);
  for (const std::int64_t withdrawal_time_ms : other.withdrawal_times_ms)
    add_withdrawal_time(withdrawal_time_ms, facts);
  const bool has_merged_records = merge_records(point, state);
  return merge_confirmation(point, state) || has_merged_records;
}

bool Substitutes::merge_confirmation(Index point, const HoldCopy& state) {
  History& history = histories_[point];
  if (state.records.empty() || history.state.records.empty()) return false;
  HoldRecord& own = history.state.records.back();
  const HoldRecord& other = state.records.back();
  if (own.time_ms != other.time_ms || own.value != other.value || own.is_replaced || other.is_replaced) return false;
  const Continuity& continuity = continuities_[*model_.point_sources[point]];
  if (continuity.is_complete_since(state.confirmable_until_ms, get_interruption_count(point))) {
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
  history.state.known_until_ms = known_until_ms;
  const std::uint32_t interruption_count = get_interruption_count(point);
  const Continuity& continuity = continuities_[*model_.point_sources[point]];
  const bool was_current = history.current_count == interruption_count;
  if (was_current && state.is_retained) {
    if (get_last_value(state) != get_last_value(history.state) && is_covered(history.state, state, history.facts)) {
      history.pending_fetch_time_ms = state.arrival_time_ms;
    }
    return false;
  }
  if (state.records.empty()) {
    return is_covered(history.state, state, history.facts) &&
           record_undated_value(point, state.undated_value, state.arrival_time_ms);
  }
  // A fetched value may have had an unretained successor before the fetch.
  const std::int64_t other_known_until_ms = state.is_retained ? 0 : state.known_until_ms;
  const bool is_current = was_current || continuity.is_complete_since(other_known_until_ms, interruption_count);
  if (is_current == was_current && !is_covered(history.state, state, history.facts)) return false;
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

void Substitutes::record_switching(Index point, TimeRange time, std::int64_t recorded_time_ms) {
  History& history = histories_[point];
  history.switching_recorded_time_ms = std::max(history.switching_recorded_time_ms, recorded_time_ms);
  PointFacts& facts = history.facts;
  // A report and its logged change describe one switching, which must not end the holds of the snapshots before it.
  if ((time.earliest_ms - 1) / period_.count() == (facts.last_switching.earliest_ms - 1) / period_.count()) {
    facts.last_switching.latest_ms = std::max(facts.last_switching.latest_ms, time.latest_ms);
    return;
  }
  facts.earlier_switching_time_ms = std::max(facts.earlier_switching_time_ms, facts.last_switching.latest_ms);
  facts.last_switching = time;
}

void Substitutes::extend_switchings(TimeRange time, std::int64_t recorded_time_ms) {
  for (auto& [point, history] : histories_) {
    PointFacts& facts = history.facts;
    for (std::int64_t* end_time_ms : {&facts.last_switching.latest_ms, &facts.earlier_switching_time_ms}) {
      if (*end_time_ms < time.earliest_ms || *end_time_ms >= time.latest_ms) continue;
      *end_time_ms = time.latest_ms;
      history.switching_recorded_time_ms = std::max(history.switching_recorded_time_ms, recorded_time_ms);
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
  if (history.pending_fetch_time_ms >
      std::max(get_known_until_ms(point_index, history), history.state.arrival_time_ms)) {
    return std::nullopt;
  }
  const auto& records = history.state.records;
  const auto later_record = std::ranges::upper_bound(records, snapshot_id, {}, &HoldRecord::time_ms);
  if (later_record == records.begin()) return std::nullopt;
  const HoldRecord& record = *std::prev(later_record);
  if (record.end_time_ms <= snapshot_id) return std::nullopt;
  const auto [switching_start_ms, switching_end_ms] = history.facts.last_switching;
  if (record.confirmation_time_ms < history.facts.earlier_switching_time_ms ||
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
  const std::int64_t time_of_day_ms = model_.config.profile_time_zone.get_local_time_ms(time_ms) % kDayMs;
  const auto [index, remainder] = std::div(time_of_day_ms * std::ssize(factors), kDayMs);
  return std::lerp(factors[index], factors[(index + 1) % factors.size()], static_cast<double>(remainder) / kDayMs);
}

}  // namespace gridse::ingest
