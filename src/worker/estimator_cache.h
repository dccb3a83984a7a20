#pragma once

// A worker's plans, each with the proposals of a calibration that apply to it.

#include "records/calibration/selection.h"
#include "records/plan_cache.h"
#include "worker/lazy_estimator.h"

namespace gridse::protocol {

class EstimatorCache {
 public:
  using Pointer = std::shared_ptr<LazyEstimator>;
  static constexpr int kEvictionsPerIdleTimeout = 4;

  // `on_load` runs whenever a lookup that returned nothing should be repeated.
  EstimatorCache(Environment& environment, BlobClient& blobs, const Callback& on_load);

  // The last three are those of a ToleranceRecord, or empty. Returns nullptr while a blob is loading.
  Pointer find_or_load(const BlobReference& plan, ModelArea area, const BlobReference& calibration,
                       const BlobReference& causes, const BlobReference& priors);
  // Without causes, and with the assigned load priors.
  Pointer find_or_load(const BlobReference& plan, ModelArea area, const BlobReference& calibration) {
    return find_or_load(plan, area, calibration, {}, assigned_priors_);
  }
  void set_assigned_priors(const BlobReference& priors) { assigned_priors_ = priors; }
  // Requires that the second find_or_load has just returned an estimator.
  [[nodiscard]] const ProposalSelection& get_selection(const BlobReference& plan,
                                                       const BlobReference& calibration) const {
    return selections_.at({plan.digest(), calibration.digest(), "", assigned_priors_.digest()}).result;
  }
  // Compiles `estimator` in advance, and keeps it compiled. Returns false until then.
  bool precompile_estimator(const Pointer& estimator);
  // Until this call, precompile_estimator keeps its passes. The first snapshot then gets their pages from the
  // allocator, instead of taking a page fault for each.
  void release_warm_up_passes() { warm_up_passes_.reset(); }
  // Called kEvictionsPerIdleTimeout times per kCacheIdleTimeout.
  void evict_idle_entries();

 private:
  // Its steps are compute tasks, because a new calibration starts one for every plan, while a snapshot is in flight.
  struct ProposalSearch {
    // Null while a step is running, and once `result` is set.
    std::shared_ptr<ProposalSelector> selector;
    std::optional<ProposalSelection> result;
  };

  struct Selection {
    ProposalSelection result;
    std::vector<grid::KeptCause> causes;      // of the plan's elements
    std::shared_ptr<const Proposals> priors;  // may be null
    // Set with `result`, and shared by the calibrations that select the same proposals and causes for the plan.
    Pointer estimator;
    Duration last_use_time{};
  };

  const std::shared_ptr<ProposalSearch>& find_or_start_search(const std::pair<Digest, Digest>& key,
                                                              const std::shared_ptr<const CalibrationIndex>& index,
                                                              const std::shared_ptr<const DecodedPlan>& plan,
                                                              ModelArea area);
  // Starts the next step of `search`, unless one is running or a candidate is loading.
  void select_when_loaded(const std::shared_ptr<ProposalSearch>& search);
  Pointer find_or_add_estimator(const Digest& plan_digest, const std::shared_ptr<const DecodedPlan>& plan,
                                const Selection& selection);

  Environment& environment_;
  Callback on_load_;
  PlanCache<DecodedPlan> plans_;
  BlobCache<CalibrationIndex> indices_;
  BlobCache<Proposals> proposals_;
  BlobCache<Proposals> causes_;
  BlobCache<Proposals> priors_;
  BlobReference assigned_priors_;
  // By the digests of the plan, the calibration, the causes and the priors.
  std::map<std::array<Digest, 4>, Selection> selections_;
  // By the first two of those, while a Selection has them.
  std::map<std::pair<Digest, Digest>, std::shared_ptr<ProposalSearch>> searches_;
  std::shared_ptr<FeederRegistry> registry_ = std::make_shared<FeederRegistry>();
  // The arguments of precompile_estimator, each with whether its task has ended.
  std::map<Pointer, bool> precompiled_;
  std::optional<std::map<Pointer, WarmUpPasses>> warm_up_passes_{std::in_place};
};

}  // namespace gridse::protocol
