#pragma once

#include "grid/element_matching.h"
#include "grid/topology_change.h"
#include "wire/report.h"

namespace gridse::api {

// Describes what activating `next` changes, as the schema ModelDifference of docs/openapi.yaml. `current` has the
// states of its topology version. The measured values of a network file are not compared, because no estimate uses
// them. `restored` sets only elements that `current` lacks. `removed` are the elements that it has removed.
Json compare_models(grid::Network current, grid::Network next, const grid::TopologyChange& restored,
                    grid::RemovedElements removed = {});

}  // namespace gridse::api
