#pragma once

// Holds the statuses and taps of one model at consecutive topology versions, and derives the activation of the next
// model from them. The areas plan each version themselves (area_planner.h). Its methods run in compute tasks, one at a
// time.

#include <deque>

#include "records/model/area_planner.h"
#include "records/model/model_history.h"

namespace gridse::protocol {

// As by grid::find_changed_streams.
using ChangedStreams = std::map<std::string, std::vector<Id>>;

// Returns the sensor catalogs of both models. Unless `mapping` changes an ID, it omits those that both have.
std::vector<BlobReference> list_changed_catalogs(const Directory& previous, const Directory& next,
                                                 const grid::ElementMapping& mapping);
// `contents` has those catalogs.
ChangedStreams find_changed_streams(const Directory& previous, const Directory& next,
                                    const grid::ElementMapping& mapping, const ModelContents& contents);

// What the activation of a model needs besides its TopologyPlanner.
struct ActivationSources {
  // With all parts.
  ModelParts parts;
  ChangedStreams changed_streams;
};

// What a model takes over from the previous one.
struct RetainedStates {
  // A change from the states of its file.
  grid::TopologyChange change;
  SwitchStates switch_states;
};

class TopologyPlanner {
 public:
  explicit TopologyPlanner(const ModelParts& parts)
      : model_(parts.get_model()), directory_(parts.get_directory()), states_(parts.decode_elements()) {}

  [[nodiscard]] const Model& get_model() const { return model_; }
  [[nodiscard]] const std::shared_ptr<const Directory>& get_directory() const { return directory_; }

  // Throws InputError for an invalid change. That does not depend on the states, so it may run during any other method.
  grid::TopologyChange validate_update(std::string_view update_json) const {
    return states_.get_table().parse_change(update_json);
  }
  [[nodiscard]] bool has_element(Id id) const { return states_.get_table().find_state(id).has_value(); }
  [[nodiscard]] bool has_three_legs(Id id) const {
    const std::optional<grid::ElementChange> state = states_.get_table().find_state(id);
    return state && state->component == grid::Component::kThreeWindingTransformer;
  }

  // `update_json` leads from the model's file to `version`. Here and below, an update may be empty.
  void set_first_version(TopologyVersion version, std::string_view update_json);
  void add_next_version(std::string_view update_json);
  // Keeps at least the last version.
  void discard_versions_before(TopologyVersion version);

  // Returns AreaConditions.states of each area, or none if `version` has been discarded.
  std::vector<std::string> list_area_states(TopologyVersion version);

  // Whether a version after `version`, which must not precede the first, has set a state of one of `ids`.
  [[nodiscard]] bool has_later_change(std::span<const Id> ids, TopologyVersion version) const;
  // Returns those from the last version of `previous`, whose SwitchTable has `switch_states`. `restored_update_json`
  // applies to the elements that `previous` lacks, and to the taps that no change after `restored_version` has set.
  // That version must not precede the first one of `previous`.
  [[nodiscard]] RetainedStates compute_retained_states(TopologyPlanner& previous, SwitchStates switch_states,
                                                       const grid::Renumbering& renumbering,
                                                       std::string_view restored_update_json,
                                                       TopologyVersion restored_version) const;
  // Returns the ModelActivation of this model, and then the result of plan_network.
  [[nodiscard]] std::vector<Blob> plan_activation(const ActivationSources& sources, const RetainedStates& retained,
                                                  const ModelActivation& previous_activation, ModelHistory history,
                                                  const NetworkLayout& stored_layout,
                                                  const LayoutOptions& options) const;

  // Returns the blob for TopologyRecord.checkpoint of the last version.
  Blob make_checkpoint(const SwitchStates& switch_states, const std::vector<std::string>& stores);

 private:
  [[nodiscard]] TopologyVersion get_last_version() const { return first_version_ + std::ssize(steps_); }
  [[nodiscard]] grid::TopologyChange parse_update(std::string_view update_json) const;
  void seek_version(TopologyVersion version);

  Model model_;
  std::shared_ptr<const Directory> directory_;
  grid::ElementStates states_;
  TopologyVersion first_version_ = 0;
  // That of `states_`.
  TopologyVersion state_version_ = 0;
  // One between each two versions. It leads away from `state_version_`.
  std::deque<grid::TopologyChange> steps_;
  // By transformer ID: the last version that has set its tap_pos, even to the same position.
  std::map<Id, TopologyVersion> tap_change_versions_;
  // By element ID: the last version that has set any of its states.
  std::map<Id, TopologyVersion> change_versions_;
};

}  // namespace gridse::protocol
