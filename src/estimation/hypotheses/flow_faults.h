#pragma once

// The sweeps may keep a flow reading that the table finds faulty, and widen the priors of the loads instead. The error
// bars of the currents must then cover the flows without that reading.

#include "estimation/hypotheses/table.h"
#include "estimation/report/zone_report.h"

namespace gridse::estimation {

// The flows under one probable fault of a flow sensor.
struct FlowAlternative {
  std::vector<float> currents;  // by vertex: the magnitude in the branch above it
  // The error bars cover this multiple of their shifts, for the uncertainty of the flow that the sensor measures.
  double shift_scale = 1;
};
using AlternativeCurrents = std::vector<FlowAlternative>;

// Also gives those of the feeder's borders to the variables of `problem`, which is that of the feeder's coordinator.
AlternativeCurrents describe_flow_faults(const FeederModel& model, const HypothesisTable& table,
                                         const Selection& selection, Problem& problem);

// Widens the standard deviations of the currents of `zone`. Both feeders at a border get the same one.
void cover_flow_faults(const FeederModel& model, const AlternativeCurrents& alternatives, ZoneSolution& zone);

}  // namespace gridse::estimation
