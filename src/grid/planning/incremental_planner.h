#pragma once

// Builds the plan of one feeder at a time, and names the feeders that a topology change affects. Its plans equal those
// of Planner. It keeps no plan and no Network, and the time of a change does not depend on the size of the network.

#include <set>

#include "grid/element_matching.h"
#include "grid/planning/plan_expander.h"
#include "grid/planning/planning_model.h"
#include "grid/planning/topology.h"

namespace gridse::grid {

class IncrementalPlanner {
 public:
  struct ChangeEffect {
    // Ascending. The plan of every other feeder is unchanged.
    std::vector<Id> feeder_ids;
    TopologyChange inverse;
  };

  // Without `expander`, a per-phase network has the plans between its nodes.
  explicit IncrementalPlanner(PlanningModel model, std::unique_ptr<PlanExpander> expander = nullptr)
      : elements_(std::move(model.elements)),
        sensor_streams_(std::move(model.sensor_streams)),
        topology_(std::move(model.graph), std::move(model.layout)),
        expander_(std::move(expander)) {}

  [[nodiscard]] std::span<const PlanningModel::Element> get_elements() const { return elements_; }
  [[nodiscard]] std::span<const Index> get_sensor_streams() const { return sensor_streams_; }
  [[nodiscard]] std::optional<ElementLocation> find_element(Id id) const;
  // Returns the current statuses and tap of an element other than a node.
  [[nodiscard]] std::optional<ElementChange> find_state(Id id) const;
  // Throws InputError like parse_topology_change.
  [[nodiscard]] TopologyChange parse_change(std::string_view json) const;
  // `change` must be valid.
  ChangeEffect apply_change(const TopologyChange& change);
  // The two halves of apply_change. set_states is cheap and returns the inverse. Feeders and plans are out of date
  // until update_feeders, which returns the feeder_ids of all changes since its last call.
  TopologyChange set_states(const TopologyChange& change);
  std::vector<Id> update_feeders();
  // Returns one change that leads from the model to the current states; it is empty if they are equal.
  [[nodiscard]] TopologyChange get_cumulative_change() const;
  // Has the effect of grid::compute_retained_states on the networks of `previous` and of this planner.
  [[nodiscard]] TopologyChange compute_retained_states(const IncrementalPlanner& previous,
                                                       const Renumbering& renumbering = {}) const;
  // Returns the change that sets every status that is 0, and every tap position that is within its range.
  [[nodiscard]] TopologyChange list_open_states_and_taps() const;

  // Ascending. Includes every feeder that has a plan.
  [[nodiscard]] std::vector<Id> list_feeder_ids() const { return topology_.feeders.list_feeder_ids(); }
  [[nodiscard]] std::optional<Id> find_substation_id(Id feeder_id) const {
    return topology_.feeders.find_substation_id(feeder_id);
  }
  // Returns std::nullopt if the feeder owns no bus.
  [[nodiscard]] std::optional<PlannedFeeder> plan_feeder(Id feeder_id) const;
  // Returns the streams with a sensor in `feeder`, ascending.
  [[nodiscard]] std::vector<Index> list_streams(const PlannedFeeder& feeder) const;

 private:
  std::vector<PlanningModel::Element> elements_;
  std::vector<Index> sensor_streams_;
  Topology topology_;
  std::unique_ptr<PlanExpander> expander_;
  // The vertices at which states have changed since update_feeders.
  std::set<Index> touched_vertices_;
  // By ID: the state in the model of each element whose current state differs.
  std::map<Id, ElementChange> initial_states_;
};

}  // namespace gridse::grid
