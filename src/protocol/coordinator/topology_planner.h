#pragma once

// Holds the network at one topology version and turns it into plan and layout blobs. Its methods are slow, so they run
// in compute tasks, one at a time.

#include <map>

#include "grid/planning/planner.h"
#include "grid/sensor_catalog.h"
#include "protocol/coordinator/layout_writer.h"
#include "protocol/store/blob_client.h"

namespace gridse::protocol {

// For a blob that belongs to no feeder and never expires.
Blob make_permanent_blob(std::string content, const std::vector<NodeDescription>& stores);

class TopologyPlanner {
 public:
  TopologyPlanner(std::string_view network_json, std::vector<NodeDescription> stores,
                  const grid::PlannerOptions& options);

  // Advances to the next version in the log.
  void apply_recorded_change(std::string_view update_json);

  // Returns the blobs that `stored_layout` lacks. The last is the LayoutIndex.
  std::vector<Blob> plan_network(const NetworkLayout& stored_layout);
  // The same for the network with one more change, which is then undone. `stored_layout` must be that of the current
  // version. Throws InputError for an invalid change.
  std::vector<Blob> plan_change(std::string_view update_json, const NetworkLayout& stored_layout);
  // The same for this model with the states that it retains from `previous`, preceded by the ModelActivation.
  std::vector<Blob> plan_activation(const TopologyPlanner& previous, const ModelActivation& previous_activation,
                                    const NetworkLayout& stored_layout);

 private:
  void replace_substations(const grid::NetworkPlan& previous, const grid::NetworkPlan& next,
                           LayoutWriter& writer) const;

  grid::Network network_;
  grid::ElementIndex element_index_;
  grid::SensorCatalog catalog_;
  grid::Planner planner_;
  std::vector<NodeDescription> stores_;
  NetworkDivision division_;
  std::vector<Index> sensor_streams_;
};

}  // namespace gridse::protocol
