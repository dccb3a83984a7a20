#pragma once

// Grows one radial feeder: a medium-voltage tree that fills a sector around its substation, low-voltage grids below
// some of its nodes, and their loads and solar generators.

#include "synthetic/generator/grid_builder.h"
#include "synthetic/numerics/random.h"

namespace gridse::synthetic {

struct FeederSpecification {
  Index substation = 0;
  Index node_count = 0;   // exact
  bool is_urban = false;  // cables and a large low-voltage share, instead of overhead lines
  bool is_solar = false;  // generates more than it consumes
  double start_angle = 0, end_angle = 0;
  double radius_km = 0;
};

void add_feeder(const FeederSpecification& specification, Random& random, GridBuilder& builder);

}  // namespace gridse::synthetic
