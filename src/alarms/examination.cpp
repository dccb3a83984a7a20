#include "alarms/examination.h"

#include <ranges>

#include "calibration/calibration.h"
#include "estimation/error_model/constants.h"
#include "estimation/rows/circuit.h"

namespace gridse::alarms {
namespace {

using calibration::Case;
using calibration::CaseResults;
using calibration::CaseSolver;
using Values = std::map<Id, Observation>;

// An error with odds of 1 has half its square as its second moment, so it is at the square root of 2 sigma.
constexpr double kCauseSigmaCount = 1.5;
// The rows are independent, so n that err together need n times their own variance.
constexpr std::array kCauseScales{0.5, 1.5, 5.0, 15.0, 50.0, 150.0, 500.0, 1500.0};
constexpr double kTrustedFaultProbability = 1e-12;
constexpr int kConfirmationSolveLimit = 64;

// Finds some elements in the results of a Case.
class ElementReader {
 public:
  ElementReader(const Case& feeders, Kind kind, std::set<Id> element_ids, const Settings& settings)
      : feeders_(feeders), kind_(kind), element_ids_(std::move(element_ids)), settings_(settings) {}

  // Omits the elements without a value.
  [[nodiscard]] Values read_values(const CaseResults& results) const {
    Values values;
    for (const auto& [feeder_id, result] : results) {
      for (auto zone = result.zones.begin(); const grid::ZonePlan& plan : feeders_.at(feeder_id).plan->zones) {
        observe_zone(plan, *zone++, settings_, [&](const Observation& observation) {
          if (observation.kind == kind_ && element_ids_.contains(observation.element_id)) {
            values[observation.element_id] = observation;
          }
        });
      }
    }
    return values;
  }

 private:
  const Case& feeders_;
  Kind kind_;
  std::set<Id> element_ids_;
  const Settings& settings_;
};

std::vector<Id> list_feeder_ids(const Values& values) {
  std::set<Id> ids;
  std::ranges::transform(std::views::values(values), std::inserter(ids, ids.end()), &Observation::feeder_id);
  return {ids.begin(), ids.end()};
}

double compute_largest_excess(const Values& values, double sigma_count) {
  double largest = -estimation::kInfinity;
  for (const auto& [element_id, value] : values) {
    largest = std::max(largest, value.compute_significant_excess(sigma_count));
  }
  return largest;
}

grid::Tolerances get_tolerances(const PublishedFeeders& feeders, bool trusts_sensors = false) {
  const auto all = std::views::values(feeders);
  const auto has_inputs = [](const calibration::PublishedFeeder& feeder) {
    return feeder.inputs.stale_zone_ids.size() < feeder.zones.size();
  };
  const auto feeder = std::ranges::find_if(all, has_inputs);
  grid::Tolerances tolerances = feeder == all.end() ? grid::Tolerances() : (*feeder).tolerances;
  if (trusts_sensors) {
    tolerances.values[static_cast<std::size_t>(grid::Tolerance::kSensorFault)] = kTrustedFaultProbability;
  }
  return tolerances;
}

// `sensor_ids` are ascending.
Case remove_readings(const Case& feeders, std::span<const Id> sensor_ids) {
  return calibration::change_readings(feeders, [&](const grid::PlanSensor& sensor, grid::Reading& reading) {
    const bool is_removed = std::ranges::binary_search(sensor_ids, sensor.id);
    reading = is_removed ? grid::Reading() : reading;
    return is_removed;
  });
}

Case remove_refuted_readings(const PublishedFeeders& feeders) {
  std::vector<Id> sensor_ids;
  for (const auto& [feeder_id, feeder] : feeders) {
    for (auto plan = feeder.inputs.plan->zones.begin(); const estimation::ZoneResult& zone : feeder.zones) {
      for (const auto& value : zone.rejected_values | std::views::filter(std::not_fn(is_unrefuted))) {
        sensor_ids.push_back(plan->sensors[value.sensor].id);
      }
      ++plan;
    }
  }
  std::ranges::sort(sensor_ids);
  return remove_readings(calibration::collect_inputs(feeders), sensor_ids);
}

// Without an angle, an ammeter leaves the estimate of its current a wide sigma, although it measures the magnitude.
void add_ammeter_overloads(const calibration::FeederCase& feeder, const Settings& settings,
                           std::vector<Observation>& violations) {
  for (auto next = feeder.readings->begin(); const grid::ZonePlan& zone : feeder.plan->zones) {
    for (const grid::PlanSensor& sensor : zone.sensors) {
      const grid::Reading& reading = *next++;
      if (sensor.kind < grid::SensorKind::kLocalCurrent || !reading.is_measured() || !std::isnan(reading.value[1]) ||
          sensor.correction.is_faulty || !zone.branches[sensor.object].rating) {
        continue;
      }
      const double capacity = estimation::compute_capacity(zone.branches[sensor.object]);
      violations.push_back({OVERLOAD, zone.branches[sensor.object].id, reading.value[0] / capacity,
                            std::sqrt(reading.variance[0]) / capacity, settings.loading_limit(), true, false,
                            zone.feeder_id, zone.nodes.front().id, true, sensor.id});
    }
  }
}

// Gives `observation` the reading of a voltmeter at its bus, if the zone has one.
void use_own_voltmeter(const grid::ZonePlan& zone, std::span<const grid::Reading> readings, Observation& observation) {
  for (auto next = readings.begin(); const grid::PlanSensor& sensor : zone.sensors) {
    if (const grid::Reading& reading = *next++; sensor.kind == grid::SensorKind::kVoltage && reading.is_measured() &&
                                                !sensor.correction.is_faulty &&
                                                zone.nodes[sensor.object].id == observation.element_id) {
      observation.value = reading.value[0];
      observation.sigma = std::sqrt(reading.variance[0]);
      observation.lone_sensor_id = sensor.id;
    }
  }
}

// Counts the buses of `alarm` that violate their limit both in the estimate and by their own voltmeter.
int count_violating_voltmeters(const calibration::PublishedFeeder& feeder, const Alarm& alarm,
                               const Settings& settings) {
  int count = 0;
  auto next = feeder.inputs.readings->begin();
  for (auto zone = feeder.zones.begin(); const grid::ZonePlan& plan : feeder.inputs.plan->zones) {
    const std::span<const grid::Reading> readings(std::exchange(next, next + std::ssize(plan.sensors)),
                                                  plan.sensors.size());
    const estimation::ZoneResult& result = *zone++;
    if (result.status != estimation::ZoneStatus::kFresh) continue;
    observe_zone(plan, result, settings, [&](Observation observation) {
      if (observation.kind != alarm.kind() || observation.compute_significant_excess(2) <= 0 ||
          !std::ranges::binary_search(alarm.element_ids(), observation.element_id))
        return;
      observation.lone_sensor_id = {};
      use_own_voltmeter(plan, readings, observation);
      if (observation.lone_sensor_id && observation.compute_significant_excess(estimation::kVisibleSigmaCount) > 0)
        ++count;
    });
  }
  return count;
}

// Returns the IDs at even positions, and then the others. So each half leaves sensors in every feeder, and a redundant
// violation outlasts both.
std::vector<Id> interleave_sensors(std::span<const Id> sensor_ids) {
  std::vector<Id> ordered_ids;
  for (const std::size_t first : {0, 1}) {
    for (std::size_t index = first; index < sensor_ids.size(); index += 2) ordered_ids.push_back(sensor_ids[index]);
  }
  return ordered_ids;
}

// A group test: if a violation outlasts the removal of some sensors, it rests on none of them alone.
class LoneSensorSearch {
 public:
  LoneSensorSearch(CaseSolver& solver, const Case& feeders, const ElementReader& reader, std::vector<Id> reported_ids)
      : solver_(solver), feeders_(feeders), reader_(reader), reported_ids_(std::move(reported_ids)) {}

  // Requires that the violation ends without `sensor_ids`. Each half that ends it too is searched, the worse first.
  std::optional<Id> find_sensor(std::span<const Id> sensor_ids) {
    if (sensor_ids.size() <= 1) {
      return sensor_ids.empty() ? std::nullopt : std::optional(sensor_ids.front());
    }
    std::multimap<double, std::span<const Id>> halves;
    for (const std::span<const Id> half :
         {sensor_ids.first(sensor_ids.size() / 2), sensor_ids.subspan(sensor_ids.size() / 2)}) {
      if (++solve_count_ <= kConfirmationSolveLimit) {
        std::vector<Id> sorted_ids(half.begin(), half.end());
        std::ranges::sort(sorted_ids);
        const CaseResults results = solver_.solve_case(remove_readings(feeders_, sorted_ids), reported_ids_);
        halves.emplace(compute_largest_excess(reader_.read_values(results), 1), half);
      }
    }
    for (const auto& [excess, half] : halves) {
      if (const std::optional<Id> sensor_id = excess > 0 ? std::nullopt : find_sensor(half)) {
        return sensor_id;
      }
    }
    return std::nullopt;
  }

 private:
  CaseSolver& solver_;
  const Case& feeders_;
  const ElementReader& reader_;
  std::vector<Id> reported_ids_;
  int solve_count_ = 0;
};

}  // namespace

LossEffect compute_loss_effect(const PublishedFeeders& earlier, const PublishedFeeders& later, const Recovery& recovery,
                               const Settings& settings) {
  const auto element_ids = std::views::keys(recovery.excesses);
  bool is_trusted_sensor_lost = false;
  calibration::change_readings(
      calibration::collect_inputs(later), [&](const grid::PlanSensor& sensor, const grid::Reading& reading) {
        is_trusted_sensor_lost |= sensor.id == recovery.trusted_sensor_id &&
                                  (reading.origin == grid::Origin::kPseudo || !reading.is_usable(0));
        return false;
      });
  if (is_trusted_sensor_lost) {
    return {.has_shift = true, .hidden_element_ids = {element_ids.begin(), element_ids.end()}};
  }
  const Case complete = calibration::collect_inputs(earlier);
  if (calibration::reduce_case(earlier, later, {}) == complete) {
    return {.has_cost_precision = false};
  }
  const ElementReader reader(complete, recovery.kind, {element_ids.begin(), element_ids.end()}, settings);
  CaseSolver solver(get_tolerances(earlier));
  const CaseResults complete_results = solver.solve_case(complete);
  const Case reduced = calibration::reduce_case(earlier, later, complete_results);
  const CaseResults reduced_results = solver.solve_case(reduced);
  const Values reduced_values = reader.read_values(reduced_results);
  Values shifted = reader.read_values(complete_results);
  const bool has_cost_precision = std::ranges::any_of(shifted, [&](const Values::value_type& entry) {
    return !reduced_values.contains(entry.first) ||
           reduced_values.at(entry.first).sigma > entry.second.sigma + (get_deadband(settings, recovery.kind) / 10);
  });
  std::erase_if(shifted, [&](const auto& entry) {
    const auto value = reduced_values.find(entry.first);
    return value != reduced_values.end() &&
           entry.second.get_excess() - value->second.get_excess() <=
               std::max(get_deadband(settings, recovery.kind), -recovery.excesses.at(entry.first));
  });
  // Whether the remaining sensors show a wrong state depends on their noise, so one snapshot says little about it.
  const std::vector<grid::KeptCause> states = calibration::list_rejected_states(complete, complete_results);
  if (shifted.empty() && states.empty()) {
    return {.has_cost_precision = has_cost_precision};
  }
  LossEffect effect{.has_shift = !shifted.empty(), .causes = states};
  const auto is_covered = [&](const Values::value_type& entry) {
    return !shifted.contains(entry.first) ||
           shifted.at(entry.first).get_excess() <= entry.second.compute_significant_excess(-kCauseSigmaCount);
  };
  for (const auto* scale = kCauseScales.begin(); scale != kCauseScales.end() && !shifted.empty(); ++scale) {
    auto causes = calibration::find_causes(complete_results, reduced, reduced_results, *scale);
    calibration::merge_causes(states, causes);
    const CaseResults results = solver.solve_case(calibration::apply_causes(reduced, causes), list_feeder_ids(shifted));
    if (std::ranges::all_of(reader.read_values(results), is_covered)) {
      effect.causes = std::move(causes);
      shifted.clear();
    }
  }
  const Case present = calibration::apply_causes(calibration::collect_inputs(later), effect.causes);
  effect.hidden_element_ids = {element_ids.begin(), element_ids.end()};
  for (auto [id, value] : ElementReader(present, recovery.kind, effect.hidden_element_ids, settings)
                              .read_values(CaseSolver(get_tolerances(later)).solve_case(present))) {
    value.is_suspect = false;
    if (!shifted.contains(id) && recovery.has_recovered(value)) {
      effect.hidden_element_ids.erase(id);
    }
  }
  return effect;
}

bool is_unrefuted(const estimation::RejectedValue& value) {
  return value.normalized_residual < estimation::kVisibleSigmaCount;
}

std::vector<Observation> find_trusted_violations(const PublishedFeeders& feeders, Id feeder_id,
                                                 const Settings& settings) {
  std::vector<Observation> violations;
  CaseSolver solver(get_tolerances(feeders, true));
  const Case inputs = remove_refuted_readings(feeders);
  for (const auto& [id, result] : solver.solve_case(inputs, {feeder_id})) {
    auto next = inputs.at(id).readings->begin();
    for (auto zone = result.zones.begin(); const grid::ZonePlan& plan : feeders.at(id).inputs.plan->zones) {
      const std::span<const grid::Reading> readings(std::exchange(next, next + std::ssize(plan.sensors)),
                                                    plan.sensors.size());
      observe_zone(plan, *zone++, settings, [&](Observation observation) {
        // A tap in doubt widens the sigma of a bus that its own voltmeter shows beyond the limit.
        if (observation.compute_significant_excess(0) > get_deadband(settings, observation.kind) &&
            observation.compute_significant_excess(settings.significance_sigmas()) <= 0) {
          use_own_voltmeter(plan, readings, observation);
        }
        // Readings that contradict each other make the zone suspect.
        if (!observation.is_suspect && observation.compute_significant_excess(settings.significance_sigmas()) > 0) {
          violations.emplace_back(observation).is_trusted = true;
        }
      });
    }
  }
  // The sensors of a head branch belong to the feeder below it.
  for (const auto& [id, feeder] : inputs) {
    add_ammeter_overloads(feeder, settings, violations);
  }
  return violations;
}

bool is_measured_twice(const PublishedFeeders& feeders, const Alarm& alarm, const Settings& settings) {
  const auto own = feeders.find(alarm.feeder_id());
  return alarm.kind() != OVERLOAD && own != feeders.end() &&
         count_violating_voltmeters(own->second, alarm, settings) >= 2;
}

Confirmation confirm_violation(const PublishedFeeders& feeders, const Alarm& alarm, const Settings& settings) {
  if (is_measured_twice(feeders, alarm, settings)) {
    return {true};
  }
  for (const bool trusts_sensors : {false, true}) {
    const Case inputs = trusts_sensors ? remove_refuted_readings(feeders) : calibration::collect_inputs(feeders);
    const ElementReader reader(inputs, alarm.kind(), {alarm.element_ids().begin(), alarm.element_ids().end()},
                               settings);
    CaseSolver solver(get_tolerances(feeders, trusts_sensors));
    const CaseResults results = solver.solve_case(inputs);
    const Values values = reader.read_values(results);
    if (compute_largest_excess(values, 2) <= 0) {
      continue;
    }
    std::vector<Id> sensor_ids;
    std::vector<Id> voltmeter_ids;
    calibration::change_readings(inputs, [&](const grid::PlanSensor& sensor, const grid::Reading& reading) {
      if (reading.origin != grid::Origin::kPseudo && reading.is_usable(0)) {
        (sensor.kind == grid::SensorKind::kVoltage ? voltmeter_ids : sensor_ids).push_back(sensor.id);
      }
      return false;
    });
    // Without the only voltmeter no loading has a value, but its fault could not explain an overload.
    if (alarm.kind() != OVERLOAD || voltmeter_ids.size() > 1) {
      sensor_ids.insert(sensor_ids.end(), voltmeter_ids.begin(), voltmeter_ids.end());
    }
    const auto sensor_id =
        LoneSensorSearch(solver, inputs, reader, list_feeder_ids(values)).find_sensor(interleave_sensors(sensor_ids));
    if (sensor_id || alarm.kind() != OVERLOAD) {
      return {!sensor_id, sensor_id};
    }
    const Case doubted = calibration::apply_causes(inputs, calibration::list_idle_appliances(inputs, results));
    return {compute_largest_excess(reader.read_values(solver.solve_case(doubted, list_feeder_ids(values))),
                                   kCauseSigmaCount) > 0};
  }
  return {};
}

}  // namespace gridse::alarms
