#include "alarms/deviation_tracker.h"

#include <bit>

#include "alarms/settings.h"
#include "estimation/error_model/constants.h"

namespace gridse::alarms {
namespace {

// Equal on all gateways and in all releases. The modulus is the largest prime below kHeldValueHashCount.
std::uint64_t compute_value_hash(double value) { return std::bit_cast<std::uint64_t>(value) % 509; }

// Returns 0 unless `reading` is held.
std::uint64_t find_held_value_key(Id sensor_id, const grid::Reading& reading) {
  return reading.origin == grid::Origin::kHeld
             ? get_held_value_key(sensor_id, compute_value_hash(reading.value[reading.is_usable(0) ? 0 : 1]))
             : 0;
}

// Of the magnitude and the angle.
Complex compute_voltage_residual(const grid::Reading& reading, const estimation::BusEstimate& bus) {
  return {reading.value[0] - bus.u_pu,
          reading.is_usable(1) ? estimation::wrap_angle(reading.value[1] - bus.u_angle) : 0};
}

// Returns the largest difference between the estimate `u_pu` and that of a node of the feeder that has `u_rated`.
double compute_largest_drop(const grid::FeederPlan& plan, std::span<const estimation::ZoneResult> results,
                            double u_rated, double u_pu) {
  double drop = 0;
  for (std::size_t zone = 0; zone < results.size(); ++zone) {
    if (results[zone].status == estimation::ZoneStatus::kStale) {
      continue;
    }
    for (const grid::PlanNode& node : plan.zones[zone].nodes) {
      if (const double other = results[zone].buses.at(node.bus).u_pu; node.u_rated == u_rated && other > 0) {
        drop = std::max(drop, std::abs(other - u_pu));
      }
    }
  }
  return drop;
}

}  // namespace

std::uint64_t DeviationTracker::track_sensor_value(Id sensor_id, const grid::Reading& reading) {
  const std::uint64_t key = find_held_value_key(sensor_id, reading);
  for (auto earlier = earlier_.lower_bound(get_held_value_key(sensor_id, 0));
       earlier != earlier_.end() && earlier->first < get_voltmeter_key(sensor_id); ++earlier) {
    if (earlier->first != key) {
      merge_deviation(earlier->first, 0, current_);
    }
  }
  return key;
}

// The estimator can blame a right voltage reading for a wrong tap. So the contradiction of a fresh one applies to the
// sensor's later values too, fresh or held. That of a held one can come from its age, and ends with its value.
void DeviationTracker::record_voltage(Id sensor_id, const grid::Reading& reading, const estimation::BusEstimate& bus,
                                      double held_drop) {
  const Complex residual = compute_voltage_residual(reading, bus);
  if (const std::uint64_t key = track_sensor_value(sensor_id, reading); key != 0) {
    if (std::abs(residual) > kDefaultVoltageDeadband) {
      merge_deviation(key, residual, current_);
    }
    return;
  }
  const double excess =
      std::abs(residual.real()) -
      std::max(kDefaultVoltageDeadband, estimation::kVisibleSigmaCount * std::sqrt(reading.variance[0]));
  if (excess > held_drop) {
    merge_deviation(get_voltmeter_key(sensor_id), residual.real(), current_);
  } else if (excess <= 0 && earlier_.contains(get_voltmeter_key(sensor_id))) {
    merge_deviation(get_voltmeter_key(sensor_id), 0, current_);
  }
}

LostDeviation DeviationTracker::compute_lost_voltage(Id sensor_id, const grid::Reading& reading,
                                                     const estimation::BusEstimate& bus) const {
  const Complex residual = compute_voltage_residual(reading, bus);
  const std::uint64_t held_key = find_held_value_key(sensor_id, reading);
  const std::uint64_t sensor_key = get_voltmeter_key(sensor_id);
  if (held_key != 0 && std::abs(get_earlier_deviation(held_key)) > std::abs(get_earlier_deviation(sensor_key))) {
    return {compute_lost_deviation(held_key, residual)};
  }
  return {compute_lost_deviation(sensor_key, residual.real())};
}

LostDeviation DeviationTracker::track_held_power(std::uint64_t key, const estimation::Row& row,
                                                 estimation::Vector2 residual) {
  const Complex value(row.is_delivered(0) ? residual[0] : 0, row.is_delivered(1) ? residual[1] : 0);
  if (std::abs(value) > kDefaultLoadingDeadband * std::abs(estimation::to_complex(row.get_target()))) {
    merge_deviation(key, value, current_);
  }
  return {compute_lost_deviation(key, value)};
}

LostDeviation DeviationTracker::track_shunt(std::uint64_t key, Complex specified_power, Complex residual) {
  if (std::abs(residual) > estimation::kShuntPowerSpread * std::abs(specified_power)) {
    merge_deviation(key, residual, current_);
  }
  return {compute_lost_deviation(key, residual)};
}

LostDeviation DeviationTracker::track_drop(const estimation::Row& row, const BranchDrop& drop) {
  const double size = estimation::compute_magnitude(drop.residual);
  const bool is_relevant =
      size - drop.rounding_error >
      std::min(kDefaultVoltageDeadband, kDefaultLoadingDeadband * drop.loop_capacity * drop.impedance);
  if (row.is_transformer()) {
    if (is_relevant) {
      merge_deviation(drop.key, drop.residual, current_);
    }
    return {compute_lost_deviation(drop.key, drop.residual)};
  }
  // The error of an impedance's drop is proportional to the flow. That of a ratio is constant.
  const Complex loading = drop.flow / double{row.capacity};
  if (is_relevant && drop.flow != Complex()) {
    // Near a flow of 0, the residual says nothing about the impedance. So its error is at most 100%.
    merge_deviation(drop.key, drop.residual / loading * std::min(1.0, drop.impedance * std::abs(drop.flow) / size),
                    current_);
  }
  return {compute_lost_deviation(drop.key, drop.residual, loading),
          get_earlier_deviation(drop.key) / double{row.capacity}};
}

Complex DeviationTracker::compute_lost_deviation(std::uint64_t key, Complex value, Complex scale) const {
  const Complex earlier = get_earlier_deviation(key);
  return earlier == Complex() ? 0 : (earlier * scale) - value;
}

Complex DeviationTracker::get_earlier_deviation(std::uint64_t key) const {
  const auto earlier = earlier_.find(key);
  return earlier == earlier_.end() ? 0 : earlier->second;
}

Deviations find_voltage_deviations(const grid::FeederPlan& plan, std::span<const estimation::ZoneResult> results,
                                   std::span<const grid::Reading> readings, const Deviations& earlier) {
  DeviationTracker tracker(earlier);
  auto next_reading = readings.begin();
  for (auto next_result = results.begin(); const grid::ZonePlan& zone : plan.zones) {
    const estimation::ZoneResult& result = *next_result++;
    for (const grid::PlanSensor& sensor : zone.sensors) {
      const grid::Reading& reading = *next_reading++;
      if (sensor.kind != grid::SensorKind::kVoltage || result.status == estimation::ZoneStatus::kStale ||
          !is_measured_or_held(reading) || !reading.is_usable(0)) {
        continue;
      }
      const grid::PlanNode& node = zone.nodes.at(sensor.object);
      if (const estimation::BusEstimate& bus = result.buses.at(node.bus); bus.u_pu > 0) {
        const bool is_drop_relevant = result.held_share > 0 && reading.origin == grid::Origin::kMeasured &&
                                      std::abs(reading.value[0] - bus.u_pu) > kDefaultVoltageDeadband;
        const double drop = is_drop_relevant ? compute_largest_drop(plan, results, node.u_rated, bus.u_pu) : 0;
        tracker.record_voltage(sensor.id, reading, bus, result.held_share * drop);
      }
    }
  }
  return std::move(tracker).release_deviations();
}

}  // namespace gridse::alarms
