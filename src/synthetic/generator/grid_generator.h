#pragma once

#include "synthetic/generator/options.h"
#include "synthetic/generator/switching.h"

namespace gridse::synthetic {

struct SyntheticGrid {
  // Holds the nominal powers, and sensors with placeholder values.
  grid::Network network;
  std::vector<SwitchingOperation> switching_operations;
};

// Requires options.scale in [kMinScale, kMaxScale].
SyntheticGrid generate_grid(const GeneratorOptions& options);

}  // namespace gridse::synthetic
