#pragma once

// Loads network models, and the network of any topology version.

#include "grid/network.h"
#include "grid/planning/element_states.h"
#include "reader/blob_loader.h"
#include "reader/log_follower.h"
#include "records/model/compiled_model.h"
#include "records/model/model_history.h"
#include "records/model/model_parts.h"

namespace gridse::protocol {

// What the network of one topology version is built from.
struct NetworkSources {
  // Slow, so it belongs in a task.
  [[nodiscard]] grid::Network build_network() const;

  std::shared_ptr<const std::string> model_json;
  // The states of a checkpoint or of the activation, then each later change. Any of them may be empty.
  std::vector<std::string> updates;
};

// `updates` are those of NetworkSources.
void apply_updates(const std::vector<std::string>& updates, const grid::ElementIndex& index, grid::Network& network);

// The same as NetworkSources for the states of one topology version, and for its plans.
struct PlannerSources {
  [[nodiscard]] ModelParts decode_parts() const;
  [[nodiscard]] grid::ElementStates build_states(const ModelParts& parts) const;

  std::shared_ptr<const Model> model;
  std::shared_ptr<const Directory> directory;
  // By digest.
  std::map<Digest, std::shared_ptr<const std::string>> chunks;
  std::vector<std::string> updates;
};

class NetworkLoader {
 public:
  NetworkLoader(Environment& environment, BlobClient& blobs, TaskQueue& tasks, LogFollower& log);

  Future<std::shared_ptr<const Model>> load_model_record(const TopologyRecord& record) {
    return models_.load_blob(record.model());
  }
  // Returns the network file as it was activated.
  Future<std::shared_ptr<const std::string>> load_model(const TopologyRecord& record);
  Future<NetworkSources> load_sources(const TopologyRecord& record);
  // Without `includes_parts`, only the states can be built.
  Future<PlannerSources> load_planner_sources(const TopologyRecord& record, bool includes_parts);
  // Returns the versions that activated a model, the initial one included, newest first. The list ends after `limit`
  // entries, or with the model of `first_snapshot_id`, or where a restored backup lacked a version. An activation that
  // it lacked has no request_id, author or time, and a later base_layout of its model. The first is the model of
  // `last_version`, or the newest.
  Future<std::vector<TopologyRecord>> read_activations(std::size_t limit, SnapshotId first_snapshot_id = 0,
                                                       std::optional<TopologyVersion> last_version = std::nullopt);
  // The initial model has an empty one.
  Future<std::shared_ptr<const ModelActivation>> load_activation(const TopologyRecord& record);
  // Returns a history of the model of `record` that begins with the model of `first_version`, or earlier. Releases up
  // to 0.4.0 stored none, so each of their activations in between takes the time to parse and match two files, once.
  Future<ModelHistory> load_history(TopologyVersion first_version, const TopologyRecord& record);
  // Returns the mapping from the model of `source_version` to that of `record`, by load_history.
  Future<grid::ElementMapping> load_mapping(TopologyVersion source_version, const TopologyRecord& record);
  Future<std::vector<std::string>> load_updates(const TopologyRecord& record);
  // Returns a version up to that of `record`, and its states. That is its checkpoint if that is available, or else the
  // activation.
  Future<std::pair<TopologyVersion, StateCheckpoint>> load_start_state(const TopologyRecord& record);

 private:
  // `history` is that of `previous`. Returns that of `next`.
  Future<ModelHistory> match_model_files(const TopologyRecord& previous, const TopologyRecord& next,
                                         const ModelHistory& history);
  Future<std::vector<TopologyRecord>> append_activations(std::vector<TopologyRecord> records,
                                                         std::optional<TopologyVersion> version, std::size_t limit,
                                                         SnapshotId first_snapshot_id);

  LogFollower& log_;
  TaskQueue& tasks_;
  BlobLoader<Model> models_;
  BlobLoader<std::string> chunks_;
  BlobLoader<ModelActivation> activations_;
  BlobLoader<StateCheckpoint> checkpoints_;
  // The results of match_model_files, by the next model's version.
  std::map<TopologyVersion, ModelHistory> matched_histories_;
};

}  // namespace gridse::protocol
