#pragma once

// Builds the planner of a stored network model in the background, so that switching continues under the active model.
// It works on one model at a time.

#include "coordinator/coordinator_context.h"
#include "records/model/topology_planner.h"

namespace gridse::protocol {

class ModelLoader {
 public:
  explicit ModelLoader(CoordinatorContext& context) : context_(context), scope_(context.environment) {}

  // Discards any other model. Schedules the coordinator's trigger when the load ends.
  // With the `previous` model's directory, and the `mapping` from it, it also loads the ActivationSources.
  void start_loading(const BlobReference& model, std::shared_ptr<const Directory> previous = nullptr,
                     grid::ElementMapping mapping = {});
  void discard_model();

  // Whether `model` is loading or loaded.
  [[nodiscard]] bool has_model(const BlobReference& model) const { return model.digest() == digest_; }
  // Returns a planner with the states of the model's file, or nullptr unless `model` is loaded. Throws InputError if
  // the model is invalid.
  [[nodiscard]] std::shared_ptr<TopologyPlanner> find_planner(const BlobReference& model) const;
  // Requires a result of find_planner.
  [[nodiscard]] std::shared_ptr<const ActivationSources> get_activation_sources() const {
    return result_.value().sources;
  }
  // Whether `model` is loaded, and the other nodes have the time to load it and its plans before the next snapshot.
  // That is so directly after a commit, and during most of a long period.
  [[nodiscard]] bool is_ready_for_activation(const BlobReference& model) const;

 private:
  struct LoadResult {
    std::shared_ptr<TopologyPlanner> planner;
    std::shared_ptr<const ActivationSources> sources;
    // Set instead of the others.
    std::string error;
  };

  // Discards the model if a blob is unavailable.
  void read_blobs(std::vector<BlobReference> references, std::function<void(ModelContents)> callback);
  void read_parts(const Model& model, const std::shared_ptr<const Directory>& directory,
                  const std::shared_ptr<const Directory>& previous, const grid::ElementMapping& mapping);
  void set_result(LoadResult result);

  CoordinatorContext& context_;
  CancellationScope scope_;
  Digest digest_;
  std::optional<LoadResult> result_;
  SnapshotId decided_id_at_load_ = 0;
};

}  // namespace gridse::protocol
