#pragma once

// Visits the unexpired blobs that a checkpoint reaches. It finds references by reflection, through the `content_type`
// option of protocol/records.proto.

#include <functional>
#include <stdexcept>
#include <vector>

#include "protocol/checkpoint.h"

namespace gridse::backup {

using protocol::Blob;
using protocol::BlobReference;
using protocol::Checkpoint;

struct TypedReference {
  BlobReference reference;
  // Null if the blob is not a message.
  const google::protobuf::Descriptor* type = nullptr;
};

struct MissingBlobError : std::runtime_error {
  explicit MissingBlobError(const BlobReference& reference);

  protocol::SnapshotId snapshot_id;
};

struct BlobVisitor {
  // Returns those of the blobs that it has, in any order.
  std::function<std::vector<Blob>(const std::vector<BlobReference>&)> read_blobs;
  // Receives each blob after all blobs that it reaches, and possibly more than once.
  std::function<void(std::vector<Blob>)> visit_blobs;
  // True to omit the blob and not follow its references.
  std::function<bool(const TypedReference&)> should_skip = [](const TypedReference&) { return false; };
};

// Visits older snapshots first. Throws MissingBlobError if a blob is not returned, or has a wrong digest.
void traverse_blobs(const Checkpoint& checkpoint, const BlobVisitor& visitor);

// Throws std::logic_error if the BlobReference `field` has no valid `content_type`.
const google::protobuf::Descriptor* get_content_type(const google::protobuf::FieldDescriptor& field);

}  // namespace gridse::backup
