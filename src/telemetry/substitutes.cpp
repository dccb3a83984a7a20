#include "telemetry/substitutes.h"

#include <algorithm>

namespace gridse::telemetry {
namespace {

// Whether the last write of `state` is certainly not older than that of `other`. Both have records.
bool is_later(const HoldRegister& state, const HoldRegister& other) {
  if (state.records.back().value && other.records.back().value && state.device_time_ms != 0 &&
      other.device_time_ms != 0 && state.device_time_ms != other.device_time_ms) {
    return state.device_time_ms > other.device_time_ms;
  }
  if (state.sent_after_ms >= other.arrival_time_ms) return true;
  if (other.sent_after_ms >= state.arrival_time_ms) return false;
  // Neither gateway has received the other's write, so one has lost a message unnoticed.
  if (!state.is_fetched && !other.is_fetched && state.records.back().value != other.records.back().value &&
      other.known_until_ms >= state.arrival_time_ms) {
    return false;
  }
  // A value whose clock was fast must not return when it is fetched.
  if (state.is_fetched && state.records.back().value && state.known_until_ms <= other.device_time_ms) return false;
  return state.known_until_ms >= std::max(other.known_until_ms, other.arrival_time_ms);
}

}  // namespace

std::int64_t Substitutes::get_known_until_ms(Index point, const Entry& entry) const {
  return std::max(entry.state.known_until_ms,
                  entry.current_count ? get_status(point).get_progress_time_ms(*entry.current_count) : 0);
}

void Substitutes::record_sample(const PointSample& sample, const Delivery& delivery) {
  Entry& entry = entries_[sample.point];
  auto& records = entry.state.records;
  // The cluster's clock has been set back.
  if (!records.empty() && records.back().time_ms > delivery.arrival.latest_ms + period_ms_)
    clear_register(sample.point);
  entry.update_time_ms = delivery.arrival.latest_ms;
  if (!sample.is_heartbeat) {
    delivery.is_fetched ? record_fetched_sample(sample, delivery, entry) : record_live_sample(sample, delivery, entry);
  } else if (!records.empty() && entry.confirmable_count == get_status(sample.point).get_interruption_count()) {
    records.back().confirmation_time_ms =
        std::max(records.back().confirmation_time_ms, delivery.get_time_range(sample).earliest_ms);
    // The device itself has now stated that a fetched value is its last.
    if (!delivery.is_fetched && records.back().value) {
      entry.state.is_fetched = false;
      entry.current_count = entry.confirmable_count;
    }
  }
}

void Substitutes::record_live_sample(const PointSample& sample, const Delivery& delivery, Entry& entry) {
  HoldRegister& state = entry.state;
  const TimeRange time = delivery.get_time_range(sample);
  HoldRecord record{sample.get_number(), time.latest_ms, time.earliest_ms, delivery.measured_snapshot_id,
                    delivery.oldest_snapshot_id};
  if (model_.is_outstation_point(sample.point)) record.earliest_time_ms = time.earliest_ms;
  record.has_deadband = delivery.has_deadband;
  const bool follows_untimed_value = state.device_time_ms == 0 && !state.records.empty() && state.records.back().value;
  if (record.value && sample.time_ms &&
      *sample.time_ms < (follows_untimed_value ? state.records.back().confirmation_time_ms : state.device_time_ms)) {
    // It is either delayed, or current after a reset of the device's clock. So no heartbeat may confirm another value.
    if (!model_.map.points[sample.point].hold->is_reported_on_change || record.value == state.records.back().value) {
      return;
    }
    record.value.reset();
  }
  if (record.value) {
    state.device_time_ms = sample.time_ms.value_or(0);
  } else {
    // A withdrawal applies whatever its time, because a last will has that of its connection.
    record.time_ms = std::min(time.earliest_ms, delivery.arrival.earliest_ms);
  }
  append_record(record, state, is_first_after_switching(entry));
  const SourceStatus& status = get_status(sample.point);
  state.arrival_time_ms = delivery.arrival.latest_ms;
  state.known_until_ms = status.get_progress_time_ms();
  state.sent_after_ms = std::max(state.known_until_ms, delivery.sent_after_ms);
  state.is_fetched = false;
  entry.current_count = entry.confirmable_count = status.get_interruption_count();
}

// A fetched value without a time is too old to be held, but it shows that a different one has been replaced.
void Substitutes::record_fetched_sample(const PointSample& sample, const Delivery& delivery, Entry& entry) {
  const std::int64_t time_ms = sample.time_ms.value_or(0);
  merge_register(sample.point,
                 {.records = {{sample.get_number(), time_ms, time_ms}},
                  .device_time_ms = sample.value ? time_ms : 0,
                  .arrival_time_ms = delivery.arrival.latest_ms,
                  .known_until_ms = std::min(std::max(time_ms, sample.message_time_ms), delivery.arrival.earliest_ms),
                  .is_fetched = true});
  if (sample.time_ms && entry.state.records.back().value == sample.get_number()) {
    entry.confirmable_count = get_status(sample.point).get_interruption_count();
  }
}

bool Substitutes::is_first_after_switching(const Entry& entry) const {
  const auto& records = entry.state.records;
  if (records.empty() || records.back().earliest_time_ms == HoldRecord::kNever) return false;
  const std::int64_t snapshot_id = (records.back().time_ms - 1) / period_ms_ * period_ms_;
  const auto follows_switching = [&](const HoldRecord& record) {
    return record.confirmation_time_ms >= std::min(entry.last_switching.latest_ms, snapshot_id);
  };
  return entry.last_switching.earliest_ms <= snapshot_id &&
         std::ranges::find_if(records, follows_switching) == records.end() - 1;
}

void Substitutes::append_record(HoldRecord record, HoldRegister& state, bool keeps_last_record) const {
  auto& records = state.records;
  while (!record.value && !records.empty() && records.back().time_ms >= record.time_ms) records.pop_back();
  if (!records.empty()) {
    const HoldRecord& last = records.back();
    record.time_ms = std::max(record.time_ms, last.time_ms);
    if (record.value == last.value) {
      record.confirmation_time_ms = std::max(record.confirmation_time_ms, last.confirmation_time_ms);
      record.oldest_snapshot_id = std::min(record.oldest_snapshot_id, last.oldest_snapshot_id);
    }
    // Both would first apply to the same snapshot.
    if ((record.time_ms - 1) / period_ms_ == (last.time_ms - 1) / period_ms_ &&
        (!keeps_last_record || record.value == last.value)) {
      if (record.value == last.value)
        record.earliest_time_ms = std::min(record.earliest_time_ms, last.earliest_time_ms);
      records.pop_back();
    }
  }
  if (records.size() == HoldRegister::kRecordCount) records.erase(records.begin());
  records.push_back(record);
}

// The other gateway's earlier records may be of messages that have waited, and so seem later than their successors
// here.
void Substitutes::take_last_write(const HoldRegister& other, HoldRegister& state) const {
  const HoldRegister own = std::exchange(state, other);
  state.records = own.records;
  for (const HoldRecord& record : other.records) {
    // A last will has an older time than the value that it has withdrawn.
    if (own.records.empty() || &record == &other.records.back() ||
        (record.value ? std::min(record.time_ms, record.confirmation_time_ms) >
                            std::max(own.records.back().time_ms, own.device_time_ms)
                      : record.time_ms > own.records.back().time_ms)) {
      append_record(record, state);
    }
  }
}

void Substitutes::merge_register(Index point, const HoldRegister& other) {
  Entry& entry = entries_[point];
  HoldRegister& state = entry.state;
  const SourceStatus& status = get_status(point);
  const bool was_current = entry.current_count == status.get_interruption_count();
  state.known_until_ms = get_known_until_ms(point, entry);
  const bool has_same_value = !state.records.empty() && state.records.back().value == other.records.back().value;
  // A record that was never confirmed is that of a fetched value without a time.
  const bool is_other_later = state.records.empty() || is_later(other, state) ||
                              (has_same_value && state.records.back().confirmation_time_ms == 0);
  if (is_other_later) {
    take_last_write(other, state);
    if (!was_current && !has_same_value) entry.confirmable_count.reset();
  } else if (has_same_value) {
    state.records.back().confirmation_time_ms =
        std::max(state.records.back().confirmation_time_ms, other.records.back().confirmation_time_ms);
  } else if (!is_later(state, other) && was_current) {
    entry.required_progress_ms = std::max(entry.required_progress_ms, other.arrival_time_ms);
  } else if (!is_later(state, other)) {
    // Its time keeps a later merge from reviving a value that this gateway has seen replaced.
    state.records = {HoldRecord{.time_ms = state.records.back().time_ms}};
    state.device_time_ms = std::max(state.device_time_ms, other.device_time_ms);
    state.is_fetched |= other.is_fetched;
    state.sent_after_ms = std::max(state.sent_after_ms, other.sent_after_ms);
    state.arrival_time_ms = std::max(state.arrival_time_ms, other.arrival_time_ms);
    entry.current_count = entry.confirmable_count = std::nullopt;
  }
  if (!is_other_later || was_current) return;
  entry.current_count.reset();
  if (!other.is_fetched && status.is_complete_since(other.known_until_ms)) {
    entry.current_count = entry.confirmable_count = status.get_interruption_count();
  }
}

void Substitutes::clear_register(Index point) {
  entries_[point].state = {};
  entries_[point].required_progress_ms = 0;
}

std::optional<HoldRegister> Substitutes::find_register(Index point, std::int64_t since_ms) const {
  const Entry& entry = entries_[point];
  if (entry.state.records.empty() || entry.update_time_ms < since_ms) return std::nullopt;
  HoldRegister state = entry.state;
  state.known_until_ms = get_known_until_ms(point, entry);
  return state;
}

std::int64_t Substitutes::get_confirmation_time_ms(Index point) const {
  const auto& records = entries_[point].state.records;
  return !records.empty() && records.back().value ? records.back().confirmation_time_ms : 0;
}

void Substitutes::record_switching(Index point, TimeRange time) {
  Entry& entry = entries_[point];
  // A report and its logged change describe one switching, which must not end the holds of the snapshots before it.
  if ((time.earliest_ms - 1) / period_ms_ == (entry.last_switching.earliest_ms - 1) / period_ms_) {
    entry.last_switching.latest_ms = std::max(entry.last_switching.latest_ms, time.latest_ms);
    return;
  }
  entry.earlier_switching_time_ms = std::max(entry.earlier_switching_time_ms, entry.last_switching.latest_ms);
  entry.last_switching = time;
}

void Substitutes::record_possible_switching(Index point, std::int64_t time_ms) {
  Entry& entry = entries_[point];
  entry.possible_switching_time_ms = std::max(entry.possible_switching_time_ms, time_ms);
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

const HoldRecord* Substitutes::find_record(Index point, std::int64_t snapshot_id) const {
  const Entry& entry = entries_[point];
  const auto& records = entry.state.records;
  // A switching that applies to the snapshot has preceded it, even if its report has arrived later.
  const SourceConfig& source = model_.config.sources[*model_.point_sources[point]];
  const auto* options = source.find_outstation_options();
  const std::int64_t settling_ms = options != nullptr ? options->settling_time.count() : 0;
  const std::int64_t settled_time_ms = options != nullptr ? snapshot_id + settling_ms : HoldRecord::kNever;
  const auto is_current = [&](const HoldRecord& record) {
    const std::int64_t time_ms = record.confirmation_time_ms;
    return time_ms >= std::min(entry.earlier_switching_time_ms, settled_time_ms) &&
           (time_ms >= std::min(entry.last_switching.latest_ms, settled_time_ms) ||
            entry.last_switching.earliest_ms > snapshot_id) &&
           (time_ms >= entry.possible_switching_time_ms || !entry.state.is_fetched);
  };
  const auto later = std::ranges::upper_bound(records, snapshot_id, {}, &HoldRecord::time_ms);
  const HoldRecord* record = later != records.begin() && is_current(*std::prev(later)) ? &*std::prev(later) : nullptr;
  if (later == records.end() || entry.last_switching.earliest_ms > snapshot_id || !is_current(*later)) return record;
  // An outstation's value that arrived after the snapshot counts for it if it is measured, or if it arrived soon and
  // most of its interval precedes the snapshot. Without another, the interval may instead begin before the snapshot, or
  // with the arrival of a switching that applies to it. None of that holds once a switching has followed.
  const bool is_earlier =
      record != nullptr ? snapshot_id - later->earliest_time_ms > later->time_ms - snapshot_id
                        : later->earliest_time_ms <= std::max(snapshot_id, entry.last_switching.latest_ms -
                                                                               settling_ms + source.tolerance.count());
  return (is_earlier && later->oldest_snapshot_id <= snapshot_id) || later->measured_snapshot_id == snapshot_id
             ? &*later
             : record;
}

std::optional<LabelledValue> Substitutes::find_held_value(Index point_index, std::int64_t snapshot_id) const {
  const Point& point = model_.map.points[point_index];
  if (!point.hold || are_holds_suspended_) return std::nullopt;
  const Entry& entry = entries_[point_index];
  if (entry.required_progress_ms > std::max(get_known_until_ms(point_index, entry), entry.state.arrival_time_ms))
    return std::nullopt;
  const HoldRecord* const found = find_record(point_index, snapshot_id);
  if (found == nullptr) return std::nullopt;
  const HoldRecord& record = *found;
  const std::int64_t age_ms = snapshot_id - record.confirmation_time_ms;
  if (!record.value || age_ms > point.hold->age_limit.count()) return std::nullopt;
  if (record.measured_snapshot_id == snapshot_id) {
    return LabelledValue{{*record.value},
                         point.sigma,
                         grid::Origin::kMeasured,
                         record.has_deadband && point.hold->is_reported_on_change};
  }
  // Rounded up to whole periods, so that gateways that stamped a message at slightly different times agree.
  const auto period_ms = static_cast<double>(period_ms_);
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

}  // namespace gridse::telemetry
