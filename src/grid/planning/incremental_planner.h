#pragma once

// Builds the plan of one feeder at a time, and names the feeders that a topology change affects. Its model is a whole
// network or the part of one area (model_division.h), and its plans equal those of Planner. It keeps no plan and no
// Network, and the time of a change does not depend on the size of the model.

#include <set>

#include "grid/planning/area_conditions.h"
#include "grid/planning/plan_expander.h"
#include "grid/planning/planning_model.h"
#include "grid/planning/topology.h"

namespace gridse::grid {

class IncrementalPlanner {
 public:
  // Without `expander`, a per-phase network has the plans between its nodes.
  explicit IncrementalPlanner(PlanningModel model, std::unique_ptr<PlanExpander> expander = nullptr);

  // The next three are cheap. Feeders and plans are out of date until update_feeders. A change must be valid.
  void apply_change(const TopologyChange& change);
  // Applies `change` to the states of the model, instead of the current ones.
  void replace_states(const TopologyChange& change);
  void set_supply(const TieSupply& supply);
  // Returns the ascending IDs of the feeders whose plans may have changed since the last call.
  std::vector<Id> update_feeders();

  [[nodiscard]] TieConnectivity describe_ties() const;
  // Ascending. Includes every feeder that has a plan.
  [[nodiscard]] std::vector<Id> list_feeder_ids() const;
  [[nodiscard]] std::optional<Id> find_substation_id(Id feeder_id) const {
    return topology_.feeders.find_substation_id(feeder_id);
  }
  // Returns std::nullopt if the feeder owns no bus.
  [[nodiscard]] std::optional<PlannedFeeder> plan_feeder(Id feeder_id) const;
  // Returns the streams with a sensor in `feeder`, ascending.
  [[nodiscard]] std::vector<Index> list_streams(const PlannedFeeder& feeder) const;

 private:
  [[nodiscard]] ElementLocation get_location(Id id) const;
  [[nodiscard]] std::vector<Id> remove_outer_feeders(std::vector<Id> feeder_ids) const;
  [[nodiscard]] bool is_outer(Index vertex) const {
    return outer_feeder_ids_.contains(topology_.layout.vertices[vertex].feeder.id);
  }
  // Extends `visited` by the sections of the island of section `seed`.
  [[nodiscard]] TieIsland describe_island(Index seed, std::set<Index>& visited) const;

  std::vector<PlanningModel::Element> elements_;
  std::vector<Index> sensor_streams_;
  std::vector<PlanningModel::OuterVertex> outer_vertices_;
  std::vector<Index> source_ranks_;
  Topology topology_;
  std::unique_ptr<PlanExpander> expander_;
  // The base feeders of the outer vertices.
  std::set<Id> outer_feeder_ids_;
  // The vertices at which states have changed since update_feeders.
  std::vector<Index> touched_vertices_;
  // By ID: the state in the model of each element whose current state differs.
  std::map<Id, ElementChange> initial_states_;
};

}  // namespace gridse::grid
