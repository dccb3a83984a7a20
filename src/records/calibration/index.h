#pragma once

// The entries of a CalibrationIndex, and how a round replaces them.

#include <set>

#include "cluster/schema/messages.pb.h"
#include "common/digest.h"
#include "grid/plan_view.h"

namespace gridse::protocol {

// Returns the entry of `plan`, with only feeder_ids and tie_ids.
CalibrationIndex::Entry make_entry(const grid::PlanView& plan);

// Appends the entry of `report`, which takes its feeders from the others, and replaces those that it covers.
void insert_entry(const CalibrationReport& report, CalibrationIndex& index);

// Keeps the entries whose proposals have one of `used_digests`, and returns whether it removed any.
bool remove_unused_entries(const std::set<Digest>& used_digests, CalibrationIndex& index);

// It includes the findings that a newer entry has replaced, if an entry is not current.
std::uint64_t count_findings(const CalibrationIndex& index);

// Returns the ascending indices of the entries of the feeders of `plan`, and of those whose ties are now inside it.
std::vector<int> list_nearby_entries(const CalibrationIndex& index, const grid::PlanView& plan);

}  // namespace gridse::protocol
