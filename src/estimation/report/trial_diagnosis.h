#pragma once

#include "estimation/feeder_step.h"
#include "estimation/report/feeder_evidence.h"

namespace gridse::estimation {

// Whether so many adjacent measurements were rejected that a wrong model is more likely than as many sensor faults.
bool has_rejection_cluster(const FeederEvidence& evidence);

// Names the tap, or the branch of a loop inside the feeder, whose change makes the feeder's readings fit. This solves
// the feeder for each hypothesis, so call it only for a feeder whose rejections have no plain explanation.
std::optional<Suspicion> find_model_error_by_trial(const FeederModel& model, const FeederPass& pass,
                                                   const FeederEvidence& evidence);

}  // namespace gridse::estimation
