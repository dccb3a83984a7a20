#pragma once

#include "estimation/feeder_step.h"

namespace gridse::estimation {

// The way down through a feeder coordinator and its zones, with the checks that span zones.
FeederResult build_feeder_result(const FeederModel& model, const FeederPass& pass, const Correction& correction);

}  // namespace gridse::estimation
