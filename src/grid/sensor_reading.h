#pragma once

// Validates sensor values and converts them from SI units to readings.

#include "grid/frame.h"
#include "grid/violation.h"

namespace gridse::grid {

// Checks that the sensor's measured values come with the sigmas that they need.
void validate_sensor_values(const Sensor& sensor, ViolationList& violations);

// Converts the SI values of a validated sensor by PGM's rules for a balanced calculation. `u_rated` is the rated
// voltage of the node at the measured terminal. A sensor without measured values yields Reading{}.
Reading compute_reading(const Sensor& sensor, double u_rated);

// Returns Reading::variance[0] of a voltage or power sensor for any measured value, and 0 for a current sensor.
double compute_default_variance(Sensor sensor, double u_rated);

// Returns FrameCatalog::Member::default_variances.
std::optional<std::array<double, 2>> find_default_variances(const Sensor& sensor, double u_rated);

// Validates and converts `sensor` with the values of `update`, which has the same component, in place of its own.
Reading convert_update(const Sensor& sensor, double u_rated, const SensorUpdate& update, UnlistedValues unlisted_values,
                       ViolationList& violations);

// The same for an update without sigmas, whose absent values are NaN. Sets those that are given in `reading`. Requires
// member.has_default_variances.
void convert_measured_values(const FrameCatalog::Member& member, const std::array<double, 2>& values, Reading& reading);

// The same for a per-phase calculation, in per unit of one phase. A symmetric sensor has only the first reading, which
// is its balanced one. `update` may be null, for the sensor's own values.
std::array<Reading, kPhaseCount> convert_phase_update(const Sensor& sensor, double u_rated, const SensorUpdate* update,
                                                      UnlistedValues unlisted_values, ViolationList& violations);

}  // namespace gridse::grid
