#pragma once

// The ranges of estimates and aggregates whose loss an operator has accepted.

#include "cluster/key_value.h"
#include "cluster/schema/records.pb.h"

namespace gridse::protocol {

// Followed by the first snapshot ID of a range, "-" and the last. The value is empty.
inline constexpr const char* kAcceptedLossKeyPrefix = "gridse/accepted-loss/";
SnapshotRange parse_accepted_loss(const KeyValue& entry);

// Returns the loss that includes both times, or nullptr.
const SnapshotRange* find_loss(const std::vector<SnapshotRange>& losses, std::int64_t first_ms, std::int64_t last_ms);

}  // namespace gridse::protocol
