#include "alarms/evaluation.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <unordered_map>

#include "alarms/settings.h"
#include "grid/sensor_location.h"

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

// At the limit, evicts the oldest acknowledged alarm, or else the oldest.
void append_cleared_alarm(Alarm alarm, AlarmState& state) {
  auto& cleared = *state.mutable_cleared_alarms();
  if (cleared.size() >= kClearedAlarmLimit) {
    const auto acknowledged = std::find_if(cleared.begin(), cleared.end(), std::mem_fn(&Alarm::has_acknowledged_by));
    if (acknowledged == cleared.end()) {
      state.set_dropped_alarm_count(state.dropped_alarm_count() + 1);
    }
    cleared.erase(acknowledged == cleared.end() ? cleared.begin() : acknowledged);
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
  }

 private:
  [[nodiscard]] ForeignAlarms::Claim make_claim(const Alarm& alarm) const {
    return {{!alarm.has_id(), alarm.first_snapshot_id(), area_}, snapshot_id_};
  }

  [[nodiscard]] double compute_significant_excess(const Observation& observation) const {
    return observation.compute_significant_excess(settings_.significance_sigmas());
  }

  // A pending alarm gives up what another area tracks too.
  void add_tracker(const Alarm& alarm) {
    if (!alarm.has_id() && foreign_.has_feeder(alarm.kind(), alarm.feeder_id(), make_claim(alarm))) {
      return;
    }
    Tracker tracker{alarm};
    for (const Id element_id : alarm.element_ids()) {
      if (alarm.has_id() || !foreign_.has_element(alarm.kind(), element_id, make_claim(alarm))) {
        tracker.elements[element_id] = get_violation_sigma(alarm, element_id);
      }
    }
    if (tracker.elements.empty()) {
      return;
    }
    Tracker& stored = trackers_[{alarm.feeder_id(), alarm.kind()}] = std::move(tracker);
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
    if (const ForeignAlarms::Claim claim = make_claim(is_new ? created.alarm : trackers_.at(key).alarm);
        foreign_.has_element(observation.kind, observation.element_id, claim) ||
        (is_new && foreign_.has_feeder(observation.kind, observation.feeder_id, claim))) {
      state_.set_foreign_element_count(state_.foreign_element_count() + 1);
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
};

// Returns by how many sigmas of the currents at its bus the power of a rejected reading is off. That exceeds its
// normalized residual if the residual allows for a load beyond its prior.
double compute_current_residual(const grid::ZonePlan& zone, const estimation::ZoneResult& result,
                                const estimation::RejectedValue& value) {
  const std::optional<Index> bus = find_sensor_bus(zone, zone.sensors[value.sensor]);
  float sigma = 0;
  for (std::size_t index = 0; index < result.branch_errors.size(); ++index) {
    if (zone.branches[index].ends[0].bus == bus || zone.branches[index].ends[1].bus == bus) {
      sigma = std::max(sigma, result.branch_errors[index].current_sigma);
    }
  }
  return sigma > 0 ? std::abs(value.measured - value.expected.value_or(0)) / sigma : 0;
}

// By feeder ID: the largest residual of its unrefuted readings. To trust one moves a value by at most that many of its
// sigmas.
std::map<Id, double> find_unrefuted_residuals(const protocol::FeederEstimate& group) {
  std::map<Id, double> residuals;
  for (auto result = group.shard->result.zones.begin(); const grid::ZonePlan& zone : group.plan->zones) {
    for (const estimation::RejectedValue& value : result->rejected_values | std::views::filter(is_unrefuted)) {
      residuals[zone.feeder_id] = std::max(
          {residuals[zone.feeder_id], value.normalized_residual, compute_current_residual(zone, *result, value)});
    }
    ++result;
  }
  return residuals;
}

std::set<Id> list_zero_sensors(const protocol::Estimate& estimate) {
  std::set<Id> sensor_ids;
  for (const protocol::FeederEstimate& group : estimate.feeders) {
    for (auto result = group.shard->result.zones.begin(); const grid::ZonePlan& zone : group.plan->zones) {
      for (const Index sensor : (result++)->zero_sensors) {
        sensor_ids.insert(zone.sensors.at(sensor).id);
      }
    }
  }
  return sensor_ids;
}

// Does not depend on their order.
std::uint64_t hash_nodes(const protocol::Estimate& estimate, Index area) {
  std::uint64_t sum = 0;
  for (const protocol::FeederEstimate& group : estimate.feeders) {
    for (const grid::ZonePlan& zone : group.plan->zones) {
      for (const grid::PlanNode& node :
           group.area == area ? zone.get_owned_nodes() : std::span<const grid::PlanNode>()) {
        sum += boost::hash<std::pair<Id, Id>>()({node.id, 0});
      }
    }
  }
  return sum;
}

class ObservationCollector {
 public:
  ObservationCollector(const AlarmState& state, const protocol::Estimate& estimate, const protocol::Estimate& previous,
                       Observations& observations)
      : settings_(complete_settings(state.settings())),
        locations_(state),
        open_elements_(locations_.absent),
        previous_zero_ids_(list_zero_sensors(previous)),
        observations_(observations) {
    locations_.add_groups(estimate.feeders);
    observations.absent = locations_.absent;
  }

  void add_group(const protocol::FeederEstimate& group) {
    std::map<Id, double> residuals = find_unrefuted_residuals(group);
    std::vector<Observation> readings;
    for (auto next = group.shard->result.zones.begin(); const grid::ZonePlan& zone : group.plan->zones) {
      const estimation::ZoneResult& result = *next++;
      if (zone.nodes.empty()) {
        continue;
      }
      observations_.feeder_node_ids[zone.feeder_id] = zone.nodes.front().id;
      const double residual = residuals[zone.feeder_id];
      const Kinds open_kinds = locations_.element_kinds[zone.feeder_id];
      observe_zone(zone, result, settings_, residual > 0 ? Kinds().set() : open_kinds | screen_zone(result, settings_),
                   [&](const Observation& value) { add_value(value, residual); });
      observe_unproven_readings(zone, result, settings_, [&](const Observation& value) { readings.push_back(value); });
      if (residual > 0 && std::ranges::count(result.buses, estimation::StatusReason::kSigmaAboveLimit,
                                             &estimation::BusEstimate::reason) > 0) {
        observations_.doubts.try_emplace({zone.feeder_id, UNDERVOLTAGE}, Doubt{zone.nodes.front().id});
      }
      add_interruption(zone, result, open_kinds[UNREPORTED_OPENING]);
    }
    for (const Observation& reading : readings) {
      observations_.add_trusted_value(reading, settings_);
    }
  }

  void remove_needless_doubts() {
    for (const auto& [key, value] : observations_.values) {
      if (value.compute_significant_excess(settings_.significance_sigmas()) > 0) {
        observations_.doubts.erase({value.feeder_id, value.kind});
      }
    }
  }

 private:
  void add_value(const Observation& value, double residual) {
    if (value.compute_significant_excess(settings_.significance_sigmas()) > 0 ||
        open_elements_.contains(value.kind, value.element_id)) {
      keep_worse_value(observations_.values, {value.kind, value.element_id}, value, settings_.significance_sigmas());
    }
    if (value.compute_significant_excess(-residual) > (residual > 0 ? 0 : get_deadband(settings_, value.kind))) {
      const Doubt doubt{value.node_id, {value.compute_significant_excess(-4 - residual), value.sigma}};
      Doubt& largest = observations_.doubts.try_emplace({value.feeder_id, value.kind}, doubt).first->second;
      largest.bound = std::max(largest.bound, doubt.bound);
    }
  }

  void add_interruption(const grid::ZonePlan& zone, const estimation::ZoneResult& result, bool has_opening) {
    const auto get_interruption = [&]() -> Interruption& {
      return observations_.interruptions.try_emplace(zone.feeder_id, observations_.snapshot_id, zone.nodes.front().id)
          .first->second;
    };
    for (const Index sensor : result.zero_sensors) {
      if (!previous_zero_ids_.contains(zone.sensors.at(sensor).id)) {
        get_interruption().sensor_ids.insert(zone.sensors[sensor].id);
      }
    }
    for (const grid::PlanBranch& branch : has_opening ? zone.branches : std::span<const grid::PlanBranch>()) {
      if (open_elements_.contains(UNREPORTED_OPENING, branch.id)) {
        get_interruption().branch_ids.insert(branch.id);
      }
    }
  }

  Settings settings_;
  ElementLocations locations_;
  ElementSet open_elements_;
  std::set<Id> previous_zero_ids_;
  Observations& observations_;
};

}  // namespace

void Observations::add_trusted_value(const Observation& trusted, const Settings& settings) {
  if (trusted.compute_significant_excess(settings.significance_sigmas()) > 0) {
    Observation& value = values.try_emplace({trusted.kind, trusted.element_id}, trusted).first->second;
    value = value.compute_significant_excess(settings.significance_sigmas()) > 0 ? value : trusted;
  }
}

Observations collect_observations(const protocol::Estimate& estimate, Index area, const AlarmState& state,
                                  const protocol::Estimate& previous) {
  Observations observations{.snapshot_id = estimate.manifest->snapshot_id(),
                            .previous_snapshot_id = previous.manifest ? previous.manifest->snapshot_id() : 0};
  ObservationCollector collector(state, estimate, previous, observations);
  for (const protocol::FeederEstimate& group : estimate.feeders) {
    for (const auto& member : group.plan->members) {
      if (group.area != area) {
        observations.foreign_feeder_ids.insert(member->id);
        observations.host_areas.insert(group.area);
      }
    }
    collector.add_group(group);
  }
  collector.remove_needless_doubts();
  observations.has_exchange = previous.manifest &&
                              previous.manifest->layout().digest() != estimate.manifest->layout().digest() &&
                              hash_nodes(previous, area) != hash_nodes(estimate, area);
  return observations;
}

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
