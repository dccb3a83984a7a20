#pragma once

// A worker's compiled plans. A new calibration compiles only the plans whose proposals it changes.

#include "protocol/calibration/proposals.h"
#include "protocol/plan_cache.h"

namespace gridse::protocol {

class EstimatorCache {
 public:
  using Pointer = std::shared_ptr<const estimation::GroupEstimator>;

  // `on_load` runs whenever a lookup that returned nothing should be repeated.
  EstimatorCache(Environment& environment, BlobClient& blobs, const Callback& on_load);

  // `calibration` is a ToleranceRecord.calibration, or empty. Returns nullptr while it is loading or compiling.
  Pointer find_or_load(const BlobReference& plan, const BlobReference& calibration);
  // Requires that find_or_load has just returned an estimator.
  [[nodiscard]] const SelectedProposals& get_proposals(const BlobReference& plan,
                                                       const BlobReference& calibration) const {
    return selections_.at({plan.digest(), calibration.digest()}).entry->proposals;
  }
  void evict_idle_entries();

 private:
  struct Entry {
    std::vector<BlobReference> references;
    // Set when the compilation starts.
    SelectedProposals proposals;
    Pointer estimator;
  };
  struct Selection {
    // Shared by the calibrations that select the same proposals for the plan.
    std::shared_ptr<Entry> entry;
    Duration last_use_time{};
  };

  std::shared_ptr<Entry> find_or_add_entry(const Digest& plan_digest, std::vector<BlobReference> references) const;
  void compile_when_loaded(const Pointer& uncalibrated, const std::shared_ptr<Entry>& entry);

  Environment& environment_;
  Callback on_load_;
  PlanCache<estimation::GroupEstimator> plans_;
  BlobCache<CalibrationIndex> indices_;
  BlobCache<Proposals> proposals_;
  // By the digests of the plan and the calibration.
  std::map<std::pair<Digest, Digest>, Selection> selections_;
};

}  // namespace gridse::protocol
