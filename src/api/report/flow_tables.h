#pragma once

#include "api/report/selected_zone.h"
#include "wire/report.h"

namespace gridse::api {

// Returns the tables `branches`, `three_winding_transformers`, `injections` and `appliances`, each ascending by ID,
// with the values of results/flows.h.
std::vector<Table> make_flow_tables(const std::vector<SelectedZone>& zones, const protocol::EstimateFilter& filter);

}  // namespace gridse::api
