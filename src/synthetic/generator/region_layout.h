#pragma once

#include "synthetic/generator/grid_builder.h"
#include "synthetic/generator/options.h"

namespace gridse::synthetic {

// Adds round(40,000 * scale) nodes: substations joined by a meshed 110 kV grid with its infeeds, and radial feeders.
void add_region(const GeneratorOptions& options, GridBuilder& builder);

}  // namespace gridse::synthetic
