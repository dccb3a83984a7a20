#include "protocol/coordinator/topology_planner.h"

#include <set>

#include "common/compression.h"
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

Blob make_permanent_blob(std::string content, const std::vector<NodeDescription>& stores) {
  return make_blob(std::move(content), kPermanentSnapshotId, select_nodes(stores, 0, kCopyCount));
}

std::vector<std::string_view> select_planner_contents(std::span<const Blob> model_blobs) {
  std::vector<std::string_view> contents;
  for (const BlobReference& reference : list_planner_blobs(decode_record<Model>(model_blobs.back().content()))) {
    const auto is_match = [&reference](const Blob& blob) { return blob.reference().digest() == reference.digest(); };
    contents.emplace_back(std::ranges::find_if(model_blobs, is_match)->content());
  }
  return contents;
}

std::string format_update(const grid::TopologyChange& change) {
  return change.empty() ? "" : grid::format_topology_change(change);
}

}  // namespace

std::vector<BlobReference> list_planner_blobs(const Model& model) {
  std::vector references{model.directory()};
  references.insert(references.end(), model.planner_chunks().begin(), model.planner_chunks().end());
  return references;
}

TopologyPlanner::TopologyPlanner(Model model, std::span<const std::string_view> contents)
    : model_(std::move(model)),
      directory_(decode_shared_record<Directory>(contents.front())),
      planner_(grid::decode_planning_model([contents, index = 0U]() mutable {
        return decompress_content(contents[check_stored_index("planner chunk", ++index, contents.size())]);
      })) {}

TopologyPlanner::TopologyPlanner(std::span<const Blob> model_blobs)
    : TopologyPlanner(decode_record<Model>(model_blobs.back().content()), select_planner_contents(model_blobs)) {}

void TopologyPlanner::apply_recorded_change(std::string_view update_json) {
  planner_.apply_change(planner_.parse_change(update_json));
}

std::vector<Blob> TopologyPlanner::plan_network(const NetworkLayout& stored_layout, const Stores& stores) const {
  LayoutWriter writer(stored_layout, stores);
  writer.replace_model(model_, directory_);
  FeederGroups groups;
  add_to_groups(planner_.list_feeder_ids(), groups);
  for (const auto& [substation_id, group] : groups) {
    writer.update_feeders(substation_id, group, planner_);
  }
  return writer.finish_layout();
}

std::vector<Blob> TopologyPlanner::plan_change(std::string_view update_json, const NetworkLayout& stored_layout,
                                               const Stores& stores) {
  const grid::TopologyChange change = planner_.parse_change(update_json);
  const auto [feeder_ids, inverse] = planner_.apply_change(change);
  // A feeder may exist only before or only after the change.
  FeederGroups groups;
  for (const grid::TopologyChange* step : {&inverse, &change}) {
    planner_.apply_change(*step);
    add_to_groups(feeder_ids, groups);
  }
  LayoutWriter writer(stored_layout, stores);
  for (const auto& [substation_id, group] : groups) {
    writer.update_feeders(substation_id, group, planner_);
  }
  planner_.apply_change(inverse);
  return writer.finish_layout();
}

std::vector<Blob> TopologyPlanner::plan_activation(const TopologyPlanner& previous,
                                                   const ModelActivation& previous_activation,
                                                   const NetworkLayout& stored_layout, const Stores& stores) {
  ModelActivation activation = merge_changed_streams(
      previous_activation, grid::find_changed_streams(previous.list_stream_sensors(), list_stream_sensors()));
  const grid::TopologyChange retained = planner_.compute_retained_states(previous.planner_);
  activation.set_update_json(format_update(retained));
  std::vector blobs{make_permanent_blob(encode_record(std::move(activation)), stores)};
  const grid::TopologyChange inverse = planner_.apply_change(retained).inverse;
  std::ranges::move(plan_network(stored_layout, stores), std::back_inserter(blobs));
  planner_.apply_change(inverse);
  return blobs;
}

Blob TopologyPlanner::make_checkpoint(const Stores& stores) const {
  StateCheckpoint checkpoint;
  checkpoint.set_update_json(format_update(planner_.get_cumulative_change()));
  return make_permanent_blob(encode_record(std::move(checkpoint)), stores);
}

void TopologyPlanner::add_to_groups(std::span<const Id> feeder_ids, FeederGroups& groups) const {
  for (const Id feeder_id : feeder_ids) {
    if (const std::optional<Id> substation_id = planner_.find_substation_id(feeder_id)) {
      groups[*substation_id].insert(feeder_id);
    }
  }
}

grid::StreamSensors TopologyPlanner::list_stream_sensors() const {
  std::vector<std::pair<Id, grid::Component>> sensors(planner_.get_sensor_streams().size());
  for (const auto& [id, component, index] : planner_.get_elements()) {
    if (grid::is_sensor(component)) {
      sensors[index] = {id, component};
    }
  }
  grid::StreamSensors sensors_by_stream;
  for (Index index = 0; const Index stream : planner_.get_sensor_streams()) {
    sensors_by_stream[directory_->stream_names(static_cast<int>(stream))].push_back(sensors[index++]);
  }
  return sensors_by_stream;
}

}  // namespace gridse::protocol
