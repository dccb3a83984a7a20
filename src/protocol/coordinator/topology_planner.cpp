#include "protocol/coordinator/topology_planner.h"

#include <set>

#include "grid/model_transition.h"
#include "grid/network_json.h"
#include "protocol/placement.h"
#include "protocol/record_codec.h"

namespace gridse::protocol {
namespace {

ModelActivation merge_changed_streams(const ModelActivation& previous,
                                      std::map<std::string, std::vector<Id>> changed_streams) {
  for (const ModelActivation::ChangedStream& stream : previous.changed_streams()) {
    std::ranges::copy(stream.removed_sensor_ids(), std::back_inserter(changed_streams[stream.name()]));
  }
  ModelActivation activation;
  for (const auto& [name, removed_ids] : changed_streams) {
    const std::set<Id> unique_ids(removed_ids.begin(), removed_ids.end());
    ModelActivation::ChangedStream& stream = *activation.add_changed_streams();
    stream.set_name(name);
    stream.mutable_removed_sensor_ids()->Add(unique_ids.begin(), unique_ids.end());
  }
  return activation;
}

}  // namespace

Blob make_permanent_blob(std::string content, const std::vector<NodeDescription>& stores) {
  return make_blob(std::move(content), kPermanentSnapshotId, select_nodes(stores, 0, kCopyCount));
}

TopologyPlanner::TopologyPlanner(std::string_view network_json, std::vector<NodeDescription> stores,
                                 const grid::PlannerOptions& options)
    : network_(grid::parse_network(network_json)),
      element_index_(network_),
      catalog_(network_),
      planner_(network_, options),
      stores_(std::move(stores)),
      division_(divide_network(planner_.get_plan(), catalog_, options.target_area_size)) {
  std::ranges::transform(catalog_.get_entries(), std::back_inserter(sensor_streams_),
                         &grid::SensorCatalog::Entry::stream);
}

void TopologyPlanner::apply_recorded_change(std::string_view update_json) {
  grid::apply_topology_change(grid::parse_topology_change(update_json, network_, element_index_), element_index_,
                              network_);
}

std::vector<Blob> TopologyPlanner::plan_network(const NetworkLayout& stored_layout) {
  LayoutWriter writer(stored_layout, stores_);
  writer.replace_model(division_);
  replace_substations({}, planner_.replan_network(network_), writer);
  return writer.finish_layout();
}

std::vector<Blob> TopologyPlanner::plan_change(std::string_view update_json, const NetworkLayout& stored_layout) {
  const grid::TopologyChange change = grid::parse_topology_change(update_json, network_, element_index_);
  const grid::NetworkPlan previous = planner_.replan_network(network_);
  const grid::TopologyChange inverse = grid::apply_topology_change(change, element_index_, network_);
  LayoutWriter writer(stored_layout, stores_);
  replace_substations(previous, planner_.replan_network(network_), writer);
  grid::apply_topology_change(inverse, element_index_, network_);
  return writer.finish_layout();
}

std::vector<Blob> TopologyPlanner::plan_activation(const TopologyPlanner& previous,
                                                   const ModelActivation& previous_activation,
                                                   const NetworkLayout& stored_layout) {
  ModelActivation activation =
      merge_changed_streams(previous_activation, grid::find_changed_streams(previous.catalog_, catalog_));
  const grid::TopologyChange retained = grid::compute_retained_states(previous.network_, network_);
  if (!retained.empty()) {
    activation.set_update_json(grid::format_topology_change(retained));
  }
  const grid::TopologyChange inverse = grid::apply_topology_change(retained, element_index_, network_);
  std::vector<Blob> blobs = plan_network(stored_layout);
  grid::apply_topology_change(inverse, element_index_, network_);
  blobs.insert(blobs.begin(), make_permanent_blob(encode_record(std::move(activation)), stores_));
  return blobs;
}

void TopologyPlanner::replace_substations(const grid::NetworkPlan& previous, const grid::NetworkPlan& next,
                                          LayoutWriter& writer) const {
  std::map<Id, std::pair<std::vector<grid::PlannedFeeder>, std::vector<grid::PlannedFeeder>>> substations;
  for (const grid::PlannedFeeder& feeder : previous.feeders) {
    substations[feeder.substation_id].first.push_back(feeder);
  }
  for (const grid::PlannedFeeder& feeder : next.feeders) {
    substations[feeder.substation_id].second.push_back(feeder);
  }
  for (auto& [substation_id, feeders] : substations) {
    if (!std::ranges::equal(feeders.first, feeders.second, {}, &grid::PlannedFeeder::plan,
                            &grid::PlannedFeeder::plan)) {
      writer.replace_substation(substation_id, std::move(feeders.second), sensor_streams_);
    }
  }
}

}  // namespace gridse::protocol
