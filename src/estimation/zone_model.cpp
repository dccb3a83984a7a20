#include "estimation/zone_model.h"

#include <boost/container/small_vector.hpp>

#include "estimation/median.h"

namespace gridse::estimation {
namespace {

using grid::ApplianceKind;
using grid::Reading;
using grid::SensorKind;

// No energized bus is outside this range, which excludes zero readings and ratios of sqrt 3 at any normal voltage.
constexpr double kLowestPlausibleVoltage = 0.68;
constexpr double kHighestPlausibleVoltage = 1.4;
// These limits hold even when bad data is kept, because larger values overflow the arithmetic of other zones.
constexpr double kVoltageRatioLimit = 10;
constexpr double kFlowLimit = 1e7;
// An outsized injection is this many times the zone's median, counted in sigmas, and drops this voltage by itself.
constexpr double kOutsizedRatio = 100;
constexpr double kOutsizedVoltageDrop = 0.003;

double compute_weight(double variance) { return std::min(1 / std::sqrt(variance), kConstraintWeight); }

Complex get_usable_value(const Reading& reading) {
  return {reading.is_usable(0) ? reading.value[0] : 0, reading.is_usable(1) ? reading.value[1] : 0};
}

Reading compute_weighted_mean(std::span<const Index> sensors, std::span<const Reading> readings) {
  if (sensors.size() == 1) return readings[sensors[0]];
  Reading mean;
  for (std::size_t component = 0; component < 2; ++component) {
    double sum = 0;
    double precision = 0;
    for (const Index sensor : sensors) {
      if (!readings[sensor].is_usable(component)) continue;
      sum += readings[sensor].value[component] / readings[sensor].variance[component];
      precision += 1 / readings[sensor].variance[component];
    }
    mean.value[component] = sum / precision;
    mean.variance[component] = 1 / precision;
  }
  return mean;
}

void add_term(std::vector<Term>& terms, const Term& term) {
  const auto existing = std::ranges::find(terms, term.bus, &Term::bus);
  if (existing == terms.end()) {
    terms.push_back(term);
    return;
  }
  existing->admittance += term.admittance;
  existing->generic_conductance = existing->generic_conductance + term.generic_conductance;
  existing->generic_susceptance = existing->generic_susceptance + term.generic_susceptance;
}

// Adds the current into `branch` at its closed end `end`.
void add_branch_current(std::vector<Term>& terms, const grid::PlanBranch& branch, std::size_t end) {
  const std::optional<Index> near = branch.ends[end].bus;
  const std::optional<Index> far = branch.ends[1 - end].bus;
  if (near && far && branch.is_closed()) {
    const auto salt = 2 * static_cast<std::uint32_t>(branch.kind);
    const Residue conductance = Residue::draw_generic(branch.id, salt);
    const Residue susceptance = Residue::draw_generic(branch.id, salt + 1);
    add_term(terms, {*near, branch.admittance[end][end], conductance, susceptance});
    add_term(terms, {*far, branch.admittance[end][1 - end], -conductance, -susceptance});
  } else if (near) {
    add_term(terms, {*near, branch.admittance[end][end]});
  }
}

void append_reading(MeasurementKind kind, const Reading& reading, std::span<const Term> terms,
                    std::span<const Contribution> contributions, MeasurementSet& set) {
  Measurement item{.kind = kind, .weights = {compute_weight(reading.variance[0]), compute_weight(reading.variance[1])}};
  for (const Contribution& contribution : contributions) item.value += contribution.value;
  if (item.weights[0] == 0 && item.weights[1] == 0) item.state = MeasurementState::kUnused;
  set.append_measurement(item, terms, contributions);
}

void append_scalar(MeasurementKind kind, Index bus, Index sensor, double value, double variance, MeasurementSet& set) {
  set.append_measurement({.kind = kind, .value = value, .weights = {compute_weight(variance), 0}},
                         std::array{Term{.bus = bus}}, std::array{Contribution{sensor, value}});
}

bool is_plausible(const Measurement& item, const EstimatorOptions& options) {
  if (item.kind != MeasurementKind::kMagnitude) return compute_magnitude(item.value) < kFlowLimit;
  return item.value.real() > (options.reject_bad_data ? kLowestPlausibleVoltage : 1 / kVoltageRatioLimit) &&
         item.value.real() < (options.reject_bad_data ? kHighestPlausibleVoltage : kVoltageRatioLimit);
}

// A load read in kW as W looks plausible to its feeder if a tie could supply it, and would ruin the linearization.
void mark_outsized_injections(MeasurementSet& set) {
  const auto count_sigmas = [](const Measurement& item) { return compute_magnitude(item.value) * item.weights[0]; };
  const auto is_injection = [](const Measurement& item) {
    return item.is_active() && item.kind == MeasurementKind::kPower && item.path_impedance > 0;
  };
  std::vector<double> sizes;
  for (const Measurement& item : set.items) {
    if (is_injection(item)) sizes.push_back(std::max(1.0, count_sigmas(item)));
  }
  if (sizes.empty()) return;
  const double limit = kOutsizedRatio * compute_median(sizes);
  for (Measurement& item : set.items) {
    if (is_injection(item) && count_sigmas(item) > limit &&
        compute_magnitude(item.value) * item.path_impedance > kOutsizedVoltageDrop) {
      item.is_outsized = item.needs_substation = true;
    }
  }
}

IndexLists flatten_lists(std::span<const std::vector<Index>> lists) {
  IndexLists flat;
  for (const std::vector<Index>& list : lists) flat.append_list(list);
  return flat;
}

}  // namespace

ZoneModel::ZoneModel(const grid::ZonePlan& plan, const FeederLayout& layout, Index zone_index)
    : plan_(&plan),
      path_impedances_(layout.zones[zone_index].path_impedances),
      has_open_branch_(plan.buses.size()),
      is_busbar_zone_(2 * layout.border_ids.size() > layout.vertex_count),
      has_tie_(std::ranges::any_of(layout.fragments,
                                   [](const IslandFragment& fragment) { return fragment.overlap_buses.size() > 1; })) {
  std::vector<std::vector<Term>> terms(plan.buses.size());
  for (Index bus = 0; bus < terms.size(); ++bus) terms[bus].push_back({.bus = bus});
  for (const grid::PlanBranch& branch : plan.branches) {
    for (std::size_t end = 0; end < 2; ++end) {
      const std::optional<Index> bus = branch.ends[end].bus;
      if (bus && branch.ends[end].is_closed) add_branch_current(terms[*bus], branch, end);
      if (bus && !branch.is_closed()) has_open_branch_[*bus] = true;
    }
  }
  std::vector<std::vector<Index>> appliances(plan.buses.size());
  for (Index index = 0; index < plan.appliances.size(); ++index) {
    const grid::PlanAppliance& appliance = plan.appliances[index];
    const Index bus = plan.nodes[appliance.node].bus;
    if (!appliance.is_connected) continue;
    if (appliance.kind == ApplianceKind::kSource) path_impedances_[bus] = 0;
    if (appliance.kind == ApplianceKind::kShunt) {
      terms[bus][0].admittance += appliance.admittance;
    } else {
      appliances[bus].push_back(index);
    }
  }
  for (Index bus = 0; bus < plan.owned_bus_count; ++bus) {
    injection_terms_.insert(injection_terms_.end(), terms[bus].begin(), terms[bus].end());
    first_injection_terms_.push_back(static_cast<Index>(injection_terms_.size()));
  }

  injecting_appliances_ = flatten_lists(appliances);
  index_sensors(plan);
}

void ZoneModel::index_sensors(const grid::ZonePlan& plan) {
  std::vector<std::vector<Index>> voltage_sensors(plan.buses.size());
  std::vector<std::vector<Index>> node_power_sensors(plan.buses.size());
  std::vector<std::vector<Index>> appliance_sensors(plan.appliances.size());
  for (Index index = 0; index < plan.sensors.size(); ++index) {
    const grid::PlanSensor& sensor = plan.sensors[index];
    if (sensor.kind == SensorKind::kVoltage) {
      voltage_sensors[plan.nodes[sensor.object].bus].push_back(index);
    } else if (sensor.kind == SensorKind::kNodePower) {
      node_power_sensors[plan.nodes[sensor.object].bus].push_back(index);
    } else if (sensor.kind != SensorKind::kAppliancePower) {
      if (plan.branches[sensor.object].is_closed()) flow_sensors_.push_back(index);
    } else if (plan.appliances[sensor.object].kind != ApplianceKind::kShunt) {
      appliance_sensors[sensor.object].push_back(index);
    } else if (plan.appliances[sensor.object].is_connected) {
      flow_sensors_.push_back(index);
    }
  }
  voltage_sensors_ = flatten_lists(voltage_sensors);
  node_power_sensors_ = flatten_lists(node_power_sensors);

  appliance_sensors_ = flatten_lists(appliance_sensors);
}

// Sensors at one bus stay separate so that each can be tested. power-grid-model's complex mean of phasors differs from
// that in second order, and is used when bad data is kept.
void ZoneModel::append_voltages(Index bus, std::span<const Reading> readings, bool combine, MeasurementSet& set) const {
  boost::container::small_vector<Index, 4> sensors;
  std::ranges::copy_if(voltage_sensors_[bus], std::back_inserter(sensors),
                       [&](Index sensor) { return readings[sensor].is_usable(0); });
  const bool has_angles = std::ranges::all_of(sensors, [&](Index sensor) { return readings[sensor].is_usable(1); });
  const auto append_voltage = [&](Index sensor, const Reading& reading) {
    append_scalar(MeasurementKind::kMagnitude, bus, sensor, reading.value[0], reading.variance[0], set);
    if (has_angles) append_scalar(MeasurementKind::kAngle, bus, sensor, reading.value[1], reading.variance[1], set);
  };
  if (!combine || !has_angles || sensors.size() < 2) {
    for (const Index sensor : sensors) append_voltage(sensor, readings[sensor]);
    return;
  }
  Complex sum;
  double precision = 0;
  for (const Index sensor : sensors) {
    sum += readings[sensor].value[0] * std::polar(1 / readings[sensor].variance[0], readings[sensor].value[1]);
    precision += 1 / readings[sensor].variance[0];
  }
  append_voltage(sensors[0], {{compute_magnitude(sum) / precision, std::arg(sum)}, {1 / precision, 1 / precision}});
}

void ZoneModel::append_injections(Index bus, std::span<const Reading> readings, MeasurementSet& set) const {
  const std::span terms(&injection_terms_[first_injection_terms_[bus]],
                        first_injection_terms_[bus + 1] - first_injection_terms_[bus]);
  const auto appliances = injecting_appliances_[bus];
  if (appliances.empty()) {
    double norm = 0;
    for (const Term& term : terms) norm = std::max(norm, compute_magnitude(term.admittance));
    const double weight = kConstraintWeight / norm;
    set.append_measurement({.kind = MeasurementKind::kZeroInjection, .weights = {weight, weight}}, terms, {});
    return;
  }

  const auto get_sign = [&](Index appliance) {
    return plan_->appliances[appliance].kind == ApplianceKind::kLoad ? -1.0 : 1.0;
  };
  const auto append_sensors = [&](std::span<const Index> sensors, double sign) {
    for (const Index sensor : sensors) {
      append_reading(MeasurementKind::kPower, readings[sensor], terms,
                     std::array{Contribution{sensor, sign * get_usable_value(readings[sensor])}}, set);
    }
  };
  append_sensors(node_power_sensors_[bus], 1);
  if (appliances.size() == 1 && !appliance_sensors_[appliances[0]].empty()) {
    append_sensors(appliance_sensors_[appliances[0]], get_sign(appliances[0]));
    return;
  }
  Reading total{.variance = {0, 0}};
  boost::container::small_vector<Contribution, 4> contributions;
  for (const Index appliance : appliances) {
    const Reading mean = compute_weighted_mean(appliance_sensors_[appliance], readings);
    total.variance = {total.variance[0] + mean.variance[0], total.variance[1] + mean.variance[1]};
    for (const Index sensor : appliance_sensors_[appliance]) {
      Reading share = readings[sensor];
      if (!share.is_usable(0) && !share.is_usable(1)) continue;
      share.value[0] *= mean.variance[0] / share.variance[0];
      share.value[1] *= mean.variance[1] / share.variance[1];
      contributions.push_back({sensor, get_sign(appliance) * get_usable_value(share)});
    }
  }
  append_reading(MeasurementKind::kPower, total, terms, {contributions.data(), contributions.size()}, set);
}

void ZoneModel::append_flow(Index sensor, const Reading& reading, MeasurementSet& set) const {
  const grid::PlanSensor& entry = plan_->sensors[sensor];
  std::vector<Term> terms;
  if (entry.kind == SensorKind::kAppliancePower) {
    const grid::PlanAppliance& shunt = plan_->appliances[entry.object];
    terms.push_back({plan_->nodes[shunt.node].bus, shunt.admittance});
  } else {
    add_branch_current(terms, plan_->branches[entry.object], entry.end);
  }
  if (!plan_->buses[terms[0].bus].is_energized) return;
  MeasurementKind kind = MeasurementKind::kPower;
  if (entry.kind == SensorKind::kLocalCurrent) kind = MeasurementKind::kLocalCurrent;
  if (entry.kind == SensorKind::kGlobalCurrent) kind = MeasurementKind::kGlobalCurrent;
  append_reading(kind, reading, terms, std::array{Contribution{sensor, get_usable_value(reading)}}, set);
}

bool ZoneModel::needs_substation(const Measurement& item, std::span<const Term> terms) const {
  const auto is_shared = [&](const Term& term) { return plan_->buses[term.bus].scope == grid::BusScope::kSubstation; };
  if (item.is_constraint() || !is_shared(terms[0])) return false;
  return is_busbar_zone_ || item.get_row_count() == 1 || (has_tie_ && std::ranges::all_of(terms, is_shared));
}

MeasurementSet ZoneModel::build_measurements(std::span<const Reading> readings, const EstimatorOptions& options) const {
  MeasurementSet set;
  set.items.reserve(readings.size() + plan_->owned_bus_count);
  set.terms.reserve(injection_terms_.size() + readings.size());
  set.contributions.reserve(readings.size() + (readings.size() / 4));
  for (Index bus = 0; bus < plan_->owned_bus_count; ++bus) {
    if (!plan_->buses[bus].is_energized) continue;
    append_voltages(bus, readings, !options.reject_bad_data, set);
    const std::size_t first_injection = set.items.size();
    append_injections(bus, readings, set);
    for (Measurement& item : std::span(set.items).subspan(first_injection)) {
      item.is_at_open_branch = has_open_branch_[bus];
      item.path_impedance = path_impedances_[bus];
    }
  }
  for (const Index sensor : flow_sensors_) append_flow(sensor, readings[sensor], set);

  bool was_plausible = true;
  for (Measurement& item : set.items) {
    item.needs_substation = needs_substation(item, set.get_terms(item));
    // An angle follows its magnitude, and shares its verdict.
    if (item.kind != MeasurementKind::kAngle) was_plausible = is_plausible(item, options);
    if (!was_plausible && item.is_active()) item.state = MeasurementState::kImplausible;
  }
  if (options.reject_bad_data) mark_outsized_injections(set);
  return set;
}

}  // namespace gridse::estimation
