#pragma once

// Compares the fall of a line's power with the changes of the other powers at its busbar. Unlike an estimate, that
// needs no prior of the unmetered loads there (docs/alarms.md#lost-readings).

#include "calibration/case_solver.h"

namespace gridse::alarms {

// Other loads change by less within the age of a reference, and a wrong ratio is larger.
inline constexpr double kSteepFallShare = 0.2;

// Whether the power that `sensor_id` measures in a line has fallen steeply, and the unmetered loads of its busbar would
// have had to rise by most of that. False unless both cases have a power reading of each transformer that supplies it,
// and the same closed branches in the sensor's feeder.
bool is_fall_unbalanced(const calibration::Case& earlier, const calibration::Case& later, Id sensor_id);

}  // namespace gridse::alarms
