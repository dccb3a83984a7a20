#include "alarms/evaluation.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <unordered_map>

#include "alarms/element_search.h"
#include "alarms/exposure.h"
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
  bool is_undetermined = false;  // see Exposure

  // Positive beyond the limit.
  [[nodiscard]] double get_excess() const { return kind == UNDERVOLTAGE ? limit - value : value - limit; }
};

// An open alarm, and what the current estimate says about its elements.
struct Tracker {
  Alarm alarm;
  // With the entries of Alarm.element_exposures.
  std::map<Id, Exposure> elements;
  std::size_t observed_count = 0;
  std::optional<Observation> worst;
  Deviations deviations;
  // The results of ExposureSolver::find_deviations for the current violations.
  std::set<const Deviations*> current_deviations;
  // The exposure of one of those has grown by more than the deadband.
  bool has_lost_readings = false;
  // By element that seems recovered, but lacks an exposure or rests on lost readings: its feeder's ID.
  std::vector<Id> unconfirmed_feeder_ids;
  bool has_current_nominal_powers = false;  // in `alarm`
};

// The exposures and the load ratio are per unit of the nominal powers, which an activation can change.
void convert_to_nominal_powers(const NominalPowers& later, Tracker& tracker) {
  const NominalPowers earlier = std::exchange(*tracker.alarm.mutable_nominal_powers(), later);
  tracker.has_current_nominal_powers = true;
  if (earlier.model_version() == later.model_version() || earlier.total() == later.total() ||
      std::min(earlier.total(), later.total()) == 0) {
    return;
  }
  const float total_factor = later.total() / earlier.total();
  // The sums say nothing about one element, unless all powers have changed by about the same factor.
  constexpr float kFactorTolerance = 0.02;
  const float root_factor = later.square_root_total() / earlier.square_root_total();
  if (later.appliance_count() != earlier.appliance_count() ||
      std::abs((root_factor * root_factor / total_factor) - 1) > kFactorTolerance) {
    return;
  }
  tracker.alarm.set_load_ratio(tracker.alarm.load_ratio() / total_factor);
  for (auto& [element_id, exposure] : tracker.elements) {
    exposure.load_error *= total_factor;
  }
}

void read_deviations(const Alarm& alarm, Deviations& deviations) {
  const int count = std::min(
      {alarm.deviation_keys_size(), alarm.deviation_real_parts_size(), alarm.deviation_imaginary_parts_size()});
  for (int index = 0; index < count; ++index) {
    merge_deviation(alarm.deviation_keys(index),
                    {alarm.deviation_real_parts(index), alarm.deviation_imaginary_parts(index)}, deviations);
  }
}

Deviations collect_open_deviations(const AlarmState& state) {
  Deviations deviations;
  for (const Alarm& alarm : state.open_alarms()) {
    read_deviations(alarm, deviations);
  }
  return deviations;
}

void update_deviations(Tracker& tracker) {
  for (const Deviations* const deviations : tracker.current_deviations) {
    for (const auto& [key, value] : *deviations) {
      // Without the readings that contradicted a voltmeter, the estimate agrees with it in any case.
      if (value != 0.0F || !is_voltmeter_key(key) || !tracker.has_lost_readings) {
        merge_deviation(key, value, tracker.deviations);
      }
    }
  }
  std::erase_if(tracker.deviations,
                [&](const auto& entry) { return entry.second == 0.0F || tracker.elements.empty(); });
}

void write_deviations(const Deviations& deviations, Alarm& alarm) {
  alarm.clear_deviation_keys();
  alarm.clear_deviation_real_parts();
  alarm.clear_deviation_imaginary_parts();
  for (const auto& [key, value] : deviations) {
    alarm.add_deviation_keys(key);
    alarm.add_deviation_real_parts(value.real());
    alarm.add_deviation_imaginary_parts(value.imag());
  }
}

// Includes the flows that depend on a prior.
results::ZoneFlows compute_all_flows(const grid::ZonePlan& plan, estimation::ZoneResult result) {
  result.undetermined_branches.clear();
  // With the priors, the ends of each closed branch are in one angle frame.
  for (estimation::BusEstimate& bus : result.buses) {
    if (results::has_magnitude(bus)) {
      bus.status = estimation::BusStatus::kEstimated;
      bus.reason = estimation::StatusReason::kNone;
    }
  }
  return results::compute_branch_flows(plan, result);
}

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
    if (acknowledged == cleared.end()) {
      state.set_dropped_alarm_count(state.dropped_alarm_count() + 1);
    }
    cleared.erase(acknowledged == cleared.end() ? cleared.begin() : acknowledged);
  }
  cleared.Add(std::move(alarm));
}

// What a final result needs.
struct Requirements {
  InputScope scope = InputScope::kAdjacentFeeders;
  std::set<Id> feeder_ids;  // that lacked exposures
};

class Evaluation {
 public:
  Evaluation(const protocol::Estimate& estimate, Index area, AlarmState& state, const ForeignAlarms& foreign,
             ExposedFeeders exposed)
      : snapshot_id_(estimate.manifest->snapshot_id()),
        exposures_(estimate, collect_open_deviations(state)),
        area_(area),
        settings_(complete_settings(state.settings())),
        state_(state),
        foreign_(foreign),
        exposed_(std::move(exposed)) {
    std::ranges::for_each(state.open_alarms(), std::bind_front(&Evaluation::add_tracker, this));
    state.clear_open_alarms();
    state.clear_untracked_element_count();
    state.clear_foreign_element_count();
  }

  Requirements apply_estimate(const protocol::Estimate& estimate) && {
    for (const protocol::FeederEstimate& feeder : estimate.feeders) {
      for (std::size_t index = 0; index < feeder.plan->zones.size(); ++index) {
        const estimation::ZoneResult& result = feeder.shard->result.zones.at(index);
        if (result.status != estimation::ZoneStatus::kStale) {
          observe_zone(feeder.plan->zones[index], result, feeder.area);
        }
      }
    }
    remove_absent_elements(estimate);
    std::vector<Deviations*> deviations;
    for (auto& [key, tracker] : trackers_) {
      update_deviations(tracker);
      deviations.push_back(&tracker.deviations);
    }
    limit_deviations(deviations, kDeviationLimit);
    for (auto& [key, tracker] : trackers_) {
      store_alarm(tracker);
    }
    return {exposures_.get_required_scope(), std::move(required_feeder_ids_)};
  }

 private:
  void observe_zone(const grid::ZonePlan& plan, const estimation::ZoneResult& result, Index area) {
    const bool is_suspect = result.suspicion.has_value();
    const auto observe_value = std::bind_front(&Evaluation::observe_element, this, plan.feeder_id, area);
    for (const grid::PlanNode& node : plan.nodes) {
      const estimation::BusEstimate& bus = result.buses.at(node.bus);
      if (node.bus < plan.owned_bus_count && results::has_magnitude(bus)) {
        const bool is_energized = bus.status != estimation::BusStatus::kDeenergized;
        const VoltageLevel& level = get_voltage_level(settings_, node.u_rated);
        for (const auto& [kind, limit] : {std::pair(UNDERVOLTAGE, level.low_pu()), {OVERVOLTAGE, level.high_pu()}}) {
          observe_value(Observation{kind, node.id, bus.u_pu, bus.u_sigma_pu, limit, is_energized, is_suspect});
        }
      }
    }
    const auto observe_flows = [&](const auto& flows, const auto& published_flows) {
      for (auto published = published_flows.begin(); const auto& flow : flows) {
        if (flow.loading) {
          observe_value(Observation{OVERLOAD, flow.id, *flow.loading, flow.loading_sigma.value_or(0),
                                    settings_.loading_limit(), flow.is_energized, is_suspect, !published->loading});
        }
        ++published;
      }
    };
    const results::ZoneFlows published = results::compute_branch_flows(plan, result);
    const results::ZoneFlows flows = result.undetermined_branches.empty() ? published : compute_all_flows(plan, result);
    observe_flows(flows.branches, published.branches);
    observe_flows(flows.three_winding_transformers, published.three_winding_transformers);
  }

  // An element that a model activation has removed would otherwise keep its alarm open for ever.
  void remove_absent_elements(const protocol::Estimate& estimate) {
    AbsentElements absent;
    for (const auto& [key, tracker] : trackers_) {
      if (tracker.observed_count < tracker.elements.size()) {
        for (const auto& [element_id, exposure] : tracker.elements) {
          absent.add_element(tracker.alarm.kind(), element_id);
        }
      }
    }
    for (const protocol::FeederEstimate& feeder : estimate.feeders) {
      absent.remove_elements_of(*feeder.plan);
    }
    for (auto& [key, tracker] : trackers_) {
      const Kind kind = tracker.alarm.kind();
      std::erase_if(tracker.elements, [&](const auto& element) { return absent.contains(kind, element.first); });
    }
  }

  [[nodiscard]] ForeignAlarms::Rank get_rank(const Alarm& alarm) const {
    return {!alarm.has_id(), alarm.first_snapshot_id(), area_};
  }

  // A pending alarm gives up what another area tracks too.
  void add_tracker(const Alarm& alarm) {
    if (!alarm.has_id() && foreign_.has_feeder(alarm.kind(), alarm.feeder_id(), get_rank(alarm))) {
      return;
    }
    Tracker tracker{alarm};
    read_deviations(alarm, tracker.deviations);
    for (int index = 0; index < alarm.element_ids_size(); ++index) {
      const Id element_id = alarm.element_ids(index);
      if (alarm.has_id() || !foreign_.has_element(alarm.kind(), element_id, get_rank(alarm))) {
        tracker.elements[element_id] =
            index < alarm.element_exposures_size() ? decode_exposure(alarm.element_exposures(index)) : Exposure();
      }
    }
    if (tracker.elements.empty()) {
      return;
    }
    Tracker& stored = trackers_[{alarm.feeder_id(), alarm.kind()}] = std::move(tracker);
    for (const auto& [element_id, exposure] : stored.elements) {
      trackers_by_element_.at(alarm.kind())[element_id] = &stored;
    }
    element_count_ += stored.elements.size();
  }

  [[nodiscard]] bool is_exposed(Id feeder_id) const { return !exposed_ || exposed_->contains(feeder_id); }

  // Priors alone raise no alarm, so an undetermined loading must pass the limit by its exposure too. Without inputs
  // that is NaN, and the resulting violation makes the monitor load them and repeat the evaluation.
  bool shows_violation(Id feeder_id, const Observation& observation) {
    const double excess = observation.is_energized ? compute_significant_excess(observation) : 0;
    if (excess > 0 && observation.is_undetermined && is_exposed(feeder_id)) {
      const Exposure exposure = exposures_.compute_exposure(feeder_id, observation.element_id);
      return excess > std::fmax(exposure.compute_total(exposure.load_ratio), 0);
    }
    return excess > 0;
  }

  void observe_element(Id feeder_id, Index area, const Observation& observation) {
    const bool is_violation = shows_violation(feeder_id, observation);
    const auto& tracked = trackers_by_element_[observation.kind];
    Tracker* tracker = nullptr;
    const auto entry = tracked.find(observation.element_id);
    if (entry != tracked.end() && is_exposed(feeder_id)) {
      update_nominal_powers(feeder_id, *entry->second);
    }
    if (entry == tracked.end()) {
      tracker = is_violation ? select_tracker(feeder_id, area, observation) : nullptr;
    } else if (!is_violation &&
               (!is_exposed(feeder_id) || rests_on_lost_readings(feeder_id, *entry->second, observation))) {
      if (has_recovered(entry->second->alarm, observation)) {
        entry->second->unconfirmed_feeder_ids.push_back(feeder_id);
      }
      return;
    } else if (has_recovered(entry->second->alarm, observation)) {
      entry->second->elements.erase(observation.element_id);
    } else {
      tracker = entry->second;
    }
    if (tracker == nullptr || !observation.is_energized) {
      return;
    }
    if (is_violation && is_exposed(feeder_id)) {
      record_exposure(feeder_id, observation, *tracker);
    } else if (is_violation && tracker->elements.try_emplace(observation.element_id).second) {
      required_feeder_ids_.insert(feeder_id);
    } else if (is_violation && observation.is_undetermined) {
      return;
    }
    ++tracker->observed_count;
    if (!tracker->worst || compute_significant_excess(observation) > compute_significant_excess(*tracker->worst)) {
      tracker->worst = observation;
    }
  }

  void update_nominal_powers(Id feeder_id, Tracker& tracker) {
    if (const auto powers =
            tracker.has_current_nominal_powers ? std::nullopt : exposures_.sum_nominal_powers(feeder_id)) {
      convert_to_nominal_powers(*powers, tracker);
    }
  }

  // Keeps the smallest exposure of the element's violations.
  void record_exposure(Id feeder_id, const Observation& observation, Tracker& tracker) {
    Exposure exposure = exposures_.compute_exposure(feeder_id, observation.element_id);
    update_nominal_powers(feeder_id, tracker);
    exposure.is_undetermined = observation.is_undetermined;
    if (const Deviations* const deviations = exposures_.find_deviations(feeder_id, observation.element_id);
        deviations != nullptr) {
      tracker.current_deviations.insert(deviations);
    }
    const float ratio = std::max(tracker.alarm.load_ratio(), exposure.load_ratio);
    tracker.alarm.set_load_ratio(ratio);
    Exposure& smallest = tracker.elements[observation.element_id];
    const double growth = exposure.compute_total(ratio) - smallest.compute_total(ratio);
    tracker.has_lost_readings |= growth > get_deadband(observation.kind);
    if (std::isnan(smallest.load_error) || growth < 0) {
      smallest = exposure;
    }
  }

  // Whether the growth of the exposure since the violation could hide that violation. Priors and substitutes describe
  // usual conditions, and a violation is evidence against those. So such a value counts as missing.
  bool rests_on_lost_readings(Id feeder_id, const Tracker& tracker, const Observation& observation) {
    const auto element = tracker.elements.find(observation.element_id);
    if (!observation.is_energized || element == tracker.elements.end()) {
      return false;
    }
    // The loss that has made it undetermined may be beyond the feeders that the exposure covers.
    if (observation.is_undetermined && !element->second.is_undetermined) {
      return true;
    }
    const Exposure exposure = exposures_.compute_exposure(feeder_id, observation.element_id);
    const float ratio = std::max(tracker.alarm.load_ratio(), exposure.load_ratio);
    // It is NaN if either exposure is unknown.
    double growth = exposure.compute_total(ratio) - element->second.compute_total(ratio);
    // The shift by pseudo flows ends with the meters that contradict them, which must not offset the loss of those.
    if (observation.kind == OVERLOAD) {
      growth += std::max(element->second.other_error - exposure.other_error, 0.0F);
    }
    return growth > get_deadband(observation.kind) && observation.get_excess() + growth > 0;
  }

  [[nodiscard]] double get_deadband(Kind kind) const {
    return kind == OVERLOAD ? settings_.loading_deadband() : settings_.voltage_deadband_pu();
  }

  [[nodiscard]] double compute_significant_excess(const Observation& observation) const {
    return observation.get_excess() - (settings_.significance_sigmas() * observation.sigma);
  }

  // The violation of a pending alarm must stay significant for the whole delay. An active alarm needs evidence of the
  // recovery, which a suspect zone cannot give.
  [[nodiscard]] bool has_recovered(const Alarm& alarm, const Observation& observation) const {
    if (!alarm.has_id()) {
      return !observation.is_energized || compute_significant_excess(observation) <= 0;
    }
    const double margin = std::max(get_deadband(alarm.kind()), settings_.significance_sigmas() / 2 * observation.sigma);
    return !observation.is_suspect && (!observation.is_energized || observation.get_excess() <= -margin);
  }

  // Returns the tracker that takes a new violation in a feeder of `area`. Returns null if another area is responsible
  // for it, and at a size limit.
  Tracker* select_tracker(Id feeder_id, Index area, const Observation& observation) {
    const std::pair key(feeder_id, observation.kind);
    const bool is_new = !trackers_.contains(key);
    if (is_new && area != area_) {
      return nullptr;
    }
    Tracker created;
    created.alarm.set_kind(observation.kind);
    created.alarm.set_feeder_id(feeder_id);
    created.alarm.set_first_snapshot_id(snapshot_id_);
    if (const ForeignAlarms::Rank rank = get_rank(is_new ? created.alarm : trackers_.at(key).alarm);
        foreign_.has_element(observation.kind, observation.element_id, rank) ||
        (is_new && foreign_.has_feeder(observation.kind, feeder_id, rank))) {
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
    // Lost readings usually last, so the exposures of each snapshot would only repeat that result.
    const bool seems_recovered =
        !tracker.elements.empty() && tracker.unconfirmed_feeder_ids.size() == tracker.elements.size();
    if (seems_recovered && !alarm.is_recovery_unconfirmed()) {
      required_feeder_ids_.insert(tracker.unconfirmed_feeder_ids.begin(), tracker.unconfirmed_feeder_ids.end());
    }
    alarm.set_is_recovery_unconfirmed(seems_recovered);
    alarm.clear_element_ids();
    alarm.clear_element_exposures();
    for (const auto& [element_id, exposure] : tracker.elements) {
      alarm.add_element_ids(element_id);
      // Releases up to 0.2.0 had a higher limit, at which only the IDs fit into an etcd request.
      if (element_count_ <= kTrackedElementLimit) {
        alarm.add_element_exposures(encode_exposure(exposure));
      }
    }
    write_deviations(tracker.deviations, alarm);
    alarm.set_data_missing(tracker.observed_count < tracker.elements.size());
    if (tracker.worst) {
      record_worst(*tracker.worst, snapshot_id_, alarm);
      if (!alarm.has_id() && compute_significant_excess(*tracker.worst) > 0 &&
          snapshot_id_ - alarm.first_snapshot_id() >= settings_.delay_ms()) {
        state_.set_last_alarm_id(state_.last_alarm_id() + 1);
        alarm.set_id(state_.last_alarm_id());
        alarm.set_raised_snapshot_id(snapshot_id_);
      }
    }
    if (!tracker.elements.empty()) {
      *state_.add_open_alarms() = std::move(alarm);
    } else if (alarm.has_id()) {
      alarm.clear_nominal_powers();
      alarm.set_cleared_snapshot_id(snapshot_id_);
      append_cleared_alarm(std::move(alarm), state_);
    }
  }

  std::int64_t snapshot_id_;
  ExposureSolver exposures_;
  Index area_;
  Settings settings_;
  AlarmState& state_;
  const ForeignAlarms& foreign_;
  ExposedFeeders exposed_;
  std::set<Id> required_feeder_ids_;
  std::map<std::pair<Id, Kind>, Tracker> trackers_;  // by feeder ID and kind
  // By kind and element ID: the alarm that held the element before this estimate.
  std::array<std::unordered_map<Id, Tracker*>, Kind_ARRAYSIZE> trackers_by_element_;
  std::size_t element_count_ = 0;
};

}  // namespace

InputScope evaluate_estimate(const protocol::Estimate& estimate, Index area, AlarmState& state,
                             const ForeignAlarms& foreign, const ExposedFeeders& exposed) {
  return Evaluation(estimate, area, state, foreign, exposed).apply_estimate(estimate).scope;
}

std::set<Id> evaluate_violations(const protocol::Estimate& estimate, Index area, AlarmState& state,
                                 const ForeignAlarms& foreign) {
  return Evaluation(estimate, area, state, foreign, std::set<Id>()).apply_estimate(estimate).feeder_ids;
}

}  // namespace gridse::alarms
