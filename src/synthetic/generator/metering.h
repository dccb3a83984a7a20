#pragma once

#include "synthetic/generator/grid_builder.h"
#include "synthetic/generator/options.h"

namespace gridse::synthetic {

// Adds the sensors, grouped by component, and their streams. Each stream lies within one substation's area.
//
// Every load and generator has a power sensor and every substation a phasor unit, so the network is observable in any
// switch state. Each attribute that a sensor measures has the placeholder value 0.
void add_sensors(const GeneratorOptions& options, GridBuilder& builder);

}  // namespace gridse::synthetic
