#pragma once

#include "synthetic/generator/grid_builder.h"
#include "synthetic/generator/options.h"

namespace gridse::synthetic {

struct Tie {
  Index line = 0;
  Index from_node = 0;
  Index to_node = 0;
};

// Adds open and closed ties between adjacent feeders of each substation, and between neighboring substations.
std::vector<Tie> add_ties(const GeneratorOptions& options, GridBuilder& builder);

}  // namespace gridse::synthetic
