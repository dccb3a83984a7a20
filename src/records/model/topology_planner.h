#pragma once

// Holds the network at consecutive topology versions of one model, and turns any of them into plan and layout blobs.
// Its methods run in compute tasks, one at a time.

#include <deque>

#include "grid/model_transition.h"
#include "grid/planning/incremental_planner.h"
#include "records/model/layout_writer.h"

namespace gridse::protocol {

// Returns the blobs that a planner is built from.
std::vector<BlobReference> list_planner_blobs(const Model& model);

class TopologyPlanner {
 public:
  // `contents` are those of list_planner_blobs.
  TopologyPlanner(Model model, std::span<const std::string_view> contents);
  // `model_blobs` are those of make_model_blobs.
  explicit TopologyPlanner(std::span<const Blob> model_blobs);

  [[nodiscard]] const Model& get_model() const { return model_; }
  // Throws InputError for an invalid change. That does not depend on the states, so it may run during any other method.
  void validate_update(std::string_view update_json) const { std::ignore = planner_.parse_change(update_json); }

  [[nodiscard]] bool has_element(Id id) const { return planner_.find_element(id).has_value(); }

  // `update_json` leads from the model's file to `version`. Here and below, an update may be empty.
  void set_first_version(TopologyVersion version, std::string_view update_json);
  void add_next_version(std::string_view update_json);
  // Keeps at least the last version.
  void discard_versions_before(TopologyVersion version);

  // Returns the blobs of the current feeders that `stored_layout` lacks. The last is the LayoutIndex.
  [[nodiscard]] std::vector<Blob> plan_network(const NetworkLayout& stored_layout, const LayoutOptions& options) const;
  // The same for `version`. `stored_layout` must be that of `stored_version`, which is not later. If the two versions
  // are equal, it renews one area.
  std::vector<Blob> plan_version(TopologyVersion version, TopologyVersion stored_version,
                                 const NetworkLayout& stored_layout, const LayoutOptions& options);
  // Sets the SwitchTable of the last version, which the activation of the next model inherits.
  void set_switch_states(SwitchStates states) { switch_states_ = std::move(states); }
  // The same as plan_network for this model with the states that it retains from the last version of `previous`,
  // preceded by the ModelActivation. `restored_update_json` applies to the elements that `previous` lacks, and to the
  // taps that no change after `restored_version` has set. That version must not precede the first one of `previous`.
  std::vector<Blob> plan_activation(TopologyPlanner& previous, const ModelActivation& previous_activation,
                                    const grid::Renumbering& renumbering, std::string_view restored_update_json,
                                    TopologyVersion restored_version, const NetworkLayout& stored_layout,
                                    const LayoutOptions& options);
  // The same with `states`, a change from this model's file, instead of any state of `previous`.
  std::vector<Blob> plan_activation_with_states(const TopologyPlanner& previous,
                                                const ModelActivation& previous_activation,
                                                const grid::TopologyChange& states, const NetworkLayout& stored_layout,
                                                const LayoutOptions& options);
  // Returns the blob for TopologyRecord.checkpoint of the last version.
  Blob make_checkpoint(const SwitchStates& switch_states, const std::vector<std::string>& stores);

 private:
  [[nodiscard]] TopologyVersion get_last_version() const { return first_version_ + std::ssize(steps_); }
  // Sets the states of `planner_`, without updating its feeders.
  void seek_version(TopologyVersion version);
  // Returns the feeders whose plans may differ from those of `feeder_version_`.
  std::vector<Id> update_feeders_to(TopologyVersion version);
  void add_to_groups(std::span<const Id> feeder_ids, FeederGroups& groups) const;
  // Omits the switches that have another value in `planner_`. Those that it lacks stay, for a rollback.
  [[nodiscard]] SwitchStates inherit_switch_states(SwitchStates states) const;
  [[nodiscard]] grid::StreamSensors list_stream_sensors() const;

  Model model_;
  std::shared_ptr<const Directory> directory_;
  grid::IncrementalPlanner planner_;
  TopologyVersion first_version_ = 0;
  // That of the states of `planner_`, and that of its feeders.
  TopologyVersion state_version_ = 0;
  TopologyVersion feeder_version_ = 0;
  // One between each two versions. It leads away from `state_version_`.
  std::deque<grid::TopologyChange> steps_;
  // By transformer ID: the last version that has set its tap_pos, even to the same position.
  std::map<Id, TopologyVersion> tap_change_versions_;
  SwitchStates switch_states_;
};

}  // namespace gridse::protocol
