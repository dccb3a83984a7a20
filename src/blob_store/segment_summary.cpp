#include "blob_store/segment_summary.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "cluster/stable_hash.h"

namespace gridse::protocol {
namespace {

using StoreNames = google::protobuf::RepeatedPtrField<std::string>;

// Returns the number of replica sets if `summary` has none with `stores`.
int find_replica_set_index(const SegmentSummary& summary, const StoreNames& stores) {
  const auto match = std::ranges::find_if(summary.replica_sets(), [&stores](const SegmentSummary::ReplicaSet& set) {
    return std::ranges::equal(set.stores(), stores);
  });
  return static_cast<int>(match - summary.replica_sets().begin());
}

std::uint64_t hash_reference(const BlobReference& reference) {
  return hash_bytes(reference.digest(), reference.snapshot_id());
}

}  // namespace

int get_bucket_index(const BlobReference& reference) {
  if (reference.snapshot_id() == kPermanentSnapshotId) {
    return static_cast<int>(hash_reference(reference) % kBucketCount);
  }
  const std::uint64_t offset_ms = static_cast<std::uint64_t>(reference.snapshot_id()) % kSegmentSpanMs;
  return static_cast<int>(offset_ms * kBucketCount / kSegmentSpanMs);
}

void add_to_summary(const BlobReference& reference, SegmentSummary& summary) {
  const int set_index = find_replica_set_index(summary, reference.stores());
  if (set_index == summary.replica_sets_size()) {
    SegmentSummary::ReplicaSet& set = *summary.add_replica_sets();
    *set.mutable_stores() = reference.stores();
    set.mutable_bucket_hashes()->Resize(kBucketCount, 0);
  }
  summary.mutable_replica_sets(set_index)->mutable_bucket_hashes()->at(get_bucket_index(reference)) +=
      hash_reference(reference);
}

SegmentSummary merge_buckets(SegmentSummary summary) {
  for (SegmentSummary::ReplicaSet& set : *summary.mutable_replica_sets()) {
    google::protobuf::RepeatedField<std::uint64_t> merged;
    merged.Add(std::reduce(set.bucket_hashes().begin(), set.bucket_hashes().end()));
    set.mutable_bucket_hashes()->Swap(&merged);
  }
  return summary;
}

std::vector<int> find_uncovered_buckets(const SegmentSummary& source, const SegmentSummary& target) {
  std::set<int> bucket_indices;
  for (const SegmentSummary::ReplicaSet& source_set : source.replica_sets()) {
    const int set_index = find_replica_set_index(target, source_set.stores());
    const SegmentSummary::ReplicaSet& target_set = set_index < target.replica_sets_size()
                                                       ? target.replica_sets(set_index)
                                                       : SegmentSummary::ReplicaSet::default_instance();
    const bool is_comparable = target_set.bucket_hashes_size() == source_set.bucket_hashes_size();
    for (int index = 0; index < source_set.bucket_hashes_size(); ++index) {
      const std::uint64_t hash = source_set.bucket_hashes(index);
      if (hash != 0 && (!is_comparable || hash != target_set.bucket_hashes(index))) {
        bucket_indices.insert(index);
      }
    }
  }
  return {bucket_indices.begin(), bucket_indices.end()};
}

}  // namespace gridse::protocol
