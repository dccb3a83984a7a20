#pragma once

// A checkpoint is the part of a backup that comes from etcd. Blobs are immutable, so a checkpoint and the blobs that it
// reaches are consistent however long they take to copy.

#include "cluster/future.h"
#include "cluster/record_codec.h"
#include "records/checkpoint.pb.h"
#include "records/log_reader.h"

namespace gridse::protocol {

// Raise it for each new key whose value refers to blobs, which an older `gridse backup` would silently not copy.
// Format 2 has the pages of the alarm log.
template <>
inline constexpr std::uint32_t kFormatVersionOf<Checkpoint> = 2;

// Includes every record that was acknowledged before the call.
Future<Checkpoint> read_checkpoint(Environment& environment);

// Writes the keys to etcd, the heads last, so that nodes see either an empty log or the complete one. A repeated call
// resumes. The result is false if the cluster has a log of another origin. Throws InputError for an invalid key.
Future<bool> restore_checkpoint(Environment& environment, const Checkpoint& checkpoint);

// The result is hexadecimal.
std::string compute_checkpoint_digest(Checkpoint checkpoint);

// The result is true if the cluster has no log, or one that was restored from the checkpoint with `checkpoint_digest`.
Future<bool> check_restorable(Environment& environment, const std::optional<std::string>& checkpoint_digest);

// Both throw InputError if the head is absent or malformed.
CommitEntry get_commit_head(const Checkpoint& checkpoint);
TopologyEntry get_topology_head(const Checkpoint& checkpoint);

}  // namespace gridse::protocol
