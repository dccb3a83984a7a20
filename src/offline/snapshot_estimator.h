#pragma once

// Estimates snapshots of one network in this process, with the cluster's planner and estimator.

#include "calibration/calibration.h"
#include "conductors/conductor_network.h"
#include "estimation/network_estimator.h"
#include "grid/freeze_detector.h"
#include "grid/planning/planner.h"
#include "grid/scenario.h"
#include "grid/step_detector.h"

namespace gridse::offline {

struct SolverOptions {
  grid::PlannerOptions planner;
  // With several, the plans and the estimate are those of a cluster that has these areas.
  grid::AreaSubstations areas;
  estimation::EstimatorOptions estimator;
  unsigned thread_count = 1;
  // Repeats the pass until it reaches the centralized optimum.
  bool converge = false;
};

// One zone's part of a SnapshotEstimate.
struct ZoneEstimate {
  const grid::PlannedFeeder& feeder;
  const grid::ZonePlan& plan;
  const estimation::ZoneResult& result;
  std::span<const grid::Reading> readings;
};

struct SnapshotEstimate {
  grid::NetworkPlan plan;
  // Both have one entry per feeder of `plan`.
  std::vector<std::vector<grid::Reading>> readings;
  std::vector<estimation::FeederResult> results;
  // Empty for plain weighted least squares.
  std::optional<grid::Tolerances> tolerances;
  // Only of a per-phase estimate. It has the estimate's states until the next topology change.
  std::shared_ptr<const conductors::ConductorNetwork> conductor_network;

  // Returns views into this estimate, in ascending feeder ID and then zone ID.
  [[nodiscard]] std::vector<ZoneEstimate> list_zones() const;
};

class SnapshotEstimator {
 public:
  // `network` is validated, and must outlive the estimator.
  SnapshotEstimator(const grid::Network& network, const SolverOptions& options);

  // `change` is relative to the network as loaded, and replaces the previous change.
  void set_topology(const grid::TopologyChange& change, const grid::ElementIndex& index);

  void set_calibration(calibration::Calibration calibration);
  // Replaces the starting values of the tolerances that the network does not fix.
  void set_tolerances(const grid::Tolerances& tolerances);

  // `readings` is from grid::compute_snapshot_readings. Consecutive calls are
  // consecutive snapshots, which reveal frozen values and steps. The tolerances are learned from every call for the
  // next one. The first call has no earlier one to learn from, so it repeats its pass until they have settled.
  [[nodiscard]] SnapshotEstimate estimate_snapshot(std::vector<grid::Reading> readings);

  [[nodiscard]] const grid::NetworkPlan& get_plan() const { return plan_; }

 private:
  static std::vector<grid::StepSensor> list_step_sensors(const grid::NetworkPlan& plan);

  grid::NetworkPlan expand_plan() const;
  void update_plans();
  void mark_steps(std::span<grid::Reading> readings);

  const grid::Network* loaded_network_;
  SolverOptions options_;
  grid::Planner planner_;
  calibration::Calibration calibration_;
  // By the planner's plan of each feeder.
  std::map<std::shared_ptr<const grid::FeederPlan>, std::shared_ptr<const grid::FeederPlan>> calibrated_plans_;
  std::shared_ptr<conductors::ConductorNetwork> conductor_network_;
  grid::NetworkPlan plan_;  // with calibration_, or expanded to conductors
  estimation::NetworkEstimator estimator_;
  estimation::ToleranceLearner learner_;
  grid::FreezeDetector freeze_detector_;
  grid::StepDetector step_detector_;
  std::vector<grid::StepSensor> step_sensors_ = list_step_sensors(plan_);
  std::int64_t snapshot_count_ = 0;
  grid::Tolerances tolerances_;
  int round_limit_ = estimation::ToleranceLearner::kRoundLimit;
  grid::TopologyChange change_;
  grid::TopologyChange inverse_change_;
  // The loaded network with change_ applied. It is copied at the first change.
  std::optional<grid::Network> changed_network_;
};

}  // namespace gridse::offline
