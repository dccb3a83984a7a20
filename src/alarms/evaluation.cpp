#include "alarms/evaluation.h"

#include <algorithm>
#include <map>
#include <unordered_map>
#include <unordered_set>

#include "alarms/settings.h"
#include "results/bus_values.h"
#include "results/flows.h"

namespace gridse::alarms {
namespace {

// One known value of a bus or branch, and the limit of one kind of alarm.
struct Observation {
  Kind kind = UNDERVOLTAGE;
  Id element_id = 0;
  double value = 0;
  double sigma = 0;
  double limit = 0;
  bool is_energized = true;
  bool is_suspect = false;

  // Positive beyond the limit.
  [[nodiscard]] double get_excess() const { return kind == UNDERVOLTAGE ? limit - value : value - limit; }
};

// An open alarm, and what the current estimate says about its elements.
struct Tracker {
  Alarm alarm;
  std::set<Id> element_ids;
  std::size_t observed_count = 0;
  std::optional<Observation> worst;
};

const VoltageLevel& get_voltage_level(const Settings& settings, double u_rated) {
  return *std::prev(std::partition_point(settings.voltage_levels().begin(), settings.voltage_levels().end(),
                                         [=](const VoltageLevel& level) { return level.min_u_rated() <= u_rated; }));
}

void record_worst(const Observation& worst, std::int64_t snapshot_id, Alarm& alarm) {
  const bool is_peak = worst.kind == UNDERVOLTAGE ? worst.value < alarm.peak_value() : worst.value > alarm.peak_value();
  if (is_peak || alarm.observed_snapshot_id() == 0) {
    alarm.set_peak_value(worst.value);
  }
  alarm.set_observed_snapshot_id(snapshot_id);
  alarm.set_element_id(worst.element_id);
  alarm.set_value(worst.value);
  alarm.set_sigma(worst.sigma);
  alarm.set_limit(worst.limit);
  alarm.set_suspect(worst.is_suspect);
}

// At the limit, evicts the oldest acknowledged alarm, or else the oldest.
void append_cleared_alarm(Alarm alarm, AlarmState& state) {
  auto& cleared = *state.mutable_cleared_alarms();
  if (cleared.size() >= kClearedAlarmLimit) {
    const auto acknowledged = std::find_if(cleared.begin(), cleared.end(), std::mem_fn(&Alarm::has_acknowledged_by));
    cleared.erase(acknowledged == cleared.end() ? cleared.begin() : acknowledged);
  }
  cleared.Add(std::move(alarm));
}

// Removes the branches and get_nodes(zone) of every zone from `ids`. Few elements leave the feeder of their alarm, so
// the search usually ends after `alarm_feeder_ids`.
void erase_present_ids(const protocol::Estimate& estimate, const std::set<Id>& alarm_feeder_ids, const auto& get_nodes,
                       std::unordered_set<Id>& ids) {
  const auto erase_id = [&ids](const auto& element) { ids.erase(element.id); };
  for (const bool has_alarm : {true, false}) {
    for (const protocol::FeederEstimate& feeder : estimate.feeders) {
      for (const grid::ZonePlan& zone : feeder.plan->zones) {
        if (!ids.empty() && alarm_feeder_ids.contains(zone.feeder_id) == has_alarm) {
          std::ranges::for_each(std::invoke(get_nodes, zone), erase_id);
          std::ranges::for_each(zone.branches, erase_id);
        }
      }
    }
  }
}

class Evaluation {
 public:
  Evaluation(std::int64_t snapshot_id, AlarmState& state)
      : snapshot_id_(snapshot_id), settings_(complete_settings(state.settings())), state_(state) {
    for (const Alarm& alarm : state.open_alarms()) {
      Tracker& tracker = trackers_[{alarm.feeder_id(), alarm.kind()}] = {alarm};
      for (const Id element_id : alarm.element_ids()) {
        tracker.element_ids.insert(element_id);
        trackers_by_element_.at(alarm.kind())[element_id] = &tracker;
      }
      element_count_ += tracker.element_ids.size();
    }
    state.clear_open_alarms();
    state.clear_untracked_element_count();
  }

  // Without a `feeder_id`, no further element is tracked.
  void observe_zone(std::optional<Id> feeder_id, const grid::ZonePlan& plan, const estimation::ZoneResult& result) {
    const bool is_suspect = result.suspicion.has_value();
    for (const grid::PlanNode& node : plan.nodes) {
      const estimation::BusEstimate& bus = result.buses.at(node.bus);
      if (node.bus < plan.owned_bus_count && results::has_magnitude(bus)) {
        const bool is_energized = bus.status != estimation::BusStatus::kDeenergized;
        const VoltageLevel& level = get_voltage_level(settings_, node.u_rated);
        observe_element(feeder_id,
                        {UNDERVOLTAGE, node.id, bus.u_pu, bus.u_sigma_pu, level.low_pu(), is_energized, is_suspect});
        observe_element(feeder_id,
                        {OVERVOLTAGE, node.id, bus.u_pu, bus.u_sigma_pu, level.high_pu(), is_energized, is_suspect});
      }
    }
    const auto observe_flow = [&](const auto& flow) {
      if (flow.loading) {
        observe_element(feeder_id, {OVERLOAD, flow.id, *flow.loading, flow.loading_sigma.value_or(0),
                                    settings_.loading_limit(), flow.is_energized, is_suspect});
      }
    };
    const results::ZoneFlows flows = results::compute_branch_flows(plan, result);
    std::ranges::for_each(flows.branches, observe_flow);
    std::ranges::for_each(flows.three_winding_transformers, observe_flow);
  }

  // An element that a model activation has removed would otherwise keep its alarm open for ever.
  void remove_absent_elements(const protocol::Estimate& estimate) {
    std::unordered_set<Id> absent_ids;
    std::set<Id> feeder_ids;
    for (const auto& [key, tracker] : trackers_) {
      if (tracker.observed_count < tracker.element_ids.size()) {
        absent_ids.insert(tracker.element_ids.begin(), tracker.element_ids.end());
        feeder_ids.insert(tracker.alarm.feeder_id());
      }
    }
    erase_present_ids(estimate, feeder_ids, &grid::ZonePlan::nodes, absent_ids);
    for (auto& [key, tracker] : trackers_) {
      std::erase_if(tracker.element_ids, [&absent_ids](Id id) { return absent_ids.contains(id); });
    }
  }

  void store_alarms() {
    for (auto& [key, tracker] : trackers_) {
      store_alarm(tracker);
    }
  }

 private:
  void observe_element(std::optional<Id> feeder_id, const Observation& observation) {
    const auto& tracked = trackers_by_element_[observation.kind];
    Tracker* tracker = nullptr;
    if (const auto entry = tracked.find(observation.element_id); entry == tracked.end()) {
      if (feeder_id && observation.is_energized && compute_significant_excess(observation) > 0) {
        tracker = track_element(*feeder_id, observation);
      }
    } else if (has_recovered(entry->second->alarm, observation)) {
      entry->second->element_ids.erase(observation.element_id);
    } else {
      tracker = entry->second;
    }
    if (tracker != nullptr && observation.is_energized) {
      ++tracker->observed_count;
      if (!tracker->worst || compute_significant_excess(observation) > compute_significant_excess(*tracker->worst)) {
        tracker->worst = observation;
      }
    }
  }

  [[nodiscard]] double compute_significant_excess(const Observation& observation) const {
    return observation.get_excess() - (settings_.significance_sigmas() * observation.sigma);
  }

  // The violation of a pending alarm must stay significant for the whole delay. An active alarm needs evidence of the
  // recovery, so that a value which falls back to its prior when its readings are lost does not clear it.
  [[nodiscard]] bool has_recovered(const Alarm& alarm, const Observation& observation) const {
    const double deadband = alarm.kind() == OVERLOAD ? settings_.loading_deadband() : settings_.voltage_deadband_pu();
    const double margin = std::max(deadband, settings_.significance_sigmas() / 2 * observation.sigma);
    const bool is_within_limit =
        alarm.has_id() ? observation.get_excess() <= -margin : compute_significant_excess(observation) <= 0;
    return !observation.is_suspect && (!observation.is_energized || is_within_limit);
  }

  // Returns null at a size limit.
  Tracker* track_element(Id feeder_id, const Observation& observation) {
    const std::pair key(feeder_id, observation.kind);
    const bool is_new = !trackers_.contains(key);
    if (element_count_ >= kTrackedElementLimit || (is_new && trackers_.size() >= kOpenAlarmLimit)) {
      state_.set_untracked_element_count(state_.untracked_element_count() + 1);
      return nullptr;
    }
    Tracker& tracker = trackers_[key];
    if (is_new) {
      tracker.alarm.set_kind(observation.kind);
      tracker.alarm.set_feeder_id(feeder_id);
      tracker.alarm.set_first_snapshot_id(snapshot_id_);
    }
    tracker.element_ids.insert(observation.element_id);
    ++element_count_;
    return &tracker;
  }

  void store_alarm(Tracker& tracker) {
    Alarm& alarm = tracker.alarm;
    alarm.mutable_element_ids()->Assign(tracker.element_ids.begin(), tracker.element_ids.end());
    alarm.set_data_missing(tracker.observed_count < tracker.element_ids.size());
    if (tracker.worst) {
      record_worst(*tracker.worst, snapshot_id_, alarm);
      if (!alarm.has_id() && compute_significant_excess(*tracker.worst) > 0 &&
          snapshot_id_ - alarm.first_snapshot_id() >= settings_.delay_ms()) {
        state_.set_last_alarm_id(state_.last_alarm_id() + 1);
        alarm.set_id(state_.last_alarm_id());
        alarm.set_raised_snapshot_id(snapshot_id_);
      }
    }
    if (!tracker.element_ids.empty()) {
      *state_.add_open_alarms() = std::move(alarm);
    } else if (alarm.has_id()) {
      alarm.set_cleared_snapshot_id(snapshot_id_);
      append_cleared_alarm(std::move(alarm), state_);
    }
  }

  std::int64_t snapshot_id_;
  Settings settings_;
  AlarmState& state_;
  std::map<std::pair<Id, Kind>, Tracker> trackers_;  // by feeder ID and kind
  // By kind and element ID: the alarm that held the element before this estimate.
  std::array<std::unordered_map<Id, Tracker*>, Kind_ARRAYSIZE> trackers_by_element_;
  std::size_t element_count_ = 0;
};

}  // namespace

void evaluate_estimate(const protocol::Estimate& estimate, Index area, AlarmState& state) {
  Evaluation evaluation(estimate.manifest->snapshot_id(), state);
  for (const protocol::FeederEstimate& feeder : estimate.feeders) {
    for (std::size_t index = 0; index < feeder.plan->zones.size(); ++index) {
      const estimation::ZoneResult& result = feeder.shard->result.zones.at(index);
      if (result.status != estimation::ZoneStatus::kStale) {
        const grid::ZonePlan& zone = feeder.plan->zones[index];
        evaluation.observe_zone(feeder.area == area ? std::optional(zone.feeder_id) : std::nullopt, zone, result);
      }
    }
  }
  evaluation.remove_absent_elements(estimate);
  evaluation.store_alarms();
}

bool has_all_elements(const protocol::Estimate& estimate, const AlarmState& state) {
  std::unordered_set<Id> absent_ids;
  std::set<Id> feeder_ids;
  for (const Alarm& alarm : state.open_alarms()) {
    absent_ids.insert(alarm.element_ids().begin(), alarm.element_ids().end());
    feeder_ids.insert(alarm.feeder_id());
  }
  erase_present_ids(estimate, feeder_ids, &grid::ZonePlan::get_owned_nodes, absent_ids);
  return absent_ids.empty();
}

}  // namespace gridse::alarms
