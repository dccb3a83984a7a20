#pragma once

// Visits the unexpired blobs that a checkpoint reaches. It finds references by reflection, through the `content_type`
// option of cluster/schema/records.proto.

#include <functional>
#include <optional>
#include <stdexcept>
#include <vector>

#include "records/checkpoint.h"

namespace gridse::backup {

using protocol::Blob;
using protocol::BlobReference;
using protocol::Checkpoint;

struct TypedReference {
  BlobReference reference;
  // Null if the blob is not a message.
  const google::protobuf::Descriptor* type = nullptr;
  // If the blob belongs to a block of aggregates or alarms, the times of that block. Its snapshot_id is its expiry.
  std::optional<protocol::SnapshotRange> block_range;
};

inline bool is_permanent(const BlobReference& reference) {
  return reference.snapshot_id() == protocol::kPermanentSnapshotId;
}

struct MissingBlobs {
  void add_blob(const BlobReference& reference);
  [[nodiscard]] std::string format_message() const;

  // The blobs that only these reach are unknown.
  std::uint64_t blob_count = 0;
  std::uint64_t permanent_count = 0;
  // Of those that are not permanent.
  std::optional<protocol::SnapshotId> first_snapshot_id;
  protocol::SnapshotId last_snapshot_id = 0;
};

struct MissingBlobError : std::runtime_error {
  MissingBlobError(const MissingBlobs& blobs, std::string_view consequence);
};

struct BlobVisitor {
  // Returns those of the blobs that it has, in any order.
  std::function<std::vector<Blob>(const std::vector<BlobReference>&)> read_blobs;
  // Receives each blob after all blobs that it reaches, and possibly more than once.
  std::function<void(std::vector<Blob>)> visit_blobs;
  // Receives each blob that is not returned, or has a wrong digest, before a blob that reaches it is visited.
  std::function<void(const TypedReference&)> handle_missing_blob;
  // True to omit the blob and not follow its references.
  std::function<bool(const TypedReference&)> should_skip = [](const TypedReference&) { return false; };
};

// Returns the keys of `checkpoint` that start with `prefix`, ascending.
std::vector<protocol::KeyValue> list_entries(const Checkpoint& checkpoint, std::string_view prefix);

protocol::SnapshotId get_first_retained_id(const Checkpoint& checkpoint);

// Visits older snapshots first. Also starts from `additional_roots`.
void traverse_blobs(const Checkpoint& checkpoint, const BlobVisitor& visitor,
                    const std::vector<TypedReference>& additional_roots = {});
// The same for `roots` alone.
void traverse_references(const std::vector<TypedReference>& roots, const BlobVisitor& visitor,
                         protocol::SnapshotId first_retained_id);

// Returns nullptr for an empty `name`. Throws std::logic_error for an unknown one.
const google::protobuf::Descriptor* find_content_type(const std::string& name);
// Throws std::logic_error if the BlobReference `field` has no valid `content_type`.
const google::protobuf::Descriptor* get_content_type(const google::protobuf::FieldDescriptor& field);

}  // namespace gridse::backup
