#pragma once

// Keeps a topology change from reaching another element than the one that its sender meant.

#include "grid/topology_change.h"
#include "records/model/model_history.h"

namespace gridse::protocol {

// Throws InputError unless each ID of `change` stands for the same element in the target model of `mappings` and in the
// sender's. That is the model of `named_version`, or any earlier one if that is 0.
void check_element_ids(const grid::TopologyChange& change, TopologyVersion named_version,
                       const ModelMappings& mappings);

}  // namespace gridse::protocol
