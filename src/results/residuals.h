#pragma once

// Compares one zone's readings with its estimate, in SI units. The arguments are as in results/flows.h.

#include <span>
#include <string_view>

#include "estimation/result.h"
#include "grid/plan.h"
#include "grid/reading.h"

namespace gridse::results {

// Returns a finite per-unit reading in SI units. The rounding of both conversions would overflow the largest double,
// which sources send for a missing value.
double convert_reading_to_si(double value, double si_per_unit);

// Returns the size of 1 pu of the first value of a reading, in its SI unit. `sensor` is an element of plan.sensors.
double get_si_per_unit(const grid::ZonePlan& plan, const grid::PlanSensor& sensor);

// Measured minus estimated, in the sensor's own sign, with angles wrapped to (-pi, pi].
//
//   sensor    residual[0]   residual[1]
//   voltage   u in V        u_angle in rad
//   power     p in W        q in var
//   current   i in A        i_angle in rad
struct SensorResidual {
  Id id = 0;
  grid::SensorKind kind = grid::SensorKind::kVoltage;
  bool is_energized = false;
  bool is_rejected = false;  // at least one of its values was removed as bad data
  // 0 at a de-energized terminal. Empty where the value was not delivered or the estimate does not determine it.
  std::array<std::optional<double>, 2> residual;
};

// Returns one entry per ZonePlan::sensors.
std::vector<SensorResidual> compute_residuals(const grid::ZonePlan& plan, const estimation::ZoneResult& result,
                                              std::span<const grid::Reading> readings);

struct RejectedMeasurement {
  Id sensor_id = 0;
  // "u" in V line to line, "u_angle" in rad, "p" in W, "q" in var, "i_real" or "i_imag" in A.
  std::string_view quantity;
  double measured = 0;
  std::optional<double> expected;
  double normalized_residual = 0;
};

// Returns one entry per ZoneResult::rejected_values.
std::vector<RejectedMeasurement> convert_rejected_values(const grid::ZonePlan& plan,
                                                         const estimation::ZoneResult& result);

}  // namespace gridse::results
