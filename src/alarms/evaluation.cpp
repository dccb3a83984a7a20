#include "alarms/evaluation.h"

#include <algorithm>
#include <limits>
#include <map>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "alarms/element_search.h"
#include "alarms/exposure.h"
#include "alarms/settings.h"
#include "results/bus_values.h"
#include "results/flows.h"

namespace gridse::alarms {
namespace {

// The growth of a standard deviation, or of a share of substitutes, since a violation that indicates lost readings.
constexpr double kLostReadingFactor = 2;

// One known value of a bus or branch, and the limit of one kind of alarm.
struct Observation {
  Kind kind = UNDERVOLTAGE;
  Id element_id = 0;
  double value = 0;
  double sigma = 0;
  double limit = 0;
  bool is_energized = true;
  bool is_suspect = false;
  bool is_inferred = false;
  // Of its feeder; see sum_substitute_shares.
  double substitute_share = 0;
  Exposure exposure;

  // Positive beyond the limit.
  [[nodiscard]] double get_excess() const { return kind == UNDERVOLTAGE ? limit - value : value - limit; }
};

// One entry of Alarm.element_sigmas and of Alarm.element_exposures.
struct Accuracy {
  float sigma = std::numeric_limits<float>::infinity();
  std::uint8_t exposure_code = encode_exposure(kUnboundedExposure);
};

// An open alarm, and what the current estimate says about its elements.
struct Tracker {
  Alarm alarm;
  std::map<Id, Accuracy> elements;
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
    if (acknowledged == cleared.end()) {
      state.set_dropped_alarm_count(state.dropped_alarm_count() + 1);
    }
    cleared.erase(acknowledged == cleared.end() ? cleared.begin() : acknowledged);
  }
  cleared.Add(std::move(alarm));
}

std::unordered_set<Id> list_inferred_branches(const grid::ZonePlan& plan, const estimation::ZoneResult& result) {
  const auto is_inferred = [&result](const grid::BranchEnd& end) {
    return end.bus && result.buses.at(*end.bus).status == estimation::BusStatus::kInferred;
  };
  std::unordered_set<Id> ids;
  for (const grid::PlanBranch& branch : plan.branches) {
    if (std::ranges::any_of(branch.ends, is_inferred)) {
      ids.insert(branch.id);
    }
  }
  return ids;
}

// Returns, by feeder ID, the sum of the held and pseudo shares of its zones and of those of the adjacent feeders, which
// own one of its buses or hold one that it owns.
std::unordered_map<Id, double> sum_substitute_shares(const protocol::Estimate& estimate) {
  const auto visit_zones = [&estimate](const auto& visit_zone) {
    for (const protocol::FeederEstimate& feeder : estimate.feeders) {
      for (std::size_t index = 0; index < feeder.plan->zones.size(); ++index) {
        visit_zone(feeder.plan->zones[index], feeder.shard->result.zones.at(index));
      }
    }
  };
  std::unordered_map<Id, double> own_shares;
  std::unordered_multimap<Id, Id> holder_ids;  // feeder IDs by border bus ID
  visit_zones([&](const grid::ZonePlan& plan, const estimation::ZoneResult& result) {
    own_shares[plan.feeder_id] += result.held_share + result.pseudo_share;
    for (Index index = plan.owned_bus_count; index < plan.buses.size(); ++index) {
      holder_ids.emplace(plan.buses[index].id, plan.feeder_id);
    }
  });
  std::set<std::pair<Id, Id>> adjacent_ids;
  visit_zones([&](const grid::ZonePlan& plan, const estimation::ZoneResult& /*result*/) {
    adjacent_ids.emplace(plan.feeder_id, plan.feeder_id);
    for (Index index = 0; index < plan.owned_bus_count; ++index) {
      for (auto [holder, end] = holder_ids.equal_range(plan.buses[index].id); holder != end; ++holder) {
        adjacent_ids.emplace(plan.feeder_id, holder->second);
        adjacent_ids.emplace(holder->second, plan.feeder_id);
      }
    }
  });
  std::unordered_map<Id, double> shares;
  for (const auto& [feeder_id, adjacent_id] : adjacent_ids) {
    shares[feeder_id] += own_shares.at(adjacent_id);
  }
  return shares;
}

class Evaluation {
 public:
  Evaluation(const protocol::Estimate& estimate, Index area, AlarmState& state, const ForeignAlarms& foreign)
      : snapshot_id_(estimate.manifest->snapshot_id()),
        exposures_(compute_exposures(estimate)),
        area_(area),
        settings_(complete_settings(state.settings())),
        state_(state),
        foreign_(foreign) {
    std::ranges::for_each(state.open_alarms(), std::bind_front(&Evaluation::add_tracker, this));
    state.clear_open_alarms();
    state.clear_untracked_element_count();
    state.clear_foreign_element_count();
  }

  void observe_zone(const grid::ZonePlan& plan, const estimation::ZoneResult& result, Index area,
                    double substitute_share) {
    const bool is_suspect = result.suspicion.has_value();
    const auto observe_value = std::bind_front(&Evaluation::observe_element, this, plan.feeder_id, area);
    for (const grid::PlanNode& node : plan.nodes) {
      const estimation::BusEstimate& bus = result.buses.at(node.bus);
      if (node.bus < plan.owned_bus_count && results::has_magnitude(bus)) {
        const bool is_energized = bus.status != estimation::BusStatus::kDeenergized;
        const bool is_inferred = bus.status == estimation::BusStatus::kInferred;
        const VoltageLevel& level = get_voltage_level(settings_, node.u_rated);
        for (const auto& [kind, limit] : {std::pair(UNDERVOLTAGE, level.low_pu()), {OVERVOLTAGE, level.high_pu()}}) {
          observe_value(Observation{kind, node.id, bus.u_pu, bus.u_sigma_pu, limit, is_energized, is_suspect,
                                    is_inferred, substitute_share});
        }
      }
    }
    const auto observe_flow = [&, inferred_ids = list_inferred_branches(plan, result)](const auto& flow) {
      if (flow.loading) {
        observe_value(Observation{OVERLOAD, flow.id, *flow.loading, flow.loading_sigma.value_or(0),
                                  settings_.loading_limit(), flow.is_energized, is_suspect,
                                  inferred_ids.contains(flow.id), substitute_share});
      }
    };
    const results::ZoneFlows flows = results::compute_branch_flows(plan, result);
    std::ranges::for_each(flows.branches, observe_flow);
    std::ranges::for_each(flows.three_winding_transformers, observe_flow);
  }

  // An element that a model activation has removed would otherwise keep its alarm open for ever.
  void remove_absent_elements(const protocol::Estimate& estimate) {
    AbsentElements absent;
    for (const auto& [key, tracker] : trackers_) {
      if (tracker.observed_count < tracker.elements.size()) {
        for (const auto& [element_id, accuracy] : tracker.elements) {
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

  void store_alarms() {
    for (auto& [key, tracker] : trackers_) {
      store_alarm(tracker);
    }
  }

 private:
  [[nodiscard]] ForeignAlarms::Rank get_rank(const Alarm& alarm) const {
    return {!alarm.has_id(), alarm.first_snapshot_id(), area_};
  }

  // A pending alarm gives up what another area tracks too.
  void add_tracker(const Alarm& alarm) {
    if (!alarm.has_id() && foreign_.has_feeder(alarm.kind(), alarm.feeder_id(), get_rank(alarm))) {
      return;
    }
    Tracker tracker{alarm};
    for (int index = 0; index < alarm.element_ids_size(); ++index) {
      const Id element_id = alarm.element_ids(index);
      if (alarm.has_id() || !foreign_.has_element(alarm.kind(), element_id, get_rank(alarm))) {
        Accuracy& accuracy = tracker.elements[element_id];
        if (index < alarm.element_sigmas_size()) {
          accuracy.sigma = alarm.element_sigmas(index);
        }
        if (index < std::ssize(alarm.element_exposures())) {
          accuracy.exposure_code = static_cast<std::uint8_t>(alarm.element_exposures()[index]);
        }
      }
    }
    if (tracker.elements.empty()) {
      return;
    }
    Tracker& stored = trackers_[{alarm.feeder_id(), alarm.kind()}] = std::move(tracker);
    for (const auto& [element_id, accuracy] : stored.elements) {
      trackers_by_element_.at(alarm.kind())[element_id] = &stored;
    }
    element_count_ += stored.elements.size();
  }

  void observe_element(Id feeder_id, Index area, Observation observation) {
    if (const auto exposure = exposures_.find(observation.element_id); exposure != exposures_.end()) {
      observation.exposure = exposure->second;
    }
    const bool is_violation = observation.is_energized && compute_significant_excess(observation) > 0;
    const auto& tracked = trackers_by_element_[observation.kind];
    Tracker* tracker = nullptr;
    if (const auto entry = tracked.find(observation.element_id); entry == tracked.end()) {
      tracker = is_violation ? select_tracker(feeder_id, area, observation) : nullptr;
    } else if (!is_violation && has_lost_readings(*entry->second, observation)) {
      return;
    } else if (has_recovered(entry->second->alarm, observation)) {
      entry->second->elements.erase(observation.element_id);
    } else {
      tracker = entry->second;
    }
    if (tracker == nullptr || !observation.is_energized) {
      return;
    }
    if (is_violation) {
      record_accuracy(observation, *tracker);
    }
    // The estimate of an element's first violation may lack the inputs.
    record_exposure(observation, *tracker);
    ++tracker->observed_count;
    if (!tracker->worst || compute_significant_excess(observation) > compute_significant_excess(*tracker->worst)) {
      tracker->worst = observation;
    }
  }

  static void record_exposure(const Observation& observation, Tracker& tracker) {
    std::uint8_t& code = tracker.elements[observation.element_id].exposure_code;
    code = std::min(code, encode_exposure(observation.exposure.value));
    if (const std::uint32_t hash = observation.exposure.topology_hash; hash != 0) {
      Alarm& alarm = tracker.alarm;
      alarm.set_topology_hash(!alarm.has_topology_hash() || alarm.topology_hash() == hash ? hash : 0);
    }
  }

  // Keeps the element's most accurate violation as the reference for has_lost_readings.
  static void record_accuracy(const Observation& violation, Tracker& tracker) {
    const auto sigma = static_cast<float>(violation.sigma);
    float& smallest = tracker.elements[violation.element_id].sigma;
    if (sigma <= smallest) {
      smallest = sigma;
      if (!tracker.alarm.has_substitute_share() || violation.substitute_share < tracker.alarm.substitute_share()) {
        tracker.alarm.set_substitute_share(violation.substitute_share);
      }
    }
  }

  // Such a value has fallen back to priors or substitutes, which say nothing about the violation. It counts as missing.
  // The standard deviation alone does not show that, since it also grows with the load.
  static bool has_lost_readings(const Tracker& tracker, const Observation& observation) {
    const auto element = tracker.elements.find(observation.element_id);
    if (!observation.is_energized || element == tracker.elements.end() ||
        observation.sigma <= kLostReadingFactor * element->second.sigma) {
      return false;
    }
    const double earlier_exposure = decode_exposure(element->second.exposure_code);
    const bool was_bounded = earlier_exposure != kUnboundedExposure;
    if (was_bounded && observation.exposure.value - earlier_exposure <= observation.sigma - element->second.sigma) {
      return false;
    }
    // A larger exposure proves a loss only in the same topology.
    const std::uint32_t hash = observation.exposure.topology_hash;
    const bool is_proven = was_bounded && hash != 0 && hash == tracker.alarm.topology_hash();
    return observation.is_inferred ||
           observation.substitute_share > (is_proven ? 0 : kLostReadingFactor * tracker.alarm.substitute_share());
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
    const double deadband = alarm.kind() == OVERLOAD ? settings_.loading_deadband() : settings_.voltage_deadband_pu();
    const double margin = std::max(deadband, settings_.significance_sigmas() / 2 * observation.sigma);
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
    alarm.clear_element_ids();
    alarm.clear_element_sigmas();
    alarm.clear_element_exposures();
    for (const auto& [element_id, accuracy] : tracker.elements) {
      alarm.add_element_ids(element_id);
      // Releases up to 0.2.0 had a higher limit, at which only the IDs fit into an etcd request.
      if (element_count_ <= kTrackedElementLimit) {
        alarm.add_element_sigmas(accuracy.sigma);
        alarm.mutable_element_exposures()->push_back(static_cast<char>(accuracy.exposure_code));
      }
    }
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
      alarm.set_cleared_snapshot_id(snapshot_id_);
      append_cleared_alarm(std::move(alarm), state_);
    }
  }

  std::int64_t snapshot_id_;
  std::unordered_map<Id, Exposure> exposures_;
  Index area_;
  Settings settings_;
  AlarmState& state_;
  const ForeignAlarms& foreign_;
  std::map<std::pair<Id, Kind>, Tracker> trackers_;  // by feeder ID and kind
  // By kind and element ID: the alarm that held the element before this estimate.
  std::array<std::unordered_map<Id, Tracker*>, Kind_ARRAYSIZE> trackers_by_element_;
  std::size_t element_count_ = 0;
};

}  // namespace

void evaluate_estimate(const protocol::Estimate& estimate, Index area, AlarmState& state,
                       const ForeignAlarms& foreign) {
  Evaluation evaluation(estimate, area, state, foreign);
  const std::unordered_map<Id, double> substitute_shares = sum_substitute_shares(estimate);
  for (const protocol::FeederEstimate& feeder : estimate.feeders) {
    for (std::size_t index = 0; index < feeder.plan->zones.size(); ++index) {
      const estimation::ZoneResult& result = feeder.shard->result.zones.at(index);
      if (result.status != estimation::ZoneStatus::kStale) {
        evaluation.observe_zone(feeder.plan->zones[index], result, feeder.area,
                                substitute_shares.at(feeder.plan->zones[index].feeder_id));
      }
    }
  }
  evaluation.remove_absent_elements(estimate);
  evaluation.store_alarms();
}

}  // namespace gridse::alarms
