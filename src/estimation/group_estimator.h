#pragma once

// The steps that a worker runs on one plan, which has one feeder or a group of feeders (grid/plan.h):
//
//   estimate_zones -> solve_substation -> apply_correction
//
// Each feeder has its own FeederEstimator. The factors of a group are then reduced to one, on the buses that the group
// shares with other plans. A plan with one feeder gives the bits of its FeederEstimator.

#include <unordered_set>

#include "estimation/feeder_estimator.h"
#include "grid/plan_view.h"

namespace gridse::estimation {

class PartitionCache;
struct GroupPass;

class GroupEstimator {
 public:
  // `plan` has one feeder.
  explicit GroupEstimator(std::shared_ptr<const grid::FeederPlan> plan, const EstimatorOptions& options = {});
  // Shares the compiled state of `members`, which have one feeder each and are ascending by its ID.
  explicit GroupEstimator(std::span<const std::shared_ptr<const GroupEstimator>> members);

  // These have the contracts of FeederEstimator's methods.
  [[nodiscard]] const grid::PlanView& get_plan() const { return plan_; }
  [[nodiscard]] std::shared_ptr<const GroupPass> estimate_zones(std::span<const grid::Reading> readings,
                                                                const grid::Tolerances& tolerances,
                                                                std::span<const Id> stale_zone_ids = {},
                                                                const ZoneCallback& before_zone = {}) const;
  [[nodiscard]] FeederResult apply_correction(const GroupPass& pass, const Correction& correction) const;

  // The steps of those two, for a caller that schedules the feeders. `readings` are the whole group's.
  [[nodiscard]] std::shared_ptr<const FeederPass> estimate_feeder(std::size_t index,
                                                                  std::span<const grid::Reading> readings,
                                                                  const grid::Tolerances& tolerances,
                                                                  std::span<const Id> stale_zone_ids,
                                                                  const ZoneCallback& before_zone) const;
  [[nodiscard]] std::shared_ptr<const GroupPass> join_passes(
      std::vector<std::shared_ptr<const FeederPass>> feeders) const;
  [[nodiscard]] FeederResult correct_feeder(std::size_t index, const GroupPass& pass,
                                            const Correction& correction) const;

  [[nodiscard]] std::size_t get_feeder_count() const { return feeders_.size(); }
  [[nodiscard]] const grid::FeederPlan& get_feeder_plan(std::size_t index) const {
    return feeders_[index].estimator.get_plan();
  }
  [[nodiscard]] std::span<const grid::Reading> select_readings(std::size_t index,
                                                               std::span<const grid::Reading> readings) const {
    return readings.subspan(feeders_[index].first_sensor, feeders_[index].estimator.get_sensor_count());
  }
  [[nodiscard]] bool is_group() const { return feeders_.size() > 1; }
  // Includes every bus that another plan holds.
  [[nodiscard]] const std::unordered_set<Id>& get_border_ids() const { return border_ids_; }

 private:
  struct Feeder {
    FeederEstimator estimator;

    std::size_t first_sensor = 0;
  };

  std::vector<Feeder> feeders_;
  grid::PlanView plan_{feeders_.front().estimator.get_plan()};
  std::size_t sensor_count_ = 0;
  std::unordered_set<Id> border_ids_;
  std::shared_ptr<PartitionCache> partitions_;
};

const BorderFactor& get_border_factor(const GroupPass& pass);
// Returns one correction per feeder.
std::vector<Correction> expand_correction(const GroupPass& pass, Correction correction);
// Takes one result per feeder.
FeederResult join_results(std::vector<FeederResult> results);

}  // namespace gridse::estimation
