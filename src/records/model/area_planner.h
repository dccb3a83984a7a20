#pragma once

// Turns the conditions of one area into its plans and its Layout. The result does not depend on earlier calls, so any
// node can take over an area (journal/planning-per-area.md). The methods run in compute tasks, one at a time.

#include "grid/planning/element_states.h"
#include "grid/planning/incremental_planner.h"
#include "records/layout_cache.h"
#include "records/model/layout_writer.h"
#include "records/model/model_parts.h"

namespace gridse::protocol {

class AreaPlanner {
 public:
  AreaPlanner(const ModelParts& parts, Index area)
      : directory_(parts.get_directory()), area_(area), planner_(parts.decode_part(area), parts.make_expander()) {}

  // Ignores `conditions.connectivity`. Returns the ascending IDs of the feeders whose plans may have changed.
  std::vector<Id> set_conditions(const AreaConditions& conditions);
  // With the connectivity, and with only that part of the supply that has an effect.
  [[nodiscard]] AreaConditions describe_conditions() const;
  [[nodiscard]] std::vector<Id> list_feeder_ids() const { return planner_.list_feeder_ids(); }
  [[nodiscard]] std::optional<StreamedFeeder> plan_feeder(Id feeder_id) const;

  // Plans every feeder under the current conditions.
  [[nodiscard]] PlannedArea plan_all_feeders(const StoredBlobs& stored, const LayoutOptions& options) const;
  // Plans only the feeders in which `conditions` differ from those of `stored`, a Layout of this area and model. A
  // renewal also replaces every blob that expires before `options.expiry_id`.
  PlannedArea plan_changes(const AreaConditions& conditions, const BlobReference& stored_reference,
                           const Layout& stored, bool is_renewal, const LayoutOptions& options);

 private:
  [[nodiscard]] FeederGroups group_feeders(std::span<const Id> feeder_ids) const;
  [[nodiscard]] PlannedArea write_layout(const Layout& base, const FeederGroups& groups, const StoredBlobs& stored,
                                         const LayoutOptions& options) const;

  std::shared_ptr<const Directory> directory_;
  Index area_;
  grid::IncrementalPlanner planner_;
  // Those of `planner_`.
  std::string states_;
  grid::TieSupply supply_;
};

// Returns the encoded supply of each area.
std::vector<std::string> resolve_supplies(std::span<const AreaConditions* const> areas);

// Returns the planner of each area, with the conditions that follow from `states`.
std::vector<std::unique_ptr<AreaPlanner>> make_area_planners(const ModelParts& parts, grid::ElementStates& states,
                                                             unsigned thread_count = 1);

// Plans all areas in one process. Returns the blobs that `stored`, of any model, lacks. The last is the LayoutIndex.
std::vector<Blob> plan_network(const ModelParts& parts, grid::ElementStates& states, const NetworkLayout& stored,
                               const LayoutOptions& options);

}  // namespace gridse::protocol
