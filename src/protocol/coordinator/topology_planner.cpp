#include "protocol/coordinator/topology_planner.h"

#include <set>

#include "grid/model_transition.h"
#include "grid/network_json.h"
#include "grid/planning/plan_codec.h"
#include "protocol/placement.h"
#include "protocol/record_codec.h"
#include "protocol/slices.h"

namespace gridse::protocol {
namespace {

// The messages, tasks and blobs of one feeder, in units of one bus or sensor.
constexpr std::uint64_t kFixedFeederCost = 50;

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
      stores_(std::move(stores)) {}

void TopologyPlanner::apply_recorded_change(std::string_view update_json) {
  grid::apply_topology_change(grid::parse_topology_change(update_json, network_, element_index_), element_index_,
                              network_);
}

std::vector<Blob> TopologyPlanner::plan_network(const Layout& stored_layout) {
  std::map<std::string_view, BlobReference> stored_plans;
  for (const FeederLayout& feeder : stored_layout.feeders()) {
    stored_plans[feeder.plan().digest()] = feeder.plan();
  }
  std::vector<Blob> blobs;
  Layout layout;
  layout.mutable_stream_names()->Add(catalog_.get_stream_names().begin(), catalog_.get_stream_names().end());
  const auto previous_layouts = std::exchange(feeder_layouts_, {});
  for (const auto& plan : planner_.replan_network(network_).get_feeder_plans()) {
    FeederLayout& feeder = feeder_layouts_[plan];
    if (const auto previous = previous_layouts.find(plan);
        previous != previous_layouts.end() && stored_plans.contains(previous->second.plan().digest())) {
      feeder = previous->second;
    } else {
      EncodedFeeder encoded = encode_feeder(*plan);
      feeder = std::move(encoded.layout);
      if (!stored_plans.contains(feeder.plan().digest())) {
        blobs.push_back(std::move(encoded.plan));
      }
    }
    if (const auto stored = stored_plans.find(feeder.plan().digest()); stored != stored_plans.end()) {
      *feeder.mutable_plan() = stored->second;
    }
    *layout.add_feeders() = feeder;
  }
  blobs.push_back(make_permanent_blob(encode_record(std::move(layout)), stores_));
  return blobs;
}

std::vector<Blob> TopologyPlanner::plan_change(std::string_view update_json, const Layout& stored_layout) {
  const grid::TopologyChange change = grid::parse_topology_change(update_json, network_, element_index_);
  const grid::TopologyChange inverse = grid::apply_topology_change(change, element_index_, network_);
  std::vector<Blob> blobs = plan_network(stored_layout);
  grid::apply_topology_change(inverse, element_index_, network_);
  return blobs;
}

std::vector<Blob> TopologyPlanner::plan_activation(const TopologyPlanner& previous,
                                                   const ModelActivation& previous_activation,
                                                   const Layout& stored_layout) {
  ModelActivation activation =
      merge_changed_streams(previous_activation, grid::find_changed_streams(previous.catalog_, catalog_));
  const grid::TopologyChange retained = grid::compute_retained_states(previous.network_, network_);
  if (!retained.empty()) {
    activation.set_update_json(grid::format_topology_change(retained));
  }
  std::vector<Blob> blobs =
      retained.empty() ? plan_network(stored_layout) : plan_change(activation.update_json(), stored_layout);
  blobs.insert(blobs.begin(), make_permanent_blob(encode_record(std::move(activation)), stores_));
  return blobs;
}

TopologyPlanner::EncodedFeeder TopologyPlanner::encode_feeder(const grid::FeederPlan& plan) const {
  EncodedFeeder encoded{.plan = make_blob(grid::encode_feeder_plan(plan), kPermanentSnapshotId,
                                          select_nodes(stores_, plan.id, kCopyCount))};
  encoded.layout.set_feeder_id(plan.id);
  *encoded.layout.mutable_plan() = encoded.plan.reference();
  std::uint64_t cost = kFixedFeederCost;
  for (const grid::ZonePlan& zone : plan.zones) {
    encoded.layout.add_zone_ids(zone.id);
    cost += zone.buses.size() + zone.sensors.size();
  }
  encoded.layout.set_cost(cost);
  for (const Index stream : FeederRoutes(plan, catalog_).get_streams()) {
    encoded.layout.add_streams(stream);
  }
  return encoded;
}

}  // namespace gridse::protocol
