#pragma once

// Tables about readings and reported states, ascending by ID. A stale zone contributes no rows, so each set also has
// the table `zones`.

#include "api/report/selected_zone.h"
#include "wire/report.h"

namespace gridse::api {

// Returns `rejected`, with one row per value that was removed as bad data, and `unchecked`.
std::vector<Table> make_sensor_tables(const std::vector<SelectedZone>& zones, const protocol::EstimateFilter& filter);

// Returns `rejected_states`, with one row per tap position or shunt status that the readings contradict.
std::vector<Table> make_state_tables(const std::vector<SelectedZone>& zones, const protocol::EstimateFilter& filter);

// Returns `readings`, with one row per value that the estimator used or rejected: its exact per-unit input.
std::vector<Table> make_input_tables(const std::vector<SelectedZone>& zones, const protocol::EstimateFilter& filter);

// Returns `frozen`, with one row per sensor whose value was left out because it had stopped changing.
std::vector<Table> make_frozen_tables(const std::vector<SelectedZone>& zones, const protocol::EstimateFilter& filter);

}  // namespace gridse::api
