#pragma once

// The voltages of the sources in a study. The estimate of an island without a phasor has angles relative to its own
// source, so its angle toward another island is unknown.

#include "study/base_case.h"

namespace gridse::study {

// Gives each source that stays connected its estimated voltage. Where `circuit` joins sources whose angles the
// estimate does not relate, they differ as their u_ref_angle does. Returns one sentence for each such source.
std::vector<std::string> set_source_voltages(const BaseCase& base, power_flow::Circuit& circuit);

}  // namespace gridse::study
