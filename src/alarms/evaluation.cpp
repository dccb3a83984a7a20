#include "alarms/evaluation.h"

#include <algorithm>
#include <ranges>
#include <unordered_map>

#include "alarms/settings.h"

namespace gridse::alarms {
namespace {

// Whether readings that the violation had are missing.
bool has_lost_precision(const Observation& observation, double violation_sigma, const Settings& settings) {
  return observation.sigma - violation_sigma > std::max(violation_sigma, get_deadband(settings, observation.kind) / 2);
}

// An open alarm, and what the current estimate says about its elements.
struct Tracker {
  Alarm alarm;
  // With the entries of Alarm.element_sigmas.
  std::map<Id, double> elements;
  std::size_t observed_count = 0;
  std::optional<Observation> worst;
};

void record_worst(const Observation& worst, std::int64_t snapshot_id, Alarm& alarm) {
  const bool is_peak = worst.get_excess() >
                       Observation{.kind = worst.kind, .value = alarm.peak_value(), .limit = worst.limit}.get_excess();
  if (is_peak || alarm.observed_snapshot_id() == 0) {
    alarm.set_peak_value(worst.value);
  }
  alarm.set_observed_snapshot_id(snapshot_id);
  alarm.set_element_id(worst.element_id);
  alarm.set_value(worst.value);
  alarm.set_sigma(worst.sigma);
  alarm.set_limit(worst.limit);
  alarm.set_suspect(worst.is_suspect);
  alarm.set_is_unconfirmed(alarm.is_unconfirmed() || worst.is_trusted);
  if ((worst.kind == UNREPORTED_OPENING && alarm.is_unconfirmed()) || (worst.is_trusted && worst.lone_sensor_id)) {
    alarm.set_is_unconfirmed(worst.lone_sensor_id.has_value());
    worst.lone_sensor_id ? alarm.set_lone_sensor_id(*worst.lone_sensor_id) : alarm.clear_lone_sensor_id();
  }
}

void record_elements(const std::map<Id, double>& elements, Alarm& alarm) {
  alarm.clear_element_ids();
  alarm.clear_element_sigmas();
  for (const auto& [element_id, sigma] : elements) {
    alarm.add_element_ids(element_id);
    alarm.add_element_sigmas(static_cast<float>(sigma));
  }
  alarm.clear_element_exposures();
  alarm.clear_load_ratio();
  alarm.clear_nominal_powers();
  alarm.clear_deviation_keys();
  alarm.clear_deviation_real_parts();
  alarm.clear_deviation_imaginary_parts();
  alarm.clear_is_recovery_unconfirmed();
}

std::int64_t get_start_snapshot_id(const Alarm& alarm) {
  return alarm.is_start_unknown() ? 0 : alarm.first_snapshot_id();
}

// At the limit, evicts the oldest acknowledged alarm, or else the oldest.
void append_cleared_alarm(Alarm alarm, AlarmState& state) {
  auto& cleared = *state.mutable_cleared_alarms();
  if (cleared.size() >= kClearedAlarmLimit) {
    auto evicted = std::find_if(cleared.begin(), cleared.end(), std::mem_fn(&Alarm::has_acknowledged_by));
    if (evicted == cleared.end()) {
      state.set_dropped_alarm_count(state.dropped_alarm_count() + 1);
      evicted = cleared.begin();
    }
    *state.add_evicted_alarms() = std::move(*evicted);
    cleared.erase(evicted);
  }
  cleared.Add(std::move(alarm));
}

class Evaluation {
 public:
  Evaluation(const Observations& observations, Index area, AlarmState& state, const ForeignAlarms& foreign)
      : observations_(observations),
        snapshot_id_(observations.snapshot_id),
        area_(area),
        settings_(complete_settings(state.settings())),
        state_(state),
        foreign_(foreign) {}

  void update_state() && {
    for (const Alarm& violation : state_.deferred_violations()) {
      deferred_starts_[{violation.feeder_id(), violation.kind()}] = violation.first_snapshot_id();
    }
    state_.clear_deferred_violations();
    std::ranges::for_each(state_.open_alarms(), std::bind_front(&Evaluation::add_tracker, this));
    state_.clear_open_alarms();
    state_.clear_untracked_element_count();
    state_.clear_foreign_element_count();
    state_.mutable_host_areas()->Assign(observations_.host_areas.begin(), observations_.host_areas.end());
    for (const auto& [key, observation] : observations_.values) {
      observe_element(observation);
    }
    for (auto& [key, tracker] : trackers_) {
      store_alarm(tracker);
    }
    for (const FeederKey& key :
         deferred_keys_ | std::views::take(kOpenAlarmLimit - std::min(trackers_.size(), kOpenAlarmLimit))) {
      Alarm& violation = *state_.add_deferred_violations();
      violation.set_feeder_id(key.first);
      violation.set_kind(key.second);
      violation.set_first_snapshot_id(deferred_starts_.at(key));
    }
  }

 private:
  [[nodiscard]] ForeignAlarms::Claim make_claim(const Alarm& alarm, std::int64_t start_snapshot_id) const {
    return {{!alarm.has_id(), alarm.first_snapshot_id(), area_}, snapshot_id_, start_snapshot_id};
  }

  // Returns the earlier of `start_snapshot_id` and the start of the violations that are left to other areas.
  [[nodiscard]] std::int64_t extend_start(const FeederKey& key, std::int64_t start_snapshot_id) const {
    const auto entry = deferred_starts_.find(key);
    return entry == deferred_starts_.end() ? start_snapshot_id : std::min(entry->second, start_snapshot_id);
  }

  [[nodiscard]] double compute_significant_excess(const Observation& observation) const {
    return observation.compute_significant_excess(settings_.significance_sigmas());
  }

  // A pending alarm gives up what another area tracks too.
  void add_tracker(const Alarm& alarm) {
    const FeederKey key(alarm.feeder_id(), alarm.kind());
    const ForeignAlarms::Claim claim = make_claim(alarm, extend_start(key, get_start_snapshot_id(alarm)));
    const bool is_feeder_foreign = !alarm.has_id() && foreign_.has_feeder(alarm.kind(), alarm.feeder_id(), claim);
    Tracker tracker{alarm};
    for (const Id element_id : alarm.element_ids()) {
      if (is_feeder_foreign || (!alarm.has_id() && foreign_.has_element(alarm.kind(), element_id, claim))) {
        deferred_starts_[key] = claim.start_snapshot_id;
      } else {
        tracker.elements[element_id] = get_violation_sigma(alarm, element_id);
      }
    }
    if (tracker.elements.empty()) {
      return;
    }
    Tracker& stored = trackers_[key] = std::move(tracker);
    for (const auto& [element_id, sigma] : stored.elements) {
      trackers_by_element_.at(alarm.kind())[element_id] = &stored;
    }
    element_count_ += stored.elements.size();
  }

  void observe_element(const Observation& observation) {
    const auto& tracked = trackers_by_element_.at(observation.kind);
    const auto entry = tracked.find(observation.element_id);
    const bool is_violation = compute_significant_excess(observation) > 0;
    Tracker* tracker = entry == tracked.end() ? nullptr : entry->second;
    if (tracker == nullptr && is_violation) {
      tracker = select_tracker(observation);
    }
    if (tracker == nullptr) {
      return;
    }
    double& sigma = tracker->elements.try_emplace(observation.element_id, observation.sigma).first->second;
    if (is_violation) {
      sigma = std::min(sigma, observation.sigma);
    } else if (has_recovered(tracker->alarm, observation, sigma, settings_)) {
      tracker->elements.erase(observation.element_id);
      return;
    } else if (!observation.is_energized || has_lost_precision(observation, sigma, settings_)) {
      return;
    }
    ++tracker->observed_count;
    if (!tracker->worst || compute_significant_excess(observation) > compute_significant_excess(*tracker->worst)) {
      tracker->worst = observation;
    }
  }

  // Returns the tracker that takes a new violation. Returns null if another area is responsible for it, and at a size
  // limit.
  Tracker* select_tracker(const Observation& observation) {
    const std::pair key(observation.feeder_id, observation.kind);
    const bool is_new = !trackers_.contains(key);
    if (is_new && observations_.foreign_feeder_ids.contains(observation.feeder_id)) {
      return nullptr;
    }
    Tracker created;
    created.alarm.set_kind(observation.kind);
    created.alarm.set_feeder_id(observation.feeder_id);
    created.alarm.set_first_snapshot_id(snapshot_id_);
    created.alarm.set_reference_snapshot_id(snapshot_id_);
    created.alarm.set_is_unconfirmed(true);
    if (observations_.has_exchange || observations_.previous_snapshot_id == 0) {
      created.alarm.set_is_start_unknown(true);
    }
    if (const ForeignAlarms::Claim claim = make_claim(is_new ? created.alarm : trackers_.at(key).alarm,
                                                      extend_start(key, get_start_snapshot_id(created.alarm)));
        foreign_.has_element(observation.kind, observation.element_id, claim) ||
        (is_new && foreign_.has_feeder(observation.kind, observation.feeder_id, claim))) {
      state_.set_foreign_element_count(state_.foreign_element_count() + 1);
      deferred_starts_[key] = claim.start_snapshot_id;
      deferred_keys_.insert(key);
      return nullptr;
    }
    if (element_count_ >= kTrackedElementLimit || (is_new && trackers_.size() >= kOpenAlarmLimit)) {
      state_.set_untracked_element_count(state_.untracked_element_count() + 1);
      return nullptr;
    }
    ++element_count_;
    return &trackers_.try_emplace(key, std::move(created)).first->second;
  }

  void store_alarm(Tracker& tracker) {
    Alarm& alarm = tracker.alarm;
    // An element that a model activation has removed would otherwise keep its alarm open for ever.
    std::erase_if(tracker.elements,
                  [&](const auto& element) { return observations_.absent.contains(alarm.kind(), element.first); });
    record_elements(tracker.elements, alarm);
    // Releases up to 0.2.0 had a higher limit, at which only the IDs fit into an etcd request.
    if (element_count_ > kTrackedElementLimit) {
      alarm.clear_element_sigmas();
    }
    alarm.set_data_missing(tracker.observed_count < tracker.elements.size());
    if (tracker.worst) {
      record_worst(*tracker.worst, snapshot_id_, alarm);
    }
    if (tracker.worst && compute_significant_excess(*tracker.worst) > 0) {
      alarm.set_violation_snapshot_id(snapshot_id_);
      alarm.clear_has_uncertain_recovery();
      alarm.set_needs_trusted_sensors(tracker.worst->is_trusted);
      if (!alarm.has_id() && snapshot_id_ - alarm.first_snapshot_id() >= settings_.delay_ms()) {
        state_.set_last_alarm_id(state_.last_alarm_id() + 1);
        alarm.set_id(state_.last_alarm_id());
        alarm.set_raised_snapshot_id(snapshot_id_);
      }
    }
    if (!tracker.elements.empty()) {
      *state_.add_open_alarms() = std::move(alarm);
    } else if (alarm.has_id()) {
      alarm.set_cleared_snapshot_id(snapshot_id_);
      append_cleared_alarm(std::move(alarm), state_);
    }
  }

  const Observations& observations_;
  std::int64_t snapshot_id_;
  Index area_;
  Settings settings_;
  AlarmState& state_;
  const ForeignAlarms& foreign_;
  std::map<FeederKey, Tracker> trackers_;
  // By kind and element ID: the alarm that held the element before this estimate.
  std::array<std::unordered_map<Id, Tracker*>, Kind_ARRAYSIZE> trackers_by_element_;
  std::size_t element_count_ = 0;
  // Of the violations that are left to other areas: the starts of those in this or the previous estimate, and the keys
  // of those in this one.
  std::map<FeederKey, std::int64_t> deferred_starts_;
  std::set<FeederKey> deferred_keys_;
};

}  // namespace

double get_violation_sigma(const Alarm& alarm, Id element_id) {
  const auto index = std::ranges::lower_bound(alarm.element_ids(), element_id) - alarm.element_ids().begin();
  return index < alarm.element_sigmas_size() ? alarm.element_sigmas(static_cast<int>(index)) : alarm.sigma();
}

// The violation of a pending alarm must stay significant for the whole delay. An active alarm needs evidence of the
// recovery, which a suspect zone cannot give. A violation at the limit would pass a margin of 2 sigma in one of 44
// snapshots, so the part of the sigma that lost readings have added counts two more times.
bool has_recovered(const Alarm& alarm, const Observation& observation, double violation_sigma,
                   const Settings& settings) {
  if (!alarm.has_id() && !has_lost_precision(observation, violation_sigma, settings)) {
    return observation.compute_significant_excess(settings.significance_sigmas()) <= 0;
  }
  const double margin = (settings.significance_sigmas() / 2 * observation.sigma) +
                        (2 * std::max(observation.sigma - violation_sigma, 0.0));
  return (!observation.is_suspect || !alarm.has_id()) &&
         (!observation.is_energized || observation.is_recovery_shown ||
          observation.get_excess() <= -std::max(get_deadband(settings, observation.kind), margin));
}

void apply_observations(const Observations& observations, Index area, AlarmState& state, const ForeignAlarms& foreign) {
  Evaluation(observations, area, state, foreign).update_state();
}

}  // namespace gridse::alarms
