#pragma once

// Names the switch or tap whose reported state is the likely cause of a zone's residuals.

#include "estimation/report/zone_report.h"

namespace gridse::estimation {

// Reported open, but power leaves a bus at its end or its own sensor reads a flow.
std::optional<Suspicion> find_closed_switch(const ZoneSolution& solution);

// A tie to another feeder that is reported closed, but carries much less in the feeder's own estimate than the
// reconciled one forces through it. Meaningful only if the feeder disagrees with the rest of the network.
std::optional<Suspicion> find_open_tie(const ZoneSolution& solution, const BorderFactor& feeder_factor);

// A section that is reported energized but reads zero volts, or is reported dead but reads a voltage.
std::optional<Suspicion> find_wrong_energization(const ZoneSolution& solution);

// A transformer whose two sides' voltage residuals differ by about a whole number of tap steps.
std::optional<Suspicion> find_wrong_tap(const ZoneSolution& solution, const ZoneResult& result);

}  // namespace gridse::estimation
