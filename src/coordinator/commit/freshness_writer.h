#pragma once

// Prepares the ZoneFreshness that each commit writes, so that the next estimate does not depend on this one's blobs.

#include "cluster/cluster.h"
#include "cluster/schema/messages.pb.h"
#include "records/layout_cache.h"

namespace gridse::protocol {

class FreshnessWriter {
 public:
  // Keeps that of an estimate that may be committed. It visits only the zones of the areas that have a new layout, or a
  // zone that is not fresh.
  void add_proposal(const Publication& publication, const NetworkLayout& layout, const RangeCertificate& certificate);
  // Returns the writes that belong in the commit of a proposal. That commit must fail unless `previous` is the newest
  // publication.
  [[nodiscard]] std::vector<PutOperation> make_freshness_writes(const Publication& previous,
                                                                const Publication& publication) const;

 private:
  // An encoded FreshnessPart.
  using Part = std::shared_ptr<const std::string>;

  // By snapshot ID and manifest digest.
  std::map<std::pair<SnapshotId, Digest>, std::vector<Part>> proposals_;
  // By index: the last part in which all zones were fresh, after the digests of its layouts.
  std::map<std::size_t, std::pair<std::string, Part>> fresh_parts_;
};

}  // namespace gridse::protocol
