#pragma once

// Prepares a user's network for simulation.

#include "synthetic/generator/grid_generator.h"

namespace gridse::synthetic {

// Returns options.network as one region. A network without sensors gets those of options.metering, whose IDs follow
// from the IDs of the measured elements. Throws InputError if a power flow lacks a parameter.
RegionGrid prepare_given_network(const GeneratorOptions& options);

}  // namespace gridse::synthetic
