#pragma once

// The entries of a CalibrationIndex, and how a round replaces them.

#include <set>

#include "cluster/schema/messages.pb.h"
#include "common/digest.h"
#include "grid/plan_view.h"

namespace gridse::protocol {

// Switching moves no element to another area, but an activation can.
struct ModelArea {
  std::int64_t model_version = 0;
  Index area = 0;
};

// Returns the entry of `plan`, with only feeder_ids and tie_ids.
CalibrationIndex::Entry make_entry(const grid::PlanView& plan);

// Appends the entry of `report`, which takes its feeders from the others, and replaces those that it covers.
void insert_entry(const CalibrationReport& report, ModelArea area, CalibrationIndex& index);

// Assigns `area` to the entries that `report` covers, unless they have areas in its model. Returns whether any changed.
bool locate_covered_entries(const CalibrationReport& report, ModelArea area, CalibrationIndex& index);

// Keeps the entries whose proposals have one of `used_digests`, and returns whether it removed any.
bool remove_unused_entries(const std::set<Digest>& used_digests, CalibrationIndex& index);

// Keeps the entries that may list an element of a plan in one of `areas`.
void keep_area_entries(std::int64_t model_version, const std::set<Index>& areas, CalibrationIndex& index);

// It includes the findings that a newer entry has replaced, if an entry is not current.
std::uint64_t count_findings(const CalibrationIndex& index);

// Ascending indices into the entries.
struct CandidateEntries {
  // Those of the plan's feeders, and those whose ties are now inside the plan.
  std::vector<int> nearby;
  // All that may list one of its elements. They include `nearby`.
  std::vector<int> all;
};

CandidateEntries list_candidate_entries(const CalibrationIndex& index, const grid::PlanView& plan, ModelArea area);

// Returns the indices of the entries with findings that are not current, and of all that may have replaced those.
std::set<int> list_overlapping_entries(const CalibrationIndex& index);

}  // namespace gridse::protocol
