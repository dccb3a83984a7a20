#pragma once

// The estimator of one plan under one calibration. It is compiled by the first task that needs it, so that a backup
// holds only the plan (journal/worker-cost.md). All methods are thread-safe.

#include <atomic>
#include <map>
#include <mutex>

#include "records/calibration/proposals.h"

namespace gridse::protocol {

// The decoded plans of a group's feeders, or of one feeder.
struct DecodedPlan {
  explicit DecodedPlan(grid::FeederPlan plan);
  explicit DecodedPlan(std::span<const std::shared_ptr<const DecodedPlan>> feeders);

  // Returns those of `causes` that name an element of the plan. Both are ascending by key.
  [[nodiscard]] std::vector<grid::KeptCause> select_causes(std::span<const grid::KeptCause> causes) const;

  std::vector<std::shared_ptr<const grid::FeederPlan>> members;
  // Per member, the IDs that a cause can name, ascending. New causes delay a snapshot by a search of every plan.
  std::vector<std::shared_ptr<const std::vector<Id>>> element_ids;
  grid::PlanView view;
};

using EstimatorPointer = std::shared_ptr<const estimation::GroupEstimator>;
// Each keeps its estimator alive.
using WarmUpPasses = std::vector<std::pair<EstimatorPointer, std::shared_ptr<const estimation::GroupPass>>>;

// The compiled feeders that are in use, so that a switch or a calibration compiles only those that it changes.
class FeederRegistry {
 public:
  // Returns the estimator of a plan that equals `plan`, and whether it is new.
  std::pair<EstimatorPointer, bool> find_or_compile(const std::shared_ptr<const grid::FeederPlan>& plan);
  void erase_expired_entries();

 private:
  std::mutex mutex_;
  // By feeder ID.
  std::multimap<Id, EstimatorPointer::weak_type> estimators_;
};

class LazyEstimator {
 public:
  LazyEstimator(std::shared_ptr<FeederRegistry> registry, std::shared_ptr<const DecodedPlan> plan,
                SelectedProposals selected)
      : registry_(std::move(registry)), plan_(std::move(plan)), selected_(std::move(selected)) {}

  // Without the calibration.
  [[nodiscard]] const grid::PlanView& get_plan() const { return plan_->view; }
  [[nodiscard]] std::span<const std::shared_ptr<const grid::FeederPlan>> get_feeder_plans() const {
    return plan_->members;
  }

  // These two can take as long as a pass.
  EstimatorPointer get_or_compile();
  // Also runs each new feeder on readings of no load. That computes its zones' elimination orders, which the
  // first snapshot would otherwise wait for. Returns those passes.
  WarmUpPasses compile_and_warm_up();

  // Frees the estimator at the `limit`-th call since its last use, and then returns true.
  bool release_if_idle(int limit);
  void record_use() { idle_count_ = 0; }

 private:
  // Returns the feeders that the registry lacked. Requires `mutex_`.
  std::vector<EstimatorPointer> compile_plan();

  std::shared_ptr<FeederRegistry> registry_;
  std::shared_ptr<const DecodedPlan> plan_;
  SelectedProposals selected_;
  std::atomic_int idle_count_ = 0;
  // Guards the next two.
  std::mutex mutex_;
  std::vector<EstimatorPointer> members_;
  EstimatorPointer estimator_;
};

}  // namespace gridse::protocol
