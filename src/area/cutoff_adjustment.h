#pragma once

// Moves the input and factor cutoffs earlier on a cluster whose attempts would not end before the commit cutoff. The
// measurements are in the newest commit record, so all coordinators use the same cutoffs (journal/cutoffs.md).

#include "cluster/load_shedding.h"

namespace gridse::protocol {

// Sets record.attempt_durations_ms from those of `previous`, the record before it.
void record_attempt_duration(const CommitRecord& previous, const SnapshotLoad& load, CommitRecord& record);

// Return the measured duration of an attempt, without and with a margin, or 0 before the first.
Duration get_attempt_duration(const CommitRecord& head);
Duration compute_reserved_duration(const CommitRecord& head);

Cutoffs adjust_cutoffs(const Cutoffs& configured, const CommitRecord& head);
// The same with hardly any margin. They apply to frames that are not overdue yet, and to passes that make progress.
Cutoffs compute_latest_cutoffs(const Cutoffs& configured, const CommitRecord& head);

// Otherwise attempts of this duration move `cutoffs` earlier, if they are not at their earliest.
bool is_within_cutoffs(Duration attempt_duration, const Cutoffs& cutoffs);

}  // namespace gridse::protocol
