#pragma once

// The interval and the retention that all gateways apply. They are in etcd, because an outdated copy of cluster.toml
// looks like an edit. A gateway records the values of its file at its start. One that keeps less than the recorded
// value needs the confirmation, unless it is the first change of the site's initial value.

#include "cluster/cluster.h"
#include "cluster/transaction.h"
#include "records/aggregates.pb.h"

namespace gridse::aggregates {

using protocol::AggregateSettings;
using protocol::Future;

// `entries` is the result of a read of kAggregateSettingsKey. Before the first record, returns those of `cluster`.
AggregateSettings decode_settings(const std::vector<protocol::KeyValue>& entries,
                                  const protocol::ClusterDescription& cluster);

// Returns `settings` with each value of `cluster` that may replace the recorded one.
AggregateSettings apply_own_settings(AggregateSettings settings, const protocol::ClusterDescription& cluster);

// Returns false if another gateway has changed the settings meanwhile.
Future<bool> record_own_settings(protocol::Environment& environment, const protocol::ClusterDescription& cluster);

// Returns the snapshot with which the aggregates of `time_ms` expire.
protocol::SnapshotId compute_expiry_id(const AggregateSettings& settings, std::int64_t time_ms);

}  // namespace gridse::aggregates
