#pragma once

// Recomputes each published estimate in one process, from the frames that the source sent and the changes that the
// operator sent. Only labels are taken from the publication: the topology version, the stale zones, and the digests of
// the frames that each feeder used.

#include "estimation/group_estimator.h"
#include "grid/planning/planner.h"
#include "simulation/checks/blob_inspection.h"
#include "simulation/history.h"

namespace gridse::simulation {

class EstimateChecker {
 public:
  EstimateChecker(Context& context, const History& history, AcknowledgedBlobs& blobs)
      : context_(context), history_(history), blobs_(blobs) {}

  // Both are called in the order of the logs.
  void add_version(const protocol::TopologyRecord& record);
  ExpectedEstimate check_publication(const protocol::Publication& publication);
  protocol::CalibrationIndex read_calibration(const protocol::TopologyRecord& record);

 private:
  using FeederPass = std::shared_ptr<const estimation::GroupPass>;

  struct Recomputation {
    protocol::Manifest manifest;
    ExpectedEstimate estimate;
    std::vector<protocol::FeederManifest> feeders;
    // By stream.
    std::map<Index, Digest> frame_digests;
  };

  // Checks that the layout and its plans are durable, and do not expire before `snapshot_id`.
  void add_layout(const protocol::BlobReference& layout, SnapshotId snapshot_id);
  void activate_model(const Model& model);
  // Sets the feeder's entry of `recomputation.estimate` to the published result. Returns nullptr if it has no shard.
  FeederPass repeat_upward_pass(int feeder_index, Recomputation& recomputation);
  std::vector<grid::Reading> collect_sent_readings(const grid::PlannedFeeder& feeder,
                                                   const protocol::FeederInputs& inputs, Recomputation& recomputation);
  void check_downward_pass(const std::vector<FeederPass>& passes, const Recomputation& recomputation);
  void check_gap_labels(const Recomputation& recomputation);
  auto get_blob_reader() { return std::bind_front(&AcknowledgedBlobs::add_blob, &blobs_); }
  // Returns one entry per substation.
  grid::NetworkPlan group_substations(const grid::NetworkPlan& plan);
  const estimation::GroupEstimator& get_estimator(const grid::PlannedFeeder& feeder, TopologyVersion version);

  Context& context_;
  const History& history_;
  AcknowledgedBlobs& blobs_;
  grid::Network network_ = context_.models.front().network;
  grid::PlannerOptions planner_options_{.target_zone_size = context_.scenario.zone_size};
  // With the states of its file.
  grid::Network model_network_ = network_;
  grid::Planner planner_{network_, planner_options_};
  std::map<TopologyVersion, grid::Network> networks_;
  std::map<TopologyVersion, grid::NetworkPlan> plans_;
  // By plan, and the digests of the calibration and the kept causes.
  std::map<std::tuple<std::shared_ptr<const grid::FeederPlan>, Digest, Digest>,
           std::shared_ptr<const estimation::GroupEstimator>>
      estimators_;
  std::map<TopologyVersion, SnapshotId> first_expiry_ids_;
  // By zone ID.
  std::map<Id, SnapshotId> last_fresh_ids_;
};

}  // namespace gridse::simulation
