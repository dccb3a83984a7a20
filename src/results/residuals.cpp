#include "results/residuals.h"

#include "common/input_error.h"
#include "grid/couplings.h"
#include "grid/planning/branch_model.h"
#include "results/bus_values.h"
#include "results/zone_state.h"

namespace gridse::results {
namespace {

using grid::SensorKind;
using ValuePair = std::array<std::optional<double>, 2>;

bool is_current_sensor(const grid::PlanSensor& sensor) {
  return sensor.kind == SensorKind::kLocalCurrent || sensor.kind == SensorKind::kGlobalCurrent;
}

struct Quantity {
  std::string_view name;
  double si_per_unit = 1;
};

// Returns the quantities of the two values of the sensor's grid::Reading.
std::array<Quantity, 2> get_quantities(const grid::ZonePlan& plan, const grid::PlanSensor& sensor) {
  if (sensor.kind == SensorKind::kVoltage) {
    const double divisor =
        plan.couplings ? std::numbers::sqrt3 * std::abs(plan.couplings->channels[&sensor - plan.sensors.data()].scale)
                       : 1;
    return {{{"u", plan.nodes[sensor.object].u_rated / divisor}, {"u_angle"}}};
  }
  if (is_current_sensor(sensor)) {
    const double base_current = grid::compute_base_current(plan.branches[sensor.object].ends[sensor.end].u_rated);
    return {{{"i_real", base_current}, {"i_imag", base_current}}};
  }
  const double base_power = kBasePower / (plan.couplings ? 3 : 1);
  return {{{"p", base_power}, {"q", base_power}}};
}

bool is_terminal_energized(const grid::ZonePlan& plan, const estimation::ZoneResult& result,
                           const grid::PlanSensor& sensor) {
  switch (sensor.kind) {
    case SensorKind::kVoltage:
    case SensorKind::kNodePower:
      return is_energized(plan, plan.nodes[sensor.object]);
    case SensorKind::kAppliancePower:
      return is_appliance_energized(plan, result, sensor.object);
    default:
      return is_energized(plan, plan.branches[sensor.object].ends[sensor.end]);
  }
}

// Returns the per-unit voltage, power or current at an energized terminal, in the sensor's convention.
OptionalComplex get_estimated_phasor(const grid::ZonePlan& plan, const ZoneState& state,
                                     const grid::PlanSensor& sensor) {
  switch (sensor.kind) {
    case SensorKind::kVoltage:
      return state.voltages[plan.nodes[sensor.object].bus];
    case SensorKind::kNodePower:
      return state.node_injections.at(sensor.object);
    case SensorKind::kAppliancePower:
      return state.appliance_powers[sensor.object];
    case SensorKind::kBranchPower:
      return state.branch_powers[sensor.object][sensor.end];
    default:
      const OptionalComplex& power = state.branch_powers[sensor.object][sensor.end];
      if (!power) {
        return std::nullopt;
      }
      const Complex voltage = *state.voltages[*plan.branches[sensor.object].ends[sensor.end].bus];
      return sensor.kind == SensorKind::kLocalCurrent ? *power / std::abs(voltage) : std::conj(*power / voltage);
  }
}

double wrap_angle(double angle) {
  const double wrapped = std::remainder(angle, 2 * std::numbers::pi);
  return wrapped == -std::numbers::pi ? std::numbers::pi : wrapped;
}

// A value that was not delivered is NaN in the reading, and so is its residual.
std::array<double, 2> subtract_estimate(const grid::PlanSensor& sensor, const grid::Reading& reading, Complex estimated,
                                        double si_per_unit) {
  std::array<double, 2> measured = reading.value;
  if (is_current_sensor(sensor)) {
    if (!std::isnan(measured[1])) {
      measured = {std::hypot(measured[0], measured[1]), std::atan2(measured[1], measured[0])};
    }
  } else if (sensor.kind != SensorKind::kVoltage) {
    return {(measured[0] - estimated.real()) * si_per_unit, (measured[1] - estimated.imag()) * si_per_unit};
  }
  return {(measured[0] - std::abs(estimated)) * si_per_unit, wrap_angle(measured[1] - std::arg(estimated))};
}

bool requires_missing_angle(const grid::ZonePlan& plan, const estimation::ZoneResult& result,
                            const grid::PlanSensor& sensor) {
  if (sensor.kind != SensorKind::kVoltage && sensor.kind != SensorKind::kGlobalCurrent) {
    return false;
  }
  const Index bus = sensor.kind == SensorKind::kVoltage ? plan.nodes[sensor.object].bus
                                                        : *plan.branches[sensor.object].ends[sensor.end].bus;
  return !has_angle(result.buses[bus]);
}

ValuePair compute_residual(const grid::ZonePlan& plan, const estimation::ZoneResult& result,
                           const OptionalComplex& estimated, const grid::PlanSensor& sensor,
                           const grid::Reading& reading) {
  if (!estimated) {
    return {};
  }
  const auto [first, second] =
      subtract_estimate(sensor, reading, *estimated, get_quantities(plan, sensor)[0].si_per_unit);
  return {
      std::isfinite(first) ? std::optional(first) : std::nullopt,
      std::isfinite(second) && !requires_missing_angle(plan, result, sensor) ? std::optional(second) : std::nullopt};
}

}  // namespace

double convert_reading_to_si(double value, double si_per_unit) {
  return std::clamp(value * si_per_unit, std::numeric_limits<double>::lowest(), std::numeric_limits<double>::max());
}

double get_si_per_unit(const grid::ZonePlan& plan, const grid::PlanSensor& sensor) {
  return get_quantities(plan, sensor)[0].si_per_unit;
}

std::vector<SensorResidual> compute_residuals(const grid::ZonePlan& plan, const estimation::ZoneResult& result,
                                              std::span<const grid::Reading> readings) {
  const ZoneState state = plan.couplings ? ZoneState() : compute_zone_state(plan, result, readings);
  const auto get_estimate = [&](Index sensor) {
    if (!plan.couplings) return get_estimated_phasor(plan, state, plan.sensors[sensor]);
    return result.channel_estimates.empty() ? std::nullopt : result.channel_estimates[sensor];
  };
  std::vector<SensorResidual> residuals;
  residuals.reserve(plan.sensors.size());
  for (Index index = 0; index < plan.sensors.size(); ++index) {
    const grid::PlanSensor& sensor = plan.sensors[index];
    SensorResidual entry{
        .id = sensor.id, .kind = sensor.kind, .is_energized = is_terminal_energized(plan, result, sensor)};
    if (entry.is_energized && !readings.empty()) {
      entry.residual = compute_residual(plan, result, get_estimate(index), sensor, readings[index]);
    } else if (!entry.is_energized && result.status != estimation::ZoneStatus::kStale) {
      entry.residual = {0.0, 0.0};
    }
    residuals.push_back(entry);
  }
  for (const estimation::RejectedValue& value : result.rejected_values) {
    residuals[value.sensor].is_rejected = true;
  }
  return residuals;
}

std::vector<RejectedMeasurement> convert_rejected_values(const grid::ZonePlan& plan,
                                                         const estimation::ZoneResult& result) {
  check_result_matches_plan(plan, result);
  std::vector<RejectedMeasurement> measurements;
  for (const estimation::RejectedValue& value : result.rejected_values) {
    const grid::PlanSensor& sensor = plan.sensors[value.sensor];
    const auto [name, si_per_unit] = get_quantities(plan, sensor).at(value.component);
    measurements.push_back({.sensor_id = sensor.id,
                            .quantity = name,
                            .measured = convert_reading_to_si(value.measured, si_per_unit),
                            .expected = value.expected ? std::optional(*value.expected * si_per_unit) : std::nullopt,
                            .normalized_residual = value.normalized_residual});
  }
  return measurements;
}

}  // namespace gridse::results
