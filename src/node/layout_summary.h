#pragma once

// What `gridse init` and `gridse reconfigure` tell the operator about a layout.

#include "node/config.h"

namespace gridse::node {

// Returns a sentence on the losses that a valid layout survives.
std::string describe_tolerance(const ClusterConfig& config);

// Returns the expected disk space of the stores on `machine`, per day and for the retention, or nothing if it has none.
std::optional<std::string> describe_store_size(const ClusterConfig& config, const std::string& machine,
                                               std::size_t bus_count);

}  // namespace gridse::node
