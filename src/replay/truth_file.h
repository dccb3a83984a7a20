#pragma once

#include "grid/network.h"

namespace gridse::replay {

// Returns the per-unit voltages of a PGM sym_output dataset, by scenario and node index. Throws InputError unless the
// dataset has `scenario_count` scenarios, each with u_pu and u_angle for every node of `network`.
std::vector<std::vector<Complex>> parse_true_voltages(std::string_view json, const grid::Network& network,
                                                      std::size_t scenario_count);

}  // namespace gridse::replay
