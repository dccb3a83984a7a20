#pragma once

// A worker's compiled plans. A switch or a new calibration compiles only the feeders that it changes.

#include "records/calibration/selection.h"
#include "records/plan_cache.h"

namespace gridse::protocol {

class EstimatorCache {
 public:
  using Pointer = std::shared_ptr<const estimation::GroupEstimator>;

  // `on_load` runs whenever a lookup that returned nothing should be repeated.
  EstimatorCache(Environment& environment, BlobClient& blobs, const Callback& on_load);

  // `calibration` and `causes` are those of a ToleranceRecord, or empty. Returns nullptr while it is loading or
  // compiling.
  Pointer find_or_load(const BlobReference& plan, const BlobReference& calibration, const BlobReference& causes = {});
  // Requires that find_or_load has just returned an estimator without causes.
  [[nodiscard]] const ProposalSelection& get_selection(const BlobReference& plan,
                                                       const BlobReference& calibration) const {
    return selections_.at({plan.digest(), calibration.digest(), ""}).result;
  }
  void evict_idle_entries();

 private:
  // The decoded plans of a group's feeders, or of one feeder.
  struct GroupPlan {
    explicit GroupPlan(grid::FeederPlan plan)
        : members{std::make_shared<const grid::FeederPlan>(std::move(plan))}, view(*members.front()) {}
    explicit GroupPlan(std::span<const std::shared_ptr<const GroupPlan>> feeders);

    std::vector<std::shared_ptr<const grid::FeederPlan>> members;
    grid::PlanView view;
  };

  struct CompiledPlan {
    // Null while the plan is compiling.
    Pointer estimator;
    std::vector<Pointer> members;
  };

  struct Selection {
    // Until it has set `result`.
    std::optional<ProposalSelector> selector;
    ProposalSelection result;
    std::vector<grid::KeptCause> causes;  // of the plan's elements
    // Set with `result`, and shared by the calibrations that select the same proposals and causes for the plan.
    std::shared_ptr<CompiledPlan> compiled;
    Duration last_use_time{};
  };

  // Returns std::nullopt while a candidate is loading.
  std::optional<ProposalSelection> select_when_loaded(ProposalSelector& selector);
  std::shared_ptr<CompiledPlan> find_or_compile(const Digest& plan_digest, const std::shared_ptr<const GroupPlan>& plan,
                                                const Selection& selection);
  // Takes each feeder from `candidates` if one has its calibrated plan.
  static CompiledPlan compile_plan(const GroupPlan& plan, const SelectedProposals& selected,
                                   const std::vector<Pointer>& candidates);

  Environment& environment_;
  Callback on_load_;
  PlanCache<GroupPlan> plans_;
  BlobCache<CalibrationIndex> indices_;
  BlobCache<Proposals> proposals_;
  BlobCache<Proposals> causes_;
  // By the digests of the plan, the calibration and the causes.
  std::map<std::array<Digest, 3>, Selection> selections_;
  // The members of all CompiledPlans, by feeder ID.
  std::map<Id, std::vector<Pointer::weak_type>> compiled_feeders_;
};

}  // namespace gridse::protocol
