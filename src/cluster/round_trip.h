#pragma once

// The durations that follow from the longest round trip between two nodes (journal/round-trip.md).

#include "cluster/cluster.h"

namespace gridse::protocol {

// The default of a cluster with sites. It covers control centres that are about 2,000 km of fibre apart.
inline constexpr Duration kDefaultSiteRoundTrip{40};
// A snapshot takes about seven in sequence.
inline constexpr Duration kMaxRoundTrip{100};

// To etcd's leader, and from there to a majority.
constexpr Duration compute_commit_duration(Duration round_trip) { return 2 * round_trip; }

// A candidate needs two round trips, and starts again at the timeout. A split vote costs one more timeout, and 70 ms
// causes spurious elections (journal/machine-failure.md).
constexpr Duration compute_election_timeout(Duration round_trip) { return std::max(Duration(100), round_trip * 5 / 2); }

// Moves the cutoffs before `commit` earlier, so that an incomplete estimate reaches its readers as soon as on a LAN.
constexpr Cutoffs allow_for_round_trip(Cutoffs cutoffs, Duration round_trip) {
  const Duration shift = std::min(compute_commit_duration(round_trip), cutoffs.inputs / 4);
  return {.inputs = cutoffs.inputs - shift, .factors = cutoffs.factors - shift, .commit = cutoffs.commit};
}

}  // namespace gridse::protocol
