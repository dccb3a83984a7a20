#pragma once

#include "estimation/report/zone_report.h"
#include "estimation/rows/feeder_model.h"

namespace gridse::estimation {

// Returns the branch whose wrong state best explains the contradictions of a suspect feeder, if the readings single one
// out.
std::optional<Id> find_wrong_switch(const std::shared_ptr<const FeederModel>& model,
                                    std::span<const ZoneSolution> zones, std::span<const grid::Reading> readings,
                                    const PassSettings& settings);

}  // namespace gridse::estimation
