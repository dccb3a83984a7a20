#pragma once

// Changes a circuit so that the voltages and currents of a base case solve it exactly.

#include "study/base_case.h"

namespace gridse::study {

// Whether the element with this range has other statuses in `circuit` than in `base_circuit`.
bool is_switched(const power_flow::Circuit& base_circuit, const power_flow::Circuit& circuit,
                 const power_flow::ElementRange& range);

// `circuit` is that of the base case's network in another switching state. An element keeps its error unless the
// statuses of its terminals differ. Each change is linear, so it turns and vanishes with the voltage.
void add_model_errors(const BaseCase& base, power_flow::Circuit& circuit);

}  // namespace gridse::study
