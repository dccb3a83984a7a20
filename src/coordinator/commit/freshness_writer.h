#pragma once

// Prepares the ZoneFreshness that each commit writes, so that the next estimate does not depend on this one's blobs.

#include "cluster/cluster.h"
#include "records/layout_cache.h"

namespace gridse::protocol {

class FreshnessWriter {
 public:
  // Keeps that of an estimate that may be committed. `listed_zones` are those that are not fresh.
  void add_proposal(const Publication& publication, const NetworkLayout& layout,
                    const google::protobuf::RepeatedPtrField<StaleZone>& listed_zones);
  // Returns the writes that belong in the commit of a proposal. That commit must fail unless `previous` is the newest
  // publication.
  [[nodiscard]] std::vector<PutOperation> make_freshness_writes(const Publication& previous,
                                                                const Publication& publication) const;

 private:
  // Encoded FreshnessParts, by snapshot ID and manifest digest.
  std::map<std::pair<SnapshotId, Digest>, std::vector<std::string>> proposals_;
};

}  // namespace gridse::protocol
