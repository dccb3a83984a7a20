#pragma once

// What the failure of one machine would cost, given the machines of the active nodes.

#include <span>
#include <string>
#include <vector>

#include "protocol/cluster.h"

namespace gridse::protocol {

// Of the active nodes with `role`.
std::size_t count_machines(std::span<const NodeDescription> nodes, NodeRole role);
// Returns the number of machines that the replicas of `role` need. Each consensus node needs its own.
std::size_t get_required_machine_count(std::span<const NodeDescription> nodes, NodeRole role);

// Returns one sentence for each role whose replicas must share a machine. A role with fewer nodes than replicas, such
// as the one worker of `gridse up --workers 1`, only needs a machine per node.
std::vector<std::string> list_shared_machines(std::span<const NodeDescription> nodes);
// Throws InputError unless that list is empty.
void check_failure_domains(std::span<const NodeDescription> nodes);

}  // namespace gridse::protocol
