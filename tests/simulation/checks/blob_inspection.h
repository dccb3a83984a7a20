#pragma once

// Reads the stores' disks directly, without a message and without advancing the time.

#include "simulation/context.h"

namespace gridse::simulation {

// Returns std::nullopt if the copy is absent or does not match its digest.
std::optional<std::string> read_intact_blob(protocol::MemoryBlobDisk& disk, const protocol::BlobReference& reference);

// The blobs that acknowledged records refer to.
class AcknowledgedBlobs {
 public:
  explicit AcknowledgedBlobs(Context& context) : context_(context) {}

  // Returns the content. Checks that a majority of the blob's stores, all on different machines and a minority in each
  // site, has written it.
  const std::string& add_blob(const protocol::BlobReference& reference);

  // Describes a copy that is absent or corrupt now.
  [[nodiscard]] std::optional<std::string> find_missing_copy() const;

 private:
  Context& context_;
  // By serialized reference.
  std::map<std::string, protocol::Blob> blobs_;
};

}  // namespace gridse::simulation
