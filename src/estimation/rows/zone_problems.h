#pragma once

#include "estimation/rows/feeder_model.h"

namespace gridse::estimation {

// Returns one problem per zone: its circuit with the snapshot's readings, their tolerances, and the priors. The
// problems have no values yet, and share the terms of `model`.
std::vector<Problem> build_zone_problems(const std::shared_ptr<const FeederModel>& model,
                                         std::span<const grid::Reading> readings, const PassSettings& settings);

}  // namespace gridse::estimation
