#pragma once

// The specified powers of loads and generators, by leg. In a balanced network, an appliance is one leg.

#include <boost/container/static_vector.hpp>
#include <span>

#include "grid/network.h"

namespace gridse::power_flow {

// In VA, in the appliance's own direction. They are NaN if it has no p_specified.
using LegPowers = boost::container::static_vector<Complex, grid::kPhaseCount>;

LegPowers list_leg_powers(const grid::Network& network, const grid::SymLoadOrGenerator& appliance);
LegPowers list_leg_powers(const grid::Network& network, const grid::AsymLoadOrGenerator& appliance);

// Throws an InputError that names a connected load or generator without finite specified powers.
void require_specified_powers(const grid::Network& network);

}  // namespace gridse::power_flow
