#pragma once

// Holds the network at one topology version and turns it into plan and layout blobs. Its methods run in compute tasks,
// one at a time.

#include "grid/model_transition.h"
#include "grid/planning/incremental_planner.h"
#include "protocol/coordinator/layout_writer.h"

namespace gridse::protocol {

// Returns the blobs that a planner is built from.
std::vector<BlobReference> list_planner_blobs(const Model& model);

class TopologyPlanner {
 public:
  using Stores = std::vector<NodeDescription>;

  // `contents` are those of list_planner_blobs.
  TopologyPlanner(Model model, std::span<const std::string_view> contents);
  // `model_blobs` are those of make_model_blobs.
  explicit TopologyPlanner(std::span<const Blob> model_blobs);

  [[nodiscard]] const Model& get_model() const { return model_; }
  // Advances to the next version in the log.
  void apply_recorded_change(std::string_view update_json);

  // Returns the blobs that `stored_layout` lacks. The last is the LayoutIndex.
  [[nodiscard]] std::vector<Blob> plan_network(const NetworkLayout& stored_layout, const Stores& stores) const;
  // The same for the network with one more change, which is then undone. `stored_layout` must be that of the current
  // version. Throws InputError for an invalid change.
  std::vector<Blob> plan_change(std::string_view update_json, const NetworkLayout& stored_layout, const Stores& stores);
  // The same for this model with the states that it retains from `previous`, preceded by the ModelActivation.
  std::vector<Blob> plan_activation(const TopologyPlanner& previous, const ModelActivation& previous_activation,
                                    const NetworkLayout& stored_layout, const Stores& stores);
  // Returns the blob for TopologyRecord.checkpoint of the current version.
  [[nodiscard]] Blob make_checkpoint(const Stores& stores) const;

 private:
  // By substation ID.
  using FeederGroups = std::map<Id, std::set<Id>>;

  void add_to_groups(std::span<const Id> feeder_ids, FeederGroups& groups) const;
  [[nodiscard]] grid::StreamSensors list_stream_sensors() const;

  Model model_;
  std::shared_ptr<const Directory> directory_;
  grid::IncrementalPlanner planner_;
};

}  // namespace gridse::protocol
