#pragma once

// Finds the readings that show a supply where the switch states imply none: in a de-energized section, or in an open
// branch. Such a section has no rows, so no hypothesis can describe it.

#include "estimation/report/zone_report.h"

namespace gridse::estimation {

// Adds what the neighbors need to `problems`, which are by zone and have not been solved.
void add_border_evidence(const FeederModel& model, std::span<const grid::Reading> readings,
                         std::span<Problem> problems);

// Returns one entry for each of `zones`. `loaded_open_branch_ids` are those of the whole network.
std::vector<std::optional<Suspicion>> check_energization(const FeederModel& model, std::span<const ZoneSolution> zones,
                                                         std::span<const Id> loaded_open_branch_ids);

// A backfed conductor has no rows either. In `result`, it gets the magnitude of its own voltmeter, or none.
void report_backfed_conductors(const ZoneSolution& zone, ZoneResult& result);

}  // namespace gridse::estimation
