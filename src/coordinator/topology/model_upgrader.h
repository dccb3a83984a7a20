#pragma once

// The plans of a model that an earlier release compiled lack what the estimator needs. This class compiles its stored
// network file again, and requests the activation of the result, which retains every switch state.

#include "coordinator/topology/topology_writer.h"

namespace gridse::protocol {

class ModelUpgrader {
 public:
  ModelUpgrader(CoordinatorContext& context, TopologyWriter& writer) : context_(context), writer_(writer) {}

  void advance_upgrader();
  // Whether a snapshot with the current time would use a model that is being replaced.
  [[nodiscard]] bool is_upgrading() const { return is_upgrading_; }
  // Whether the snapshot's model is one that this class replaces. False until its topology record is loaded.
  [[nodiscard]] bool uses_outdated_model(SnapshotId undecided_snapshot_id) const;
  void fill_report(NodeReport& report) const;

 private:
  // After a timeout, the next call of advance_upgrader starts again.
  void read_blobs(std::vector<BlobReference> references, std::function<void(std::vector<std::string>)> callback);
  void read_network(const Model& model);
  void store_model(std::vector<Blob> blobs);
  void cancel_upgrade(std::string_view reason);
  [[nodiscard]] std::string describe_failure() const;

  CoordinatorContext& context_;
  TopologyWriter& writer_;
  // Of the model that is being replaced.
  TopologyVersion model_version_ = 0;
  // False before the start and after a timeout.
  bool has_attempt_ = false;
  // Those that the newest attempt avoids. A change starts another attempt, which need not wait for the timeout.
  std::set<std::string> unwritable_stores_;
  // Its model is durable.
  std::optional<TopologyRequest> request_;
  // Of the cancellation, or of a timeout since the last compilation.
  std::string failure_reason_;
  bool is_cancelled_ = false;
  bool is_upgrading_ = false;
};

}  // namespace gridse::protocol
