#pragma once

#include "synthetic/generator/regions.h"

namespace gridse::synthetic {

// Adds region.node_count nodes: substations joined by a meshed 110 kV grid with its infeeds, and radial feeders.
void add_region(const Region& region, GridBuilder& builder);

}  // namespace gridse::synthetic
