#pragma once

// The times of a calibration round that coordinators and workers agree on.

#include "cluster/cluster.h"

namespace gridse::protocol {

inline Duration get_sample_interval(const ClusterDescription& cluster) {
  return cluster.period * cluster.periods_per_calibration_sample;
}

inline Duration get_round_interval(const ClusterDescription& cluster) {
  return get_sample_interval(cluster) * cluster.samples_per_calibration_round;
}

// A feeder's primary has this long for its job, and then its twin.
inline Duration get_calibration_job_timeout(const ClusterDescription& cluster) {
  return get_round_interval(cluster) * 2 / 5;
}

// The snapshot with which the states of a round expire. They outlast the next round under any retention.
inline SnapshotId get_round_expiry_id(const ClusterDescription& cluster, SnapshotId snapshot_id) {
  return snapshot_id + (2 * get_round_interval(cluster).count());
}

}  // namespace gridse::protocol
