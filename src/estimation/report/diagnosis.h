#pragma once

#include "estimation/report/zone_report.h"

namespace gridse::estimation {

// Returns for each of `zones` why its error bars cannot be trusted: a contradiction that no fault of the error model
// has absorbed. A wrong flow moves the voltages of the whole feeder, wherever the evidence for it is. An entry of
// `suspicions` that is set stands.
std::vector<std::optional<Suspicion>> diagnose_feeder(const FeederTree& tree, std::span<const ZoneSolution> zones,
                                                      const PassSettings& settings,
                                                      std::vector<std::optional<Suspicion>> suspicions);

}  // namespace gridse::estimation
