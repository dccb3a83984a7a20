#pragma once

// Loads the feeders whose readings some values can depend on, in two snapshots.

#include <set>

#include "calibration/lost_readings.h"
#include "cluster/future.h"

namespace gridse::alarms {

// Returns the feeders that own the nodes in the last estimate up to `snapshot_id`, or none if that has expired. It may
// add those within `border_count` borders, which will be needed too.
using FeederLoader = std::function<protocol::Future<calibration::PublishedFeeders>(
    std::int64_t snapshot_id, std::set<Id> node_ids, int border_count)>;

// How far a scope extends around some nodes. The values are numbers of borders.
enum class Reach : std::uint8_t {
  kOwners,
  kNeighbors,  // within one border
  // Within two borders. It continues across each border without a measured flow in the later snapshot, and across all
  // while it has no measured voltage.
  kAll,
};

struct Scope {
  calibration::PublishedFeeders earlier;
  // These own the nodes of `earlier`.
  calibration::PublishedFeeders later;
};

// No further feeder is added to a scope of this size.
inline constexpr std::size_t kScopeNodeLimit = 20'000;

protocol::Future<Scope> load_scope(const FeederLoader& load_feeders, std::int64_t earlier_id, std::int64_t later_id,
                                   const std::set<Id>& node_ids, Reach reach);

std::size_t count_nodes(const calibration::PublishedFeeders& feeders);

}  // namespace gridse::alarms
