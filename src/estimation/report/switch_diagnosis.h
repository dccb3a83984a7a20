#pragma once

// Names the switch whose reported state is the likely cause of a feeder's residuals.

#include "estimation/report/feeder_evidence.h"

namespace gridse::estimation {

// Whether a reading contradicts a reported switch state by itself. Without such a reading or a rejection, neither
// find_closed_switch nor find_wrong_energization finds anything.
bool contradicts_switch_state(const grid::ZonePlan& plan, std::span<const grid::Reading> readings);

// Reported open, but power leaves a bus at its end or its own sensor reads a flow.
std::optional<Suspicion> find_closed_switch(const FeederEvidence& evidence);

// A tie to another feeder that is reported closed, but carries much less in the feeder's own estimate than the
// reconciled one forces through it. Meaningful only if the feeder disagrees with the rest of the network.
std::optional<Suspicion> find_open_tie(const FeederEvidence& evidence, const BorderFactor& feeder_factor);

// A section that is reported energized but reads zero volts, or is reported dead but reads a voltage.
std::optional<Suspicion> find_wrong_energization(const FeederEvidence& evidence);

}  // namespace gridse::estimation
