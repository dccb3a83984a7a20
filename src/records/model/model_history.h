#pragma once

// The stored mappings between the element IDs of a cluster's models (journal/element-mapping.md). Each activation has
// those of the earlier ones too, so that one blob translates what any recent model's IDs refer to.

#include "cluster/cluster.h"
#include "cluster/schema/records.pb.h"
#include "grid/element_matching.h"

namespace gridse::protocol {

using StoredRenumbering = google::protobuf::RepeatedPtrField<RenumberedRange>;

StoredRenumbering encode_renumbering(const grid::Renumbering& renumbering);
grid::Renumbering decode_renumbering(const StoredRenumbering& stored);
RemovedElements encode_removed_elements(const grid::RemovedElements& elements);
grid::RemovedElements decode_removed_elements(const RemovedElements& stored);

grid::ElementMapping decode_mapping(const ModelHistory::Step& step);
// Returns the history of the model of `model_version`, which `matching` relates to the newest model of `history`.
ModelHistory append_matching(ModelHistory history, TopologyVersion model_version, const Digest& previous_digest,
                             const grid::ElementMatching& matching);
// `later` begins with the newest model of `earlier`. The result has no size limit.
ModelHistory join_histories(ModelHistory earlier, const ModelHistory& later);

// `activation` is that of `record`. The history of the initial model, or of one that a release up to 0.4.0 has
// activated, begins with that model.
ModelHistory get_model_history(const ModelActivation& activation, const TopologyRecord& record);
// Omits a step that changes no ID, and the oldest steps beyond a size limit.
void append_step(ModelHistory::Step step, ModelHistory& history);

// The mappings to one model from all others of a history.
class ModelMappings {
 public:
  // `history` and `activation` are those of `newest`, which is at least `target_version`.
  ModelMappings(const ModelHistory& history, const TopologyRecord& newest, TopologyVersion target_version);
  ModelMappings(const ModelActivation& activation, const TopologyRecord& newest, TopologyVersion target_version)
      : ModelMappings(get_model_history(activation, newest), newest, target_version) {}

  // Returns the one from the model of `version`. Returns nullptr unless it is from the first of the history to the
  // newest.
  [[nodiscard]] const grid::ElementMapping* find_mapping(TopologyVersion version) const;
  // Like find_mapping, for a version that a client has named. Throws InputError instead of returning nullptr.
  [[nodiscard]] const grid::ElementMapping& get_named_mapping(TopologyVersion version) const;
  [[nodiscard]] std::span<const grid::ElementMapping> get_earlier_mappings() const {
    return std::span(mappings_).first(target_index_);
  }
  [[nodiscard]] std::span<const grid::ElementMapping> get_later_mappings() const {
    return std::span(mappings_).subspan(target_index_ + 1);
  }
  [[nodiscard]] TopologyVersion get_newest_model_version() const { return newest_model_version_; }

 private:
  TopologyVersion newest_model_version_;
  // Both by numbering, which lasts from one step to the next.
  std::vector<TopologyVersion> first_versions_;
  std::vector<grid::ElementMapping> mappings_;
  std::size_t target_index_ = 0;
};

}  // namespace gridse::protocol
