#pragma once

// Loads the feeders whose readings some values can depend on, in two snapshots.

#include <set>

#include "calibration/lost_readings.h"
#include "cluster/future.h"

namespace gridse::alarms {

// Returns the feeders of a published snapshot that own the nodes, and possibly others. It returns none if the snapshot
// has expired. Those within `border_count` borders will be needed too.
using FeederLoader = std::function<protocol::Future<calibration::PublishedFeeders>(
    std::int64_t snapshot_id, std::set<Id> node_ids, int border_count)>;

struct Scope {
  calibration::PublishedFeeders earlier;
  // These own the nodes of `earlier`.
  calibration::PublishedFeeders later;
};

// No further feeder is added to a scope of this size.
inline constexpr std::size_t kScopeNodeLimit = 20'000;

// The scope has the owners of `node_ids`, and all feeders within two borders. It continues across each border without a
// measured flow in the later snapshot, and across all while it has no measured voltage.
protocol::Future<Scope> load_scope(const FeederLoader& load_feeders, std::int64_t earlier_id, std::int64_t later_id,
                                   const std::set<Id>& node_ids);

}  // namespace gridse::alarms
