#pragma once

// Finds the voltages that a set of readings cannot determine, from the structure of the equations alone. It shares no
// code with the estimator's rank analysis, whose result it checks (journal/hit-rule.md).
//
// Each node is one unknown. A voltage reading, a flow reading, a link, and a node whose appliances all have a reading
// are one equation each. A node is undetermined if some maximum matching of nodes to equations omits it. Every
// simplification counts too many equations: a magnitude counts as a phasor, and dependent equations as independent.

#include "grid/topology_change.h"

namespace gridse::replay {

// `change` is relative to `network`, and `has_reading` is by sensor index. The result is by node index.
std::vector<bool> find_undetermined_nodes(const grid::Network& network, const grid::ElementIndex& index,
                                          const grid::TopologyChange& change, const std::vector<bool>& has_reading);

}  // namespace gridse::replay
