#pragma once

// The models that a read of a time range crosses, and how their element IDs relate to those of its request.

#include "reader/reader.h"

namespace gridse::protocol {

// Says which model's IDs a request and its response have.
struct IdConvention {
  // If false, each row has the IDs of the model of its time.
  bool follows_elements = true;
  // Empty for the newest model.
  std::optional<TopologyVersion> model_version;
};

struct ModelRange {
  // Returns the mapping from the model of `version` to that of the request.
  [[nodiscard]] const grid::ElementMapping& get_mapping(TopologyVersion version) const;

  // Newest first, as from NetworkLoader::read_activations.
  std::vector<TopologyRecord> activations;
  // It covers `activations` and the model of the request. It has no steps unless the read follows elements.
  ModelHistory history;
  std::shared_ptr<const ModelMappings> mappings;
};

// Covers the models from that of `first_snapshot_id` to the newest. Fails with InputError if `convention` names a later
// one.
Future<ModelRange> load_model_range(Reader& reader, SnapshotId first_snapshot_id, const IdConvention& convention);

}  // namespace gridse::protocol
