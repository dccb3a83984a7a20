#pragma once

#include "estimation/report/zone_report.h"
#include "estimation/rows/feeder_tree.h"

namespace gridse::estimation {

// Returns the rejected taps and shunts of `zone`, one of `zones`, that no single faulty sensor would explain.
std::vector<RejectedState> find_rejected_states(const FeederTree& tree, std::span<const ZoneSolution> zones,
                                                const ZoneSolution& zone);

}  // namespace gridse::estimation
