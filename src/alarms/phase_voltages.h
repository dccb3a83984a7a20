#pragma once

// Relates the voltage sensors of a per-phase plan to the values that the limits apply to.

#include <bitset>

#include "results/service_voltages.h"

namespace gridse::alarms {

using results::compute_phase_voltages;
using results::NodeValue;

struct MeasuredPhases {
  // The entries of PhaseVoltages::magnitudes whose mean the reading is. A reading to ground shows no line voltage.
  std::bitset<grid::kPhaseCount> phases;
  double rated_reading = 1;  // the channel's reading when they are 1 pu
};

MeasuredPhases find_measured_phases(const grid::ZonePlan& plan, const grid::PlanSensor& sensor);

}  // namespace gridse::alarms
