#include "grid/sensor_reading.h"

#include <fmt/format.h>

#include <algorithm>
#include <numbers>

#include "grid/attributes.h"
#include "grid/phase_voltages.h"
#include "grid/planning/branch_model.h"

namespace gridse::grid {
namespace {

// An absent value enters the formulas as NaN, so that all that depends on it comes out as not delivered.
constexpr double kAbsent = std::numeric_limits<double>::quiet_NaN();
constexpr double kInfinity = std::numeric_limits<double>::infinity();

// The phase count is a template parameter so that the loops vanish for a symmetric sensor.
template <std::size_t Count>
using Phases = std::array<SensorValues, Count>;

double square(double value) { return value * value; }

Reading convert_voltage(const Phases<1>& phases, double u_rated) {
  const auto& [magnitude, angle] = phases.front().measured;
  const double variance = square(phases.front().sigma.value_or(kAbsent) / u_rated);
  return {{magnitude.value_or(kAbsent) / u_rated, magnitude ? angle.value_or(kAbsent) : kAbsent}, {variance, variance}};
}

Reading convert_voltage(const Phases<kPhaseCount>& phases, double u_rated) {
  const double base = u_rated / std::numbers::sqrt3;
  PhaseVoltages voltages;
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    if (const auto& [magnitude, angle] = phases.at(phase).measured; magnitude) {
      voltages.push_back({phase, *magnitude / base, angle});
    }
  }
  return voltages.empty() ? Reading{}
                          : combine_phase_voltages(voltages, square(phases.front().sigma.value_or(kAbsent) / base));
}

// Per-unit values and variances are both averaged over the phases.
template <std::size_t Count>
Reading convert_power(const Phases<Count>& phases, double base_power) {
  const auto phase_count = static_cast<double>(Count);
  const double base = base_power / phase_count;
  const double default_variance = square(phases.front().sigma.value_or(kAbsent) / base) / 2;
  Reading reading{{0, 0}, {0, 0}};
  for (const SensorValues& phase : phases) {
    for (std::size_t part = 0; part < 2; ++part) {
      const std::optional<double>& sigma = phase.component_sigma[part];
      reading.value[part] += phase.measured[part].value_or(kAbsent) / base_power;
      reading.variance[part] += (sigma ? square(*sigma / base) : default_variance) / phase_count;
    }
  }
  if (std::isinf(reading.variance[0]) || std::isinf(reading.variance[1])) {
    reading.variance.fill(kInfinity);
  }
  return reading;
}

bool has_all_angles(std::span<const SensorValues> phases) {
  return std::ranges::all_of(phases, [](const SensorValues& phase) { return phase.measured[1].has_value(); });
}

// The variances of a phasor's rectangular parts are expanded to second order in the sigmas. Local angles are relative
// to their own phase's voltage, so they are averaged without a shift.
template <std::size_t Count>
Reading convert_current(const Phases<Count>& phases, AngleType angle_type, double u_rated) {
  // Scaling the base by the phase count turns the sums below into means.
  const double base = static_cast<double>(Count) * compute_base_current(u_rated);
  const auto& [magnitude_sigma, angle_sigma] = phases.front().component_sigma;
  const double magnitude_variance = square(magnitude_sigma.value_or(kAbsent) / base);
  if (!has_all_angles(phases)) {
    Reading reading{{0, kAbsent}, {magnitude_variance * static_cast<double>(Count), kInfinity}};
    for (const SensorValues& phase : phases) {
      reading.value[0] += phase.measured[0].value_or(kAbsent) / base;
    }
    return reading;
  }
  const double angle_variance = square(angle_sigma.value_or(kAbsent));
  Reading reading{{0, 0}, {0, 0}};
  for (double shift = 0; const SensorValues& phase : phases) {
    const double magnitude = phase.measured[0].value_or(kAbsent) / base;
    const Complex direction = make_phasor(1, phase.measured[1].value_or(kAbsent) + shift);
    const double radial_variance = magnitude_variance + square(magnitude * angle_variance) / 2;
    const double tangential_variance = (square(magnitude) + magnitude_variance) * angle_variance;
    reading.value[0] += magnitude * direction.real();
    reading.value[1] += magnitude * direction.imag();
    reading.variance[0] += radial_variance * square(direction.real()) + tangential_variance * square(direction.imag());
    reading.variance[1] += radial_variance * square(direction.imag()) + tangential_variance * square(direction.real());
    shift += angle_type == AngleType::kGlobal ? kPhaseShift : 0;
  }
  return reading;
}

template <std::size_t Count>
Reading convert_quantity(const Sensor& sensor, const Phases<Count>& phases, double u_rated, double base_power) {
  switch (get_quantity(sensor.component)) {
    case Quantity::kVoltage:
      return convert_voltage(phases, u_rated);
    case Quantity::kPower:
      return convert_power(phases, base_power);
    default:
      return convert_current(phases, sensor.angle_measurement_type, u_rated);
  }
}

template <std::size_t Count>
Reading convert_values(const Sensor& sensor, const Phases<Count>& phases, double u_rated,
                       double base_power = kBasePower) {
  const Reading converted = convert_quantity(sensor, phases, u_rated, base_power);
  // Copying only finite numbers leaves every NaN with the same bits, on which digests of readings rely.
  Reading reading{.qualifier = converted.qualifier};
  for (std::size_t part = 0; part < 2; ++part) {
    if (std::isfinite(converted.value[part])) {
      reading.value[part] = converted.value[part];
      reading.variance[part] = converted.variance[part] > 0 ? converted.variance[part] : kInfinity;
    }
  }
  return reading;
}

[[gnu::noinline]] void report_missing_column(const Sensor& sensor, Id id, std::size_t column, std::string_view reason,
                                             ViolationList& violations) {
  violations.add(sensor.component, id, get_column_name(sensor.component, column), fmt::format("missing; {}", reason));
}

template <std::size_t Count>
void validate_values(const Sensor& sensor, Id id, const Phases<Count>& phases, ViolationList& violations) {
  const auto count_values = [&](std::size_t column) {
    return static_cast<std::size_t>(std::ranges::count_if(
        phases, [&](const SensorValues& values) { return get_column(values, column).has_value(); }));
  };
  const auto require_column = [&](std::size_t column, std::string_view reason) {
    if (count_values(column) < get_column_width(sensor.component, column)) {
      report_missing_column(sensor, id, column, reason, violations);
    }
  };

  const Quantity quantity = get_quantity(sensor.component);
  if (count_values(0) == 0 && (quantity != Quantity::kPower || count_values(1) == 0)) {
    return;
  }
  if (quantity == Quantity::kVoltage) {
    require_column(kSigmaColumn, "u_measured needs it");
  } else if (quantity == Quantity::kCurrent) {
    require_column(kSigmaColumn + 1, "i_measured needs it");
    if (has_all_angles(phases)) {
      require_column(kSigmaColumn + 2, "i_angle_measured needs it");
    }
  } else if (count_values(kSigmaColumn + 1) + count_values(kSigmaColumn + 2) > 0) {
    for (std::size_t part = 0; part < 2; ++part) {
      if (count_values(part) > 0) {
        require_column(kSigmaColumn + 1 + part, "with p_sigma or q_sigma, each measured power needs its own sigma");
      }
    }
  } else {
    require_column(kSigmaColumn, "a measured power needs power_sigma, or both p_sigma and q_sigma");
  }
}

SensorValues overlay_values(const SensorValues& stored, const SensorValues& given, UnlistedValues unlisted_values) {
  const auto select_column = [&](std::size_t column) {
    const bool is_dropped = column < kSigmaColumn && unlisted_values == UnlistedValues::kDrop;
    return get_column(is_dropped || get_column(given, column) ? given : stored, column);
  };
  return {{select_column(0), select_column(1)}, select_column(2), {select_column(3), select_column(4)}};
}

// `reading` combines `phase_count` phases of `update`. Only the two parts of a power are independent.
void copy_labels(const SensorUpdate& update, std::size_t first_phase, std::size_t phase_count, Reading& reading) {
  reading.origin = update.origin;
  if (update.labels == ValueLabels()) {
    return;
  }
  const bool is_power = get_quantity(update.component) == Quantity::kPower;
  const auto get_origin = [&](std::size_t component) {
    Origin origin = Origin::kMeasured;
    for (std::size_t phase = first_phase; phase < first_phase + phase_count; ++phase) {
      for (std::size_t part = 0; part < 2; ++part) {
        if (update.phases.at(phase).measured[part] && (part == component || !is_power)) {
          origin = std::max(origin, update.labels.origins.at(phase)[part]);
        }
      }
    }
    return reading.is_usable(component) && origin < update.origin ? origin : Origin::kPseudo;
  };
  reading.set_origins(get_origin(0), get_origin(1));
  reading.has_deadband = update.labels.has_deadband;
}

// Calls visit(const Phases&) with get_values(phase) for each phase of the sensor.
template <typename Getter, typename Visitor>
auto visit_phases(const Sensor& sensor, Getter get_values, Visitor visit) {
  return is_asymmetric_sensor(sensor.component)
             ? visit(Phases<kPhaseCount>{get_values(0), get_values(1), get_values(2)})
             : visit(Phases<1>{get_values(0)});
}

}  // namespace

void validate_sensor_values(const Sensor& sensor, ViolationList& violations) {
  visit_phases(
      sensor, [&](std::size_t phase) { return sensor.phases.at(phase); },
      [&](const auto& phases) { validate_values(sensor, sensor.id, phases, violations); });
}

Reading compute_reading(const Sensor& sensor, double u_rated) {
  return visit_phases(
      sensor, [&](std::size_t phase) { return sensor.phases.at(phase); },
      [&](const auto& phases) { return convert_values(sensor, phases, u_rated); });
}

double compute_default_variance(Sensor sensor, double u_rated) {
  for (SensorValues& phase : sensor.phases) {
    phase.measured = {1, 1};
  }
  return get_quantity(sensor.component) == Quantity::kCurrent ? 0 : compute_reading(sensor, u_rated).variance[0];
}

std::optional<std::array<double, 2>> find_default_variances(const Sensor& sensor, double u_rated) {
  if (sensor.component != Component::kSymVoltageSensor && sensor.component != Component::kSymPowerSensor) {
    return std::nullopt;
  }
  SensorValues values = sensor.phases.front();
  values.measured = {0, 0};
  const auto& [first_sigma, second_sigma] = values.component_sigma;
  const bool has_component_sigma = sensor.component == Component::kSymPowerSensor && (first_sigma || second_sigma);
  const bool has_all_sigmas = has_component_sigma ? first_sigma && second_sigma : values.sigma.has_value();
  return has_all_sigmas ? std::optional(convert_values(sensor, Phases<1>{values}, u_rated).variance) : std::nullopt;
}

void convert_measured_values(const FrameCatalog::Member& member, const std::array<double, 2>& values,
                             Reading& reading) {
  // As in convert_power, a sum turns -0 into 0.
  const std::array converted =
      member.component == Component::kSymPowerSensor
          ? std::array{0.0 + (values[0] / kBasePower), 0.0 + (values[1] / kBasePower)}
          : std::array{values[0] / member.u_rated, std::isnan(values[0]) ? kAbsent : values[1]};
  for (std::size_t part = 0; part < 2; ++part) {
    if (std::isfinite(converted[part])) {
      reading.value[part] = converted[part];
      reading.variance[part] = member.default_variances[part];
    }
  }
}

[[gnu::flatten]] Reading convert_update(const Sensor& sensor, double u_rated, const SensorUpdate& update,
                                        UnlistedValues unlisted_values, ViolationList& violations) {
  const auto get_values = [&](std::size_t phase) {
    return overlay_values(sensor.phases.at(phase), update.phases.at(phase), unlisted_values);
  };
  Reading reading = visit_phases(sensor, get_values, [&](const auto& phases) {
    validate_values(sensor, update.id, phases, violations);
    return convert_values(sensor, phases, u_rated);
  });
  copy_labels(update, 0, get_phase_count(sensor.component), reading);
  return reading;
}

std::array<Reading, kPhaseCount> convert_phase_update(const Sensor& sensor, double u_rated, const SensorUpdate* update,
                                                      UnlistedValues unlisted_values, ViolationList& violations) {
  if (!is_asymmetric_sensor(sensor.component)) {
    return {update == nullptr ? compute_reading(sensor, u_rated)
                              : convert_update(sensor, u_rated, *update, unlisted_values, violations)};
  }
  Phases<kPhaseCount> phases;
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    phases[phase] = update == nullptr
                        ? sensor.phases.at(phase)
                        : overlay_values(sensor.phases.at(phase), update->phases.at(phase), unlisted_values);
  }
  validate_values(sensor, update == nullptr ? sensor.id : update->id, phases, violations);
  const Quantity quantity = get_quantity(sensor.component);
  std::array<Reading, kPhaseCount> readings;
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    // A symmetric sensor with these values has the same per-unit values, on the base of one phase.
    SensorValues values;
    for (std::size_t column = 0; column < kSensorColumnCount; ++column) {
      get_column(values, column) =
          get_column(phases[get_column_width(sensor.component, column) == 1 ? 0 : phase], column);
    }
    readings[phase] = convert_values(sensor, Phases<1>{values},
                                     quantity == Quantity::kVoltage ? u_rated / std::numbers::sqrt3 : u_rated,
                                     kBasePower / kPhaseCount);
    if (update != nullptr) {
      copy_labels(*update, phase, 1, readings[phase]);
    }
  }
  return readings;
}

}  // namespace gridse::grid
