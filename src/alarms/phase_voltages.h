#pragma once

// Relates the voltage sensors of a per-phase plan to the values that the limits apply to.

#include "results/service_voltages.h"

namespace gridse::alarms {

using results::compute_phase_voltages;
using results::NodeValue;

// Returns the phase whose entry of PhaseVoltages::magnitudes the channel of a voltage sensor reads, if there is one.
std::optional<int> find_measured_phase(const grid::ZonePlan& plan, const grid::PlanSensor& sensor);

}  // namespace gridse::alarms
