#pragma once

// The durations that several parts of the protocol share. Those of a snapshot's stages are its Cutoffs (cluster.h).

#include "protocol/environment.h"

namespace gridse::protocol {

// Before an operation that has failed, or found its input missing, is tried again.
inline constexpr Duration kRetryDelay{10};
// Before an unanswered request is sent again.
inline constexpr Duration kResendDelay{100};
// Between checks of state whose change may come without a notice.
inline constexpr Duration kPollInterval{500};
// A peer or etcd that has not answered for this long counts as failed.
inline constexpr Duration kFailureTimeout{2000};
// Of blob transfers: one that a reader's request waits for, one in the background, and one of a model or its plans.
inline constexpr Duration kForegroundTransferTimeout{3000};
inline constexpr Duration kBackgroundTransferTimeout{10'000};
inline constexpr Duration kModelTransferTimeout{30'000};

}  // namespace gridse::protocol
