#pragma once

// Derives the blobs of one topology version from those of a stored version, one substation at a time. Its work is
// proportional to the areas that change.

#include "grid/planning/incremental_planner.h"
#include "protocol/cluster.h"
#include "protocol/layout_cache.h"

namespace gridse::protocol {

// Returns the plans that workers run for the feeders of one substation, which are ascending by ID. In a network with
// several areas that is one plan for the whole group, unless it would occupy one worker for too long.
std::vector<grid::PlannedFeeder> group_feeders(std::vector<grid::PlannedFeeder> feeders, const Directory& directory);

class LayoutWriter {
 public:
  // Starts with the feeders of `stored`. It must outlive the writer.
  LayoutWriter(const NetworkLayout& stored, std::vector<NodeDescription> stores);

  // Starts a model without feeders. Blobs that `stored` has are still reused.
  void replace_model(const Model& model, std::shared_ptr<const Directory> directory);
  // Plans these feeders of the substation again, with the rest of their group. A feeder without buses is removed.
  void update_feeders(Id substation_id, std::set<Id> feeder_ids, const grid::IncrementalPlanner& planner);

  // Returns the blobs that `stored` lacks. The last is the LayoutIndex.
  std::vector<Blob> finish_layout();

 private:
  // By feeder ID.
  using AreaFeeders = std::map<Id, std::pair<FeederLayout, FeederContents>>;

  AreaFeeders& get_changed_area(Index area);
  BlobReference add_blob(std::string content, std::int64_t placement_key);

  const NetworkLayout& stored_;
  std::vector<NodeDescription> stores_;
  std::unordered_map<std::string_view, const BlobReference*> stored_references_;  // by digest
  std::shared_ptr<const Directory> directory_;
  LayoutIndex index_;
  std::map<Index, AreaFeeders> changed_areas_;
  std::vector<Blob> blobs_;
};

}  // namespace gridse::protocol
