#pragma once

// Which entries of a CalibrationIndex apply to a plan.

#include "grid/plan.h"
#include "protocol/records.pb.h"

namespace gridse::protocol {

// Returns the entry of `plan`, with only feeder_ids and tie_ids.
CalibrationIndex::Entry make_entry(const grid::FeederPlan& plan);

// The entry takes its feeders from the others, and replaces those that have none left.
void insert_entry(const CalibrationIndex::Entry& entry, CalibrationIndex& index);

std::uint64_t count_findings(const CalibrationIndex& index);

// Returns the proposals of the feeders of `plan`, and of those from which switching may have moved elements to it,
// oldest first.
std::vector<BlobReference> select_proposals(const CalibrationIndex& index, const grid::FeederPlan& plan);

}  // namespace gridse::protocol
