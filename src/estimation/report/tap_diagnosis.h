#pragma once

#include "estimation/report/feeder_evidence.h"

namespace gridse::estimation {

// Names a transformer whose two sides' voltage residuals, rejected ones included, differ by a few tap steps. In a
// feeder that is not otherwise suspect, the estimate has absorbed none of the error, so the steps must be a whole
// number.
std::optional<Suspicion> find_wrong_tap(const FeederEvidence& evidence, bool is_suspect);

}  // namespace gridse::estimation
