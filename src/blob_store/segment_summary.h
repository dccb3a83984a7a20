#pragma once

// Hashes of the references in a segment, with which two stores find the parts in which they differ.
//
// A segment holds the blobs of ten minutes of snapshots, or the permanent ones. It is divided into buckets: by time, or
// by digest if it is permanent. The hash of a set of references is the sum of their hashes modulo 2^64, so it does not
// depend on the order of the writes. See journal/store-repair.md.

#include <cstdint>
#include <vector>

#include "cluster/schema/store.pb.h"

namespace gridse::protocol {

// The BlobReference.snapshot_id of blobs that never expire.
inline constexpr std::int64_t kPermanentSnapshotId = 0;

// The first snapshot ID of the segment's time range.
using SegmentId = std::int64_t;

inline constexpr std::int64_t kSegmentSpanMs = 600'000;
inline constexpr int kBucketCount = 256;

constexpr SegmentId get_segment_id(std::int64_t snapshot_id) { return snapshot_id - (snapshot_id % kSegmentSpanMs); }

inline constexpr SegmentId kPermanentSegmentId = get_segment_id(kPermanentSnapshotId);

int get_bucket_index(const BlobReference& reference);

void add_to_summary(const BlobReference& reference, SegmentSummary& summary);

// Returns `summary` with one bucket for the whole segment.
SegmentSummary merge_buckets(SegmentSummary summary);

// Returns the ascending indices of the buckets in which `source` may have a reference that `target` lacks.
std::vector<int> find_uncovered_buckets(const SegmentSummary& source, const SegmentSummary& target);

}  // namespace gridse::protocol
