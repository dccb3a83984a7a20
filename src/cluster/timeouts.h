#pragma once

// The durations that several parts of the protocol share. Those of a snapshot's stages are its Cutoffs (cluster.h).

#include "cluster/environment.h"

namespace gridse::protocol {

// Before an operation that has failed, or found its input missing, is tried again.
inline constexpr Duration kRetryDelay{10};
// Before the request to a silent peer also goes to another one.
inline constexpr Duration kHedgeDelay{25};
// Before an unanswered request is sent again: at first, and while the peer stays silent.
inline constexpr Duration kResendDelay{100};
inline constexpr Duration kRetryDelayLimit{200};
// Between checks of state whose change may come without a notice, and of such state that no snapshot waits for.
inline constexpr Duration kPollInterval{500};
inline constexpr Duration kSlowPollInterval{5000};
// Of a request for a node's status.
inline constexpr Duration kProbeTimeout{1000};
// A peer or etcd that has not answered for this long counts as failed.
inline constexpr Duration kFailureTimeout{2000};
inline constexpr Duration kHeartbeatInterval{100};
// Intervals are counted instead of timed, so that a node that was paused does not suspect its peers.
inline constexpr int kMissedHeartbeatLimit = kFailureTimeout / kHeartbeatInterval;
// After its last use, a cached value is kept this long.
inline constexpr Duration kCacheIdleTimeout{10'000};
// Of blob transfers: one that a reader's request waits for, one in the background, and one of a model or its plans.
inline constexpr Duration kForegroundTransferTimeout{3000};
inline constexpr Duration kBackgroundTransferTimeout{10'000};
inline constexpr Duration kModelTransferTimeout{30'000};

}  // namespace gridse::protocol
