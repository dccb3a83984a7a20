#include "alarms/examination.h"

#include <ranges>

#include "alarms/busbar_balance.h"
#include "alarms/evaluation.h"
#include "alarms/phase_voltages.h"
#include "calibration/calibration.h"
#include "estimation/hypotheses/priors.h"
#include "estimation/rows/circuit.h"
#include "grid/row_keys.h"
#include "grid/sensor_location.h"

namespace gridse::alarms {
namespace {

using calibration::Case;
using calibration::CaseResults;
using calibration::CaseSolver;
using calibration::collect_inputs;
using calibration::visit_readings;
using Values = std::map<Id, Observation>;

// An error with odds of 1 has half its square as its second moment, so it is at the square root of 2 sigma.
constexpr double kCauseSigmaCount = 1.5;
// The rows are independent, so n that err together need n times their own variance.
constexpr std::array kCauseScales{0.5, 1.5, 5.0, 15.0, 50.0, 150.0, 500.0, 1500.0};
constexpr double kTrustedFaultProbability = 1e-12;
constexpr int kConfirmationSolveLimit = 64;
constexpr std::size_t kFallenSensorLimit = 3;
constexpr double kVisibleFallShare = 0.1;

grid::Tolerances get_tolerances(const PublishedFeeders& feeders, bool trusts_sensors) {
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

// Estimates the elements of an alarm in variants of some feeders' inputs. It omits the elements without a value.
class ElementSolver {
 public:
  ElementSolver(const PublishedFeeders& published, const Alarm& alarm, const Settings& settings,
                bool trusts_sensors = false)
      : feeders(published),
        inputs(collect_inputs(published)),
        alarm_(alarm),
        settings_(settings),
        solver_(get_tolerances(feeders, trusts_sensors)) {
    ElementSet elements;
    elements.add_elements(alarm);
    for (const auto& [feeder_id, feeder] : feeders) {
      if (elements.remove_elements_of(*feeder.inputs.plan).any()) {
        add_values(feeder_id, feeder.zones, published_values);
        reported_ids_.push_back(feeder_id);
      }
    }
  }

  Values compute_values(const Case& variant) { return read_values(solver_.solve_case(variant, reported_ids_)); }
  CaseResults compute_results(const Case& variant) { return solver_.solve_case(variant); }

  [[nodiscard]] Values read_values(const CaseResults& results) const {
    Values values;
    for (const Id feeder_id : reported_ids_) {
      add_values(feeder_id, results.at(feeder_id).zones, values);
    }
    return values;
  }

  // Returns the results of `inputs`, which are solved once.
  const CaseResults& get_complete_results() {
    return complete_results_ ? *complete_results_ : complete_results_.emplace(compute_results(inputs));
  }

  // Whether the feeders' own readings give each element its published value, to half of the deadband.
  bool reproduces_published_values() {
    const Values values = read_values(get_complete_results());
    return std::ranges::all_of(published_values, [&](const Values::value_type& entry) {
      return values.contains(entry.first) &&
             std::abs(values.at(entry.first).value - entry.second.value) <= get_deadband(settings_, alarm_.kind()) / 2;
    });
  }

  const PublishedFeeders& feeders;
  const Case inputs;
  Values published_values;

 private:
  void add_values(Id feeder_id, std::span<const estimation::ZoneResult> zones, Values& values) const {
    for (auto zone = zones.begin(); const grid::ZonePlan& plan : feeders.at(feeder_id).inputs.plan->zones) {
      observe_zone(plan, *zone++, settings_, Kinds().set(alarm_.kind()), [&](const Observation& value) {
        if (std::ranges::binary_search(alarm_.element_ids(), value.element_id)) {
          values[value.element_id] = value;
        }
      });
    }
  }

  const Alarm& alarm_;
  const Settings& settings_;
  CaseSolver solver_;
  std::vector<Id> reported_ids_;
  std::optional<CaseResults> complete_results_;
};

Alarm make_alarm(Kind kind, const std::set<Id>& element_ids) {
  Alarm alarm;
  alarm.set_kind(kind);
  alarm.mutable_element_ids()->Add(element_ids.begin(), element_ids.end());
  return alarm;
}

double compute_largest_excess(const Values& values, double sigma_count) {
  double largest = -estimation::kInfinity;
  for (const auto& [element_id, value] : values) {
    largest = std::max(largest, value.compute_significant_excess(sigma_count));
  }
  return largest;
}

Case remove_readings(const Case& feeders, const std::set<Id>& sensor_ids) {
  return calibration::change_readings(feeders,
                                      [&](const auto&, const grid::PlanSensor& sensor, grid::Reading& reading) {
                                        const bool is_removed = sensor_ids.contains(sensor.id);
                                        reading = is_removed ? grid::Reading() : reading;
                                        return is_removed;
                                      });
}

Case remove_refuted_readings(const PublishedFeeders& feeders) {
  std::set<Id> sensor_ids;
  for (const auto& [feeder_id, feeder] : feeders) {
    for (auto plan = feeder.inputs.plan->zones.begin(); const estimation::ZoneResult& zone : feeder.zones) {
      for (const auto& value : zone.rejected_values | std::views::filter(std::not_fn(is_unrefuted))) {
        sensor_ids.insert(plan->sensors[value.sensor].id);
      }
      ++plan;
    }
  }
  return remove_readings(collect_inputs(feeders), sensor_ids);
}

// Returns what the measured voltmeters read, by node ID, and the loadings that the ammeters without an angle read.
std::multimap<Id, Observation> list_direct_readings(const Case& feeders, const Settings& settings) {
  std::multimap<Id, Observation> values;
  visit_readings(
      feeders, [&](const grid::ZonePlan& zone, const grid::PlanSensor& sensor, const grid::Reading& reading) {
        const bool is_ammeter = sensor.kind >= grid::SensorKind::kLocalCurrent && std::isnan(reading.value[1]);
        if (reading.is_measured() && !sensor.correction.is_faulty &&
            (is_ammeter || sensor.kind == grid::SensorKind::kVoltage)) {
          observe_reading(zone, sensor, reading.value[0], std::sqrt(reading.variance[0]), settings,
                          [&](const Observation& value) { values.emplace(value.element_id, value); });
        }
      });
  return values;
}

// Returns the direct reading of the element of `observation`, if it is beyond the limit by `sigma_count`.
const Observation* find_violating_reading(const std::multimap<Id, Observation>& readings,
                                          const Observation& observation, double sigma_count) {
  const auto [first, last] = readings.equal_range(observation.element_id);
  const auto entry = std::find_if(first, last, [&](const auto& reading) {
    return reading.second.kind == observation.kind && reading.second.compute_significant_excess(sigma_count) > 0;
  });
  return entry == last ? nullptr : &entry->second;
}

struct Suspects {
  // Those at even positions come first, so that each half leaves sensors in every feeder, and a redundant violation
  // outlasts both.
  std::vector<Id> sensor_ids;
  // The alarm's lone sensor so far, and the voltmeters of a voltage alarm if there are at most two.
  std::set<Id> probable_ids;
};

// Returns the sensors whose fault could explain the violation.
Suspects list_suspects(const Case& inputs, const Alarm& alarm) {
  std::vector<Id> sensor_ids;
  std::vector<Id> voltmeter_ids;
  std::vector<Id> flow_ids;
  visit_readings(inputs, [&](const auto&, const grid::PlanSensor& sensor, const grid::Reading& reading) {
    if (reading.get_origin(0) != grid::Origin::kPseudo && reading.is_usable(0)) {
      const bool is_voltmeter = sensor.kind == grid::SensorKind::kVoltage;
      std::vector<Id>& ids = is_voltmeter ? voltmeter_ids : (is_flow(sensor) ? flow_ids : sensor_ids);
      // The channels of a per-phase sensor are consecutive.
      if (ids.empty() || ids.back() != sensor.id) {
        ids.push_back(sensor.id);
      }
    }
  });
  sensor_ids.insert(sensor_ids.end(), flow_ids.begin(), flow_ids.end());
  // Without the only voltmeter no loading has a value, but its fault could not explain an overload.
  if (alarm.kind() != OVERLOAD || voltmeter_ids.size() > 1) {
    sensor_ids.insert(sensor_ids.end(), voltmeter_ids.begin(), voltmeter_ids.end());
  }
  Suspects suspects;
  for (const std::size_t first : {0, 1}) {
    for (std::size_t index = first; index < sensor_ids.size(); index += 2) {
      suspects.sensor_ids.push_back(sensor_ids[index]);
    }
  }
  if (alarm.has_lone_sensor_id()) {
    suspects.probable_ids.insert(alarm.lone_sensor_id());
  }
  if (alarm.kind() != OVERLOAD && voltmeter_ids.size() <= 2) {
    suspects.probable_ids.insert(voltmeter_ids.begin(), voltmeter_ids.end());
  }
  return suspects;
}

// A group test: if a violation outlasts the removal of some sensors, it rests on none of them alone. Requires that it
// ends without `sensor_ids`. Each half that ends it too is searched, the worse first.
std::optional<Id> find_lone_sensor(ElementSolver& solver, const Case& inputs, std::span<const Id> sensor_ids,
                                   int& remaining_solve_count) {
  if (sensor_ids.size() <= 1) {
    return sensor_ids.empty() ? std::nullopt : std::optional(sensor_ids.front());
  }
  std::multimap<double, std::span<const Id>> halves;
  for (const auto half : {sensor_ids.first(sensor_ids.size() / 2), sensor_ids.subspan(sensor_ids.size() / 2)}) {
    if (remaining_solve_count-- > 0) {
      const Values values = solver.compute_values(remove_readings(inputs, {half.begin(), half.end()}));
      halves.emplace(compute_largest_excess(values, 1), half);
    }
  }
  for (const auto& [excess, half] : halves) {
    if (const auto id = excess > 0 ? std::nullopt : find_lone_sensor(solver, inputs, half, remaining_solve_count)) {
      return id;
    }
  }
  return std::nullopt;
}

// Sets the causes that make the sigmas of `shifted` cover their shift. Returns false if there are none.
bool cover_shifts(ElementSolver& solver, const CaseResults& complete_results, const Case& reduced,
                  const Values& shifted, std::vector<grid::KeptCause>& causes) {
  const auto is_covered = [&](const Values::value_type& entry) {
    return !shifted.contains(entry.first) ||
           shifted.at(entry.first).get_excess() <= entry.second.compute_significant_excess(-kCauseSigmaCount);
  };
  const CaseResults reduced_results = solver.compute_results(reduced);
  for (const double scale : kCauseScales) {
    auto scaled = calibration::find_causes(complete_results, reduced, reduced_results, scale);
    calibration::merge_causes(causes, scaled);
    if (std::ranges::all_of(solver.compute_values(calibration::apply_causes(reduced, scaled)), is_covered)) {
      causes = std::move(scaled);
      return true;
    }
  }
  return false;
}

// Sets all but `hidden_element_ids`. That gets only the elements whose shift no causes cover.
// `present` are the later values without any causes.
LossEffect find_loss(ElementSolver& solver, const PublishedFeeders& later, const Alarm& alarm, const Values& present,
                     const Settings& settings) {
  const PublishedFeeders& earlier = solver.feeders;
  const Case& complete = solver.inputs;
  if (calibration::reduce_case(earlier, later, {}) == complete) {
    return {.has_cost_precision = false};
  }
  const double deadband = get_deadband(settings, alarm.kind());
  const CaseResults& complete_results = solver.get_complete_results();
  const Case reduced = calibration::reduce_case(earlier, later, complete_results);
  const Values reduced_values = solver.compute_values(reduced);
  // Whether the remaining sensors show a wrong state depends on their noise, so one snapshot says little about it.
  LossEffect effect{.has_cost_precision = false,
                    .causes = calibration::list_rejected_states(complete, complete_results)};
  const bool has_changed = calibration::has_reading_changed(reduced, collect_inputs(later));
  Values shifted;
  for (const auto& [id, value] : solver.read_values(complete_results)) {
    const auto other = reduced_values.find(id);
    const bool is_lost = other == reduced_values.end();
    effect.has_cost_precision |= is_lost || other->second.sigma > value.sigma + (deadband / 10);
    const double distance = present.contains(id) ? -present.at(id).get_excess() : 0;
    if (is_lost || value.get_excess() - other->second.get_excess() > std::max(deadband, distance)) {
      shifted[id] = value;
    } else if (present.contains(id) && other->second.sigma > 4 * std::max(value.sigma, present.at(id).sigma) &&
               value.get_excess() - other->second.compute_significant_excess(4) > std::max(deadband, distance) &&
               !has_changed) {
      // Noise decides whether the remaining readings find their contradiction, so the later sigma is not reliable.
      effect.hidden_element_ids.insert(id);
    }
  }
  effect.has_shift = !shifted.empty() || !effect.hidden_element_ids.empty();
  effect.has_cost_precision |= effect.has_shift || !effect.causes.empty();
  if (!shifted.empty() && !cover_shifts(solver, complete_results, reduced, shifted, effect.causes)) {
    effect.hidden_element_ids.insert(std::views::keys(shifted).begin(), std::views::keys(shifted).end());
  }
  return effect;
}

// Like has_recovered. The published value has passed the deadband and the test for a suspect zone already.
bool is_inside_limit(const Alarm& alarm, Observation value, Settings settings, bool counts_growth = true) {
  value.is_suspect = false;
  settings.set_voltage_deadband_pu(0);
  settings.set_loading_deadband(0);
  settings.set_unbalance_deadband(0);
  return has_recovered(alarm, value, counts_growth ? get_violation_sigma(alarm, value.element_id) : value.sigma,
                       settings);
}

// Returns the rejected sensors that show a violation of the alarm's kind, and whether that is at one of its elements.
std::map<Id, bool> list_trusted_sensors(const PublishedFeeders& feeders, const Alarm& alarm, const Settings& settings) {
  std::map<Id, bool> sensors;
  for (const auto& [feeder_id, feeder] : feeders) {
    for (auto zone = feeder.zones.begin(); const grid::ZonePlan& plan : feeder.inputs.plan->zones) {
      observe_unproven_readings(plan, *zone++, settings, [&](const Observation& value) {
        if (value.kind == alarm.kind() && value.compute_significant_excess(settings.significance_sigmas()) > 0) {
          sensors[value.lone_sensor_id.value_or(0)] = std::ranges::binary_search(alarm.element_ids(), value.element_id);
        }
      });
    }
  }
  return sensors;
}

// The buses of a feeder share their voltage level. One that is far from every voltmeter may be within its margin in
// normal operation too, so the bus that showed the violation most significantly decides for it.
// A violation that the estimate lacked has no such bus, and a sigma that covers a rejected reading is no normal one.
bool has_voltage_level_recovered(ElementSolver& earlier, ElementSolver& later, const Alarm& alarm,
                                 const Settings& settings) {
  ElementSet elements;
  elements.add_elements(alarm);
  std::set<Id> node_ids;
  for (const auto& [feeder_id, feeder] : earlier.feeders) {
    if (elements.remove_elements_of(*feeder.inputs.plan).none()) {
      continue;
    }
    for (const grid::ZonePlan& zone : feeder.inputs.plan->zones) {
      std::ranges::transform(zone.get_owned_nodes(), std::inserter(node_ids, node_ids.end()), &grid::PlanNode::id);
    }
  }
  const Alarm extended = make_alarm(alarm.kind(), node_ids);
  const Values violations =
      ElementSolver(earlier.feeders, extended, settings).read_values(earlier.get_complete_results());
  const auto leading = std::ranges::max_element(violations, {}, [&](const Values::value_type& entry) {
    return entry.second.compute_significant_excess(settings.significance_sigmas());
  });
  const Values values = ElementSolver(later.feeders, extended, settings).read_values(later.get_complete_results());
  return leading != violations.end() &&
         leading->second.compute_significant_excess(settings.significance_sigmas()) > 0 &&
         list_trusted_sensors(later.feeders, alarm, settings).empty() && values.contains(leading->first) &&
         is_inside_limit(alarm, values.at(leading->first), settings, /*counts_growth=*/false);
}

bool reads_other_phase(const grid::ZonePlan& zone, const grid::PlanSensor& sensor, Kind kind) {
  const std::optional<int> phase = get_phase(kind);
  if (!zone.couplings || !phase || sensor.kind != grid::SensorKind::kVoltage) {
    return false;
  }
  const auto phases = find_measured_phases(zone, sensor).phases;
  return phases.any() && !phases.test(*phase);
}

bool has_wrong_state(const calibration::PublishedFeeder& feeder) {
  return std::ranges::any_of(feeder.zones, [](const estimation::ZoneResult& zone) {
    return !zone.rejected_states.empty() || std::ranges::any_of(zone.causes, [](const estimation::Cause& cause) {
      return cause.kind != estimation::CauseKind::kSensorFault;
    });
  });
}

LossEffect compare_snapshots(ElementSolver& earlier, ElementSolver& later, const Recovery& recovery,
                             const Settings& settings) {
  const Alarm& alarm = recovery.alarm;
  Values values = recovery.needs_new_values ? later.read_values(later.get_complete_results()) : later.published_values;
  LossEffect effect = find_loss(earlier, later.feeders, alarm, values, settings);
  if (!effect.causes.empty()) {
    effect.causes = calibration::transfer_causes(std::move(effect.causes), earlier.inputs, later.inputs);
    values = later.compute_values(calibration::apply_causes(later.inputs, effect.causes));
  } else if (!effect.has_shift && !recovery.needs_new_values) {
    return effect;
  }
  const bool counts_growth = effect.has_cost_precision || alarm.data_missing();
  const bool may_be_uncertain = alarm.kind() != OVERLOAD && alarm.has_id() && !effect.has_cost_precision;
  for (const Id id : alarm.element_ids()) {
    const auto value = values.find(id);
    if (value == values.end() || !is_inside_limit(alarm, value->second, settings, counts_growth)) {
      const bool is_uncertain = may_be_uncertain && value != values.end() && value->second.get_excess() < 0;
      (is_uncertain ? effect.uncertain_element_ids : effect.hidden_element_ids).insert(id);
    }
  }
  if (!effect.uncertain_element_ids.empty() &&
      !(effect.hidden_element_ids.empty() && has_voltage_level_recovered(earlier, later, alarm, settings))) {
    effect.hidden_element_ids.insert(effect.uncertain_element_ids.begin(), effect.uncertain_element_ids.end());
    effect.uncertain_element_ids.clear();
  }
  return effect;
}

// Returns the power or the current of each channel of a flow sensor.
std::map<grid::RowKey, NodeValue> list_flow_magnitudes(const Case& feeders) {
  std::map<grid::RowKey, NodeValue> magnitudes;
  visit_readings(
      feeders, [&](const grid::ZonePlan& zone, const grid::PlanSensor& sensor, const grid::Reading& reading) {
        if (is_flow(sensor) && reading.get_origin(0) != grid::Origin::kPseudo && reading.is_usable(0)) {
          const bool has_reactive_power = sensor.kind == grid::SensorKind::kBranchPower && reading.is_usable(1);
          magnitudes[get_row_key(zone, sensor)] = {
              std::hypot(reading.value[0], has_reactive_power ? reading.value[1] : 0), std::sqrt(reading.variance[0])};
        }
      });
  return magnitudes;
}

// Returns the flow sensors whose readings have fallen most. Those in a feeder with a branch of `alarm` come first.
std::set<Id> list_fallen_sensors(const Case& earlier, const Case& later, const Alarm& alarm) {
  const std::map<grid::RowKey, NodeValue> earlier_flows = list_flow_magnitudes(earlier);
  const auto has_element = [&](const grid::ZonePlan& zone) {
    return std::ranges::any_of(zone.branches, [&](const grid::PlanBranch& branch) {
      return std::ranges::binary_search(alarm.element_ids(), branch.id);
    });
  };
  std::multimap<std::pair<bool, double>, Id, std::greater<>> ranking;
  for (const Case::value_type& feeder : later) {
    const bool is_near = std::ranges::any_of(feeder.second.plan->zones, has_element);
    for (const auto& [key, flow] : list_flow_magnitudes({feeder})) {
      const double decrease = earlier_flows.contains(key) ? earlier_flows.at(key).value - flow.value : 0;
      if (decrease > estimation::kVisibleSigmaCount * flow.sigma) {
        ranking.emplace(std::pair(is_near, decrease), key.id);
      }
    }
  }
  std::set<Id> sensor_ids;
  for (auto entry = ranking.begin(); entry != ranking.end() && sensor_ids.size() < kFallenSensorLimit; ++entry) {
    sensor_ids.insert(entry->second);
  }
  return sensor_ids;
}

// The other readings may have been too high in the earlier snapshot too, which shows nothing about the sensor.
void subtract_earlier_bias(ElementSolver& earlier, Id sensor_id, Values& later_values) {
  for (const auto& [id, value] : earlier.compute_values(remove_readings(earlier.inputs, {sensor_id}))) {
    if (later_values.contains(id) && earlier.published_values.contains(id)) {
      later_values.at(id).value -= std::max(value.value - earlier.published_values.at(id).value, 0.0);
    }
  }
}

// Returns the flow sensors of the transformers in the other feeders, if `sensor_id` is that of a line. It omits those
// with a pseudo value, which follows no change of the flow.
std::set<Id> list_supply_sensors(const Case& feeders, Id sensor_id) {
  std::multimap<Id, Id> sensors_by_feeder;
  std::optional<Id> own_feeder_id;
  visit_readings(feeders, [&](const auto& zone, const grid::PlanSensor& sensor, const grid::Reading& reading) {
    if (is_flow(sensor) && zone.branches[sensor.object].kind != grid::BranchKind::kLine) {
      if (reading.get_origin(0) != grid::Origin::kPseudo) {
        sensors_by_feeder.emplace(zone.feeder_id, sensor.id);
      }
    } else if (sensor.id == sensor_id) {
      own_feeder_id = zone.feeder_id;
    }
  });
  if (!own_feeder_id) {
    return {};
  }
  sensors_by_feeder.erase(*own_feeder_id);
  return {std::views::values(sensors_by_feeder).begin(), std::views::values(sensors_by_feeder).end()};
}

// Returns the elements whose steep fall only `sensor_id` shows, although the sensors of their supply would show a part
// of it. That part is the share of the variance that they remove. Unmetered loads elsewhere can explain the later
// snapshot alone, but would have had to rise by as much at the same time. `later_values` lack the sensor.
std::set<Id> list_unseen_falls(ElementSolver& earlier, ElementSolver& later, Id sensor_id, const Values& later_values) {
  const auto has_fallen_steeply = [&](const Values::value_type& entry) {
    return later_values.contains(entry.first) && earlier.published_values.contains(entry.first) &&
           entry.second.value < (1 - kSteepFallShare) * earlier.published_values.at(entry.first).value;
  };
  std::set<Id> removed_ids;
  std::ranges::set_intersection(list_supply_sensors(earlier.inputs, sensor_id),
                                list_supply_sensors(later.inputs, sensor_id),
                                std::inserter(removed_ids, removed_ids.end()));
  if (removed_ids.empty() || std::ranges::none_of(later.published_values, has_fallen_steeply)) {
    return {};
  }
  removed_ids.insert(sensor_id);
  const Values with_supply = earlier.compute_values(remove_readings(earlier.inputs, {sensor_id}));
  const Values without_supply = earlier.compute_values(remove_readings(earlier.inputs, removed_ids));
  std::set<Id> element_ids;
  for (const auto& [id, value] : later.published_values | std::views::filter(has_fallen_steeply)) {
    if (!with_supply.contains(id) || !without_supply.contains(id)) {
      continue;
    }
    // The later sigma is larger if those sensors have fallen silent.
    const double sigma = std::max(with_supply.at(id).sigma, later_values.at(id).sigma);
    const double share = 1 - estimation::square(sigma / without_supply.at(id).sigma);
    const double expected_fall = share * (earlier.published_values.at(id).value - value.value);
    if (share > kVisibleFallShare && with_supply.at(id).value - later_values.at(id).value < expected_fall / 2) {
      element_ids.insert(id);
    }
  }
  return element_ids;
}

bool is_fault_probable(const PublishedFeeders& feeders, Id sensor_id) {
  double probability = 0;
  for (const auto& [feeder_id, feeder] : feeders) {
    for (const estimation::ZoneResult& zone : feeder.zones) {
      for (const estimation::Cause& cause : zone.causes) {
        const bool is_match = cause.kind == estimation::CauseKind::kSensorFault && cause.element_id == sensor_id;
        probability = std::max<double>(probability, is_match ? cause.probability : 0);
      }
    }
  }
  return probability > estimation::kSuspectProbability;
}

}  // namespace

bool has_voltmeter(const Case& feeders) {
  bool is_found = false;
  visit_readings(feeders, [&](const auto&, const grid::PlanSensor& sensor, const grid::Reading& reading) {
    is_found |= sensor.kind == grid::SensorKind::kVoltage && reading.is_usable(0);
  });
  return is_found;
}

std::optional<LossEffect> check_trusted_sensors(const Scope& scope, Reach reach, const Alarm& alarm,
                                                const Settings& settings) {
  std::map<Id, bool> sensors;
  if (alarm.needs_trusted_sensors() && alarm.has_lone_sensor_id()) {
    sensors[alarm.lone_sensor_id()] = true;
  } else if (reach != Reach::kOwners) {
    sensors = list_trusted_sensors(scope.earlier, alarm, settings);
  }
  bool is_lost = false;
  bool is_delivered = false;
  visit_readings(collect_inputs(scope.later), [&](const auto& zone, const auto& sensor, const grid::Reading& reading) {
    if (const auto entry = sensors.find(sensor.id);
        entry != sensors.end() && !reads_other_phase(zone, sensor, alarm.kind())) {
      const bool has_value = reading.get_origin(0) != grid::Origin::kPseudo && reading.is_usable(0);
      is_delivered |= has_value;
      is_lost |= !has_value && entry->second;
    }
  });
  if (is_lost && !is_delivered) {
    return {{.has_shift = true, .hidden_element_ids = {alarm.element_ids().begin(), alarm.element_ids().end()}}};
  }
  return is_delivered && !alarm.has_id() ? std::optional(LossEffect{.has_shift = true}) : std::nullopt;
}

// The other feeders count as lost too. So the shift is the part of the published violation that the remaining readings
// miss, and the recovery must hold with it.
bool shows_recovery(const Scope& scope, const Recovery& recovery, const Settings& settings) {
  const Alarm& alarm = recovery.alarm;
  const Case reduced = calibration::reduce_case(scope.earlier, scope.later, {});
  const bool is_loss_suspect = reduced != collect_inputs(scope.earlier) &&
                               (std::ranges::any_of(std::views::values(scope.earlier), has_wrong_state) ||
                                !calibration::has_reading_changed(reduced, collect_inputs(scope.later)));
  if (is_loss_suspect || alarm.needs_trusted_sensors() || !has_voltmeter(reduced) ||
      !list_trusted_sensors(scope.earlier, alarm, settings).empty()) {
    return false;
  }
  ElementSolver solver(scope.earlier, alarm, settings);
  const Values earlier = solver.compute_values(reduced);
  const Values later = ElementSolver(scope.later, alarm, settings).compute_values(collect_inputs(scope.later));
  return std::ranges::all_of(recovery.candidate_ids, [&](Id id) {
    if (!solver.published_values.contains(id) || !earlier.contains(id) || !later.contains(id)) {
      return false;
    }
    Observation value = later.at(id);
    value.add_excess(std::max(solver.published_values.at(id).get_excess() - earlier.at(id).get_excess(), 0.0));
    return !value.is_suspect && is_inside_limit(alarm, value, settings);
  });
}

LossEffect compute_loss_effect(const PublishedFeeders& earlier, const PublishedFeeders& later, const Recovery& recovery,
                               const Settings& settings) {
  ElementSolver earlier_solver(earlier, recovery.alarm, settings);
  ElementSolver later_solver(later, recovery.alarm, settings);
  return compare_snapshots(earlier_solver, later_solver, recovery, settings);
}

// If the other feeders have moved no element in either snapshot, then neither has a loss of their readings.
std::optional<LossEffect> compute_local_loss_effect(const Scope& scope, Recovery recovery, const Settings& settings) {
  ElementSolver earlier(scope.earlier, recovery.alarm, settings);
  ElementSolver later(scope.later, recovery.alarm, settings);
  if (!has_voltmeter(later.inputs) || !later.reproduces_published_values() || !earlier.reproduces_published_values()) {
    return std::nullopt;
  }
  recovery.needs_new_values = true;
  const LossEffect effect = compare_snapshots(earlier, later, recovery, settings);
  const auto is_hidden = [&](Id id) { return effect.hidden_element_ids.contains(id); };
  if (effect.has_shift || std::ranges::any_of(recovery.candidate_ids, is_hidden)) {
    return std::nullopt;
  }
  return {{.has_shift = true, .uncertain_element_ids = effect.uncertain_element_ids}};
}

std::set<Id> list_doubted_recoveries(const PublishedFeeders& earlier, const PublishedFeeders& later,
                                     bool is_scope_complete, const Recovery& recovery, const Settings& settings) {
  const Alarm& alarm = recovery.alarm;
  if (alarm.kind() != OVERLOAD || !alarm.has_id() || recovery.candidate_ids.empty()) {
    return {};
  }
  ElementSolver earlier_solver(earlier, alarm, settings);
  ElementSolver later_solver(later, alarm, settings);
  const auto has_recovered_without_sensor = [&](const Observation& value) {
    return is_inside_limit(alarm, value, settings, /*counts_growth=*/false);
  };
  std::set<Id> doubted_ids;
  for (const Id sensor_id : list_fallen_sensors(earlier_solver.inputs, later_solver.inputs, alarm)) {
    const bool is_sensor_doubted =
        !is_scope_complete || (is_fault_probable(later, sensor_id) && !is_fault_probable(earlier, sensor_id));
    Values values = later_solver.compute_values(remove_readings(later_solver.inputs, {sensor_id}));
    std::erase_if(values, [&](const Values::value_type& entry) {
      return !recovery.candidate_ids.contains(entry.first) || !later_solver.published_values.contains(entry.first) ||
             has_recovered_without_sensor(entry.second);
    });
    const auto is_doubted = [&](const Values::value_type& entry) {
      const auto& [id, value] = entry;
      const double difference = value.value - later_solver.published_values.at(id).value;
      return !has_recovered_without_sensor(value) &&
             (is_sensor_doubted || difference > estimation::kVisibleSigmaCount * value.sigma);
    };
    if (is_scope_complete && is_fall_unbalanced(earlier_solver.inputs, later_solver.inputs, sensor_id)) {
      doubted_ids.insert(std::views::keys(values).begin(), std::views::keys(values).end());
      continue;
    }
    if (is_scope_complete) {
      doubted_ids.merge(list_unseen_falls(earlier_solver, later_solver, sensor_id, values));
    }
    if (is_scope_complete && std::ranges::any_of(values, is_doubted)) {
      subtract_earlier_bias(earlier_solver, sensor_id, values);
    }
    std::ranges::copy(values | std::views::filter(is_doubted) | std::views::keys,
                      std::inserter(doubted_ids, doubted_ids.end()));
  }
  return doubted_ids;
}

std::vector<Observation> find_trusted_violations(const PublishedFeeders& feeders, Id feeder_id,
                                                 const Settings& settings) {
  const Case inputs = remove_refuted_readings(feeders);
  const std::multimap<Id, Observation> readings = list_direct_readings(inputs, settings);
  const double sigma_count = settings.significance_sigmas();
  std::vector<Observation> violations;
  for (const auto& [id, result] : CaseSolver(get_tolerances(feeders, true)).solve_case(inputs, {feeder_id})) {
    for (auto zone = result.zones.begin(); const grid::ZonePlan& plan : feeders.at(id).inputs.plan->zones) {
      // Readings that contradict each other make the zone suspect.
      observe_zone(plan, *zone++, settings, Kinds().set(), [&](const Observation& value) {
        if (!value.is_suspect && value.compute_significant_excess(sigma_count) > 0) {
          violations.emplace_back(value).is_trusted = true;
        } else if (!value.is_suspect && value.compute_significant_excess(0) > get_deadband(settings, value.kind)) {
          // A tap in doubt widens the sigma of a bus that its own voltmeter shows beyond the limit.
          if (const Observation* const reading = find_violating_reading(readings, value, sigma_count)) {
            violations.push_back(*reading);
          }
        }
      });
    }
  }
  // Without an angle, an ammeter leaves the estimate of its current a wide sigma, although it measures the magnitude.
  // That of a head branch belongs to the feeder below it.
  std::ranges::copy_if(std::views::values(readings), std::back_inserter(violations), [&](const Observation& value) {
    return value.kind == OVERLOAD && value.compute_significant_excess(sigma_count) > 0;
  });
  return violations;
}

bool is_measured_twice(const PublishedFeeders& feeders, const Alarm& alarm, const Settings& settings) {
  const auto own = feeders.find(alarm.feeder_id());
  if (alarm.kind() == OVERLOAD || own == feeders.end()) {
    return false;
  }
  // With the nodes at its feeder's borders, such as the busbar.
  std::set<Id> node_ids = calibration::list_foreign_nodes(*own->second.inputs.plan);
  node_ids.insert(alarm.element_ids().begin(), alarm.element_ids().end());
  const Alarm extended = make_alarm(alarm.kind(), node_ids);
  const std::multimap<Id, Observation> readings = list_direct_readings(collect_inputs(feeders), settings);
  const auto is_measured = [&](const Values::value_type& entry) {
    return entry.second.compute_significant_excess(2) > 0 &&
           find_violating_reading(readings, entry.second, estimation::kVisibleSigmaCount) != nullptr;
  };
  return std::ranges::count_if(ElementSolver(feeders, extended, settings).published_values, is_measured) >= 2;
}

Confirmation confirm_violation(const PublishedFeeders& feeders, const Alarm& alarm, const Settings& settings) {
  for (const bool trusts_sensors : {false, true}) {
    const Case inputs = trusts_sensors ? remove_refuted_readings(feeders) : collect_inputs(feeders);
    ElementSolver solver(feeders, alarm, settings, trusts_sensors);
    const CaseResults results = solver.compute_results(inputs);
    if (compute_largest_excess(solver.read_values(results), 2) <= 0) {
      continue;
    }
    const Suspects suspects = list_suspects(inputs, alarm);
    for (const Id sensor_id : suspects.probable_ids) {
      if (compute_largest_excess(solver.compute_values(remove_readings(inputs, {sensor_id})), 1) <= 0) {
        return {false, sensor_id};
      }
    }
    int solve_limit = kConfirmationSolveLimit;
    const auto sensor_id = find_lone_sensor(solver, inputs, suspects.sensor_ids, solve_limit);
    if (sensor_id || alarm.kind() != OVERLOAD) {
      return {!sensor_id, sensor_id};
    }
    const Case doubted = calibration::apply_causes(inputs, calibration::list_idle_appliances(inputs, results));
    return {compute_largest_excess(solver.compute_values(doubted), kCauseSigmaCount) > 0};
  }
  return {};
}

}  // namespace gridse::alarms
