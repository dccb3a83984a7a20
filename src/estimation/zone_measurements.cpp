#include "estimation/zone_measurements.h"

#include <boost/container/small_vector.hpp>

#include "estimation/median.h"

namespace gridse::estimation {
namespace {

using grid::Reading;

// No energized bus is outside this range, which excludes zero readings and ratios of sqrt 3 at any normal voltage.
constexpr double kLowestPlausibleVoltage = 0.68;
constexpr double kHighestPlausibleVoltage = 1.4;
// These limits hold even when bad data is kept, because larger values overflow the arithmetic of other zones.
constexpr double kVoltageRatioLimit = 10;
constexpr double kFlowLimit = 1e7;
// An outsized injection is this many times the zone's median, counted in sigmas, and drops this voltage by itself.
constexpr double kOutsizedRatio = 100;
constexpr double kOutsizedVoltageDrop = 0.003;
// Next to a busbar, even 10 MW drop less voltage than that.
constexpr double kOutsizedSigmaCount = 3000;
constexpr std::size_t kExpectedAngleCount = 8;

double compute_weight(double variance) { return std::min(1 / std::sqrt(variance), kConstraintWeight); }

Complex get_usable_value(const Reading& reading) {
  return {reading.is_usable(0) ? reading.value[0] : 0, reading.is_usable(1) ? reading.value[1] : 0};
}

Measurement& append_item(const MeasurementSource& source, MeasurementSet& set) {
  Measurement& item = set.items.emplace_back();
  item.kind = source.kind;
  item.needs_substation = source.needs_substation;
  item.is_at_open_branch = source.is_at_open_branch;
  item.path_impedance = source.path_impedance;
  item.bus = source.bus;
  item.first_term = source.first_term;
  item.term_count = source.term_count;
  item.first_contribution = set.contributions.size();
  return item;
}

// Adds to the last measurement.
void add_contribution(Index sensor, Complex value, MeasurementSet& set) {
  set.contributions.emplace_back() = {sensor, value};
  set.items.back().value += value;
  ++set.items.back().contribution_count;
}

// A sensor that delivered nothing still gives an unused measurement, so that the sparsity pattern stays the same.
void append_voltage(const MeasurementSource& source, Index sensor, const Reading& reading, bool has_angle,
                    const EstimatorOptions& options, MeasurementSet& set) {
  if (!reading.is_usable(0)) {
    append_item(source, set).state = MeasurementState::kUnused;
    return;
  }
  const bool is_plausible =
      reading.value[0] > (options.reject_bad_data ? kLowestPlausibleVoltage : 1 / kVoltageRatioLimit) &&
      reading.value[0] < (options.reject_bad_data ? kHighestPlausibleVoltage : kVoltageRatioLimit);
  for (std::size_t component = 0; component < (has_angle ? 2 : 1); ++component) {
    Measurement& item = append_item(source, set);
    item.kind = component == 0 ? MeasurementKind::kMagnitude : MeasurementKind::kAngle;
    item.state = is_plausible ? MeasurementState::kActive : MeasurementState::kImplausible;
    item.weights[0] = compute_weight(reading.variance[component]);
    add_contribution(sensor, reading.value[component], set);
  }
}

// Sensors at one bus stay separate so that each can be tested. power-grid-model's complex mean of phasors differs from
// that in second order, and is used when bad data is kept.
void append_voltages(const MeasurementSource& source, std::span<const Index> sensors, std::span<const Reading> readings,
                     const EstimatorOptions& options, MeasurementSet& set) {
  if (sensors.size() == 1) {
    append_voltage(source, sensors[0], readings[sensors[0]], readings[sensors[0]].is_usable(1), options, set);
    return;
  }
  const auto has_magnitude = [&](Index sensor) { return readings[sensor].is_usable(0); };
  const bool has_angles = std::ranges::all_of(
      sensors, [&](Index sensor) { return readings[sensor].is_usable(1) || !has_magnitude(sensor); });
  if (options.reject_bad_data || !has_angles || std::ranges::count_if(sensors, has_magnitude) < 2) {
    for (const Index sensor : sensors) append_voltage(source, sensor, readings[sensor], has_angles, options, set);
    return;
  }
  Complex sum;
  double precision = 0;
  for (const Index sensor : sensors) {
    if (!has_magnitude(sensor)) continue;
    sum += readings[sensor].value[0] * std::polar(1 / readings[sensor].variance[0], readings[sensor].value[1]);
    precision += 1 / readings[sensor].variance[0];
  }
  const Reading mean{{compute_magnitude(sum) / precision, compute_angle(sum)}, {1 / precision, 1 / precision}};
  append_voltage(source, *std::ranges::find_if(sensors, has_magnitude), mean, true, options, set);
}

// Adds each sensor's share of the group's weighted mean to the last measurement. Returns the variances of that mean.
std::array<double, 2> add_group(std::span<const Index> sensors, double sign, std::span<const Reading> readings,
                                MeasurementSet& set) {
  if (sensors.size() == 1) {
    add_contribution(sensors[0], sign * get_usable_value(readings[sensors[0]]), set);
    return readings[sensors[0]].variance;
  }
  std::array<double, 2> precisions{};
  for (const Index sensor : sensors) {
    precisions = {precisions[0] + (1 / readings[sensor].variance[0]),
                  precisions[1] + (1 / readings[sensor].variance[1])};
  }
  for (const Index sensor : sensors) {
    Reading share = readings[sensor];
    if (!share.is_usable(0) && !share.is_usable(1)) continue;
    share.value[0] /= precisions[0] * share.variance[0];
    share.value[1] /= precisions[1] * share.variance[1];
    add_contribution(sensor, sign * get_usable_value(share), set);
  }
  return {1 / precisions[0], 1 / precisions[1]};
}

void append_current(const MeasurementSources& sources, const MeasurementSource& source,
                    std::span<const Reading> readings, MeasurementSet& set) {
  Measurement& item = append_item(source, set);

  std::array<double, 2> total{};
  for (Index group = source.first_group; group < source.first_group + source.group_count; ++group) {
    const auto variances = add_group(sources.group_sensors[group], sources.group_signs[group], readings, set);
    total = {total[0] + variances[0], total[1] + variances[1]};
  }
  if (source.kind != MeasurementKind::kPower && std::isinf(total[1])) total[0] = total[1];  // a current magnitude
  item.weights = {compute_weight(total[0]), compute_weight(total[1])};
  if (std::isinf(total[0]) && std::isinf(total[1])) {
    item.state = MeasurementState::kUnused;
  } else if (!std::isless(compute_squared_magnitude(item.value), kFlowLimit * kFlowLimit)) {
    item.state = MeasurementState::kImplausible;
  }
}

// A load read in kW as W looks plausible to its feeder if a tie could supply it, and would ruin the linearization.
void mark_outsized_injections(MeasurementSet& set) {
  const auto count_sigmas = [](const Measurement& item) { return compute_magnitude(item.value) * item.weights[0]; };
  const auto is_injection = [](const Measurement& item) {
    return item.is_active() && item.kind == MeasurementKind::kPower && item.path_impedance > 0;
  };
  const auto is_large = [&](const Measurement& item) {
    const double scale = std::max(item.path_impedance / kOutsizedVoltageDrop, item.weights[0] / kOutsizedSigmaCount);
    return compute_squared_magnitude(item.value * scale) > 1 && is_injection(item) &&
           count_sigmas(item) > kOutsizedRatio;
  };
  if (std::ranges::none_of(set.items, is_large)) return;
  std::vector<double> sizes;
  for (const Measurement& item : set.items) {
    if (is_injection(item)) sizes.push_back(std::max(1.0, count_sigmas(item)));
  }
  const double limit = kOutsizedRatio * compute_median(sizes);
  for (Measurement& item : set.items) {
    if (is_large(item) && count_sigmas(item) > limit) {
      item.is_outsized = item.needs_substation = true;
    }
  }
}

}  // namespace

[[gnu::flatten]] MeasurementSet build_measurements(const MeasurementSources& sources, std::span<const Reading> readings,
                                                   const EstimatorOptions& options) {
  prefetch_arrays(readings, sources.voltages, sources.currents, sources.group_signs, sources.constraint_weights);
  sources.group_sensors.prefetch_data();

  MeasurementSet set{.terms = sources.terms};
  set.items.reserve(sources.voltages.size() + sources.currents.size() + kExpectedAngleCount);
  set.contributions.reserve(readings.size() + kExpectedAngleCount);
  for (const MeasurementSource& source : sources.voltages) {
    append_voltages(source, sources.group_sensors[source.first_group], readings, options, set);
  }
  for (auto weight = sources.constraint_weights.begin(); const MeasurementSource& source : sources.currents) {
    if (source.kind == MeasurementKind::kZeroInjection) {
      append_item(source, set).weights.fill(*weight++);
    } else {
      append_current(sources, source, readings, set);
    }
  }
  if (options.reject_bad_data) mark_outsized_injections(set);
  return set;
}

}  // namespace gridse::estimation
