#pragma once

#include "api/report/report.h"
#include "grid/network.h"

namespace gridse::api {

// Describes what activating `next` changes, as the schema ModelDifference of docs/openapi.yaml. `current` has the
// states of its topology version. The measured values of a network file are not compared, because no estimate uses
// them.
Json compare_models(grid::Network current, grid::Network next);

}  // namespace gridse::api
