#include "records/model/topology_planner.h"

#include <set>

#include "blob_store/store_selection.h"
#include "cluster/record_codec.h"
#include "conductors/conductor_plan.h"
#include "grid/network_json.h"
#include "grid/switch_attribute.h"
#include "records/model/compiled_model.h"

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

std::vector<std::string_view> select_planner_contents(std::span<const Blob> model_blobs) {
  std::vector<std::string_view> contents;
  for (const BlobReference& reference : list_planner_blobs(decode_record<Model>(model_blobs.back().content()))) {
    const auto is_match = [&reference](const Blob& blob) { return blob.reference().digest() == reference.digest(); };
    contents.emplace_back(std::ranges::find_if(model_blobs, is_match)->content());
  }
  return contents;
}

// `contents` are those of list_planner_blobs.
std::unique_ptr<grid::PlanExpander> make_expander(const Model& model, std::span<const std::string_view> contents) {
  if (!model.is_three_phase()) {
    return nullptr;
  }
  const std::span chunks = contents.last(model.network_chunks_size());
  return conductors::make_plan_expander(
      grid::parse_network(join_network_chunks(std::vector<std::string>(chunks.begin(), chunks.end()))));
}

std::string format_update(const grid::TopologyChange& change) {
  return change.empty() ? "" : grid::format_topology_change(change);
}

grid::TopologyChange parse_update(const grid::IncrementalPlanner& planner, std::string_view update_json) {
  return update_json.empty() ? grid::TopologyChange() : planner.parse_change(update_json);
}

// Drops the state of a removed element whose ID now belongs to another.
SwitchStates renumber_switch_states(SwitchStates states, const grid::Renumbering& renumbering) {
  std::map<Id, grid::RenumberedRange> ranges_by_last_previous_id;
  for (const grid::RenumberedRange& range : renumbering) {
    if (range.first_previous_id) {
      ranges_by_last_previous_id[*range.first_previous_id + (range.last_id - range.first_id)] = range;
    }
  }
  for (SwitchState& state : std::exchange(*states.mutable_states(), {})) {
    const Id previous_id = state.element_id();
    if (const auto entry = ranges_by_last_previous_id.lower_bound(previous_id);
        entry != ranges_by_last_previous_id.end() && entry->second.first_previous_id <= previous_id) {
      state.set_element_id(entry->second.last_id - (entry->first - previous_id));
      if (entry->second.is_reversed && state.attribute() < 2) {
        state.set_attribute(1 - state.attribute());
      }
    }
    if (const auto predecessor = grid::find_predecessor(renumbering, state.element_id());
        predecessor && predecessor->id == previous_id) {
      *states.add_states() = std::move(state);
    }
  }
  return states;
}

}  // namespace

std::vector<BlobReference> list_planner_blobs(const Model& model) {
  std::vector references{model.directory()};
  references.insert(references.end(), model.planner_chunks().begin(), model.planner_chunks().end());
  if (model.is_three_phase()) {
    references.insert(references.end(), model.network_chunks().begin(), model.network_chunks().end());
  }
  return references;
}

TopologyPlanner::TopologyPlanner(Model model, std::span<const std::string_view> contents)
    : model_(std::move(model)),
      directory_(decode_shared_record<Directory>(contents.front())),
      planner_(decode_planner_chunks(contents.subspan(1)), make_expander(model_, contents)) {}

TopologyPlanner::TopologyPlanner(std::span<const Blob> model_blobs)
    : TopologyPlanner(decode_record<Model>(model_blobs.back().content()), select_planner_contents(model_blobs)) {}

void TopologyPlanner::set_first_version(TopologyVersion version, std::string_view update_json) {
  planner_.apply_change(parse_update(planner_, update_json));
  first_version_ = state_version_ = feeder_version_ = version;
}

void TopologyPlanner::add_next_version(std::string_view update_json) {
  for (const grid::ElementChange& change : steps_.emplace_back(parse_update(planner_, update_json))) {
    if (change.tap_pos) {
      tap_change_versions_[change.id] = get_last_version();
    }
  }
}

void TopologyPlanner::discard_versions_before(TopologyVersion version) {
  version = std::min(version, get_last_version());
  // The next layout is derived from `version` at the earliest, so this shortens its planning.
  if (feeder_version_ < version) {
    update_feeders_to(version);
  }
  for (seek_version(std::max(state_version_, version)); first_version_ < version; ++first_version_) {
    steps_.pop_front();
  }
}

void TopologyPlanner::seek_version(TopologyVersion version) {
  while (state_version_ != version) {
    const TopologyVersion lower_version = state_version_ < version ? state_version_++ : --state_version_;
    grid::TopologyChange& step = steps_.at(lower_version - first_version_);
    step = planner_.set_states(step);
  }
}

std::vector<Id> TopologyPlanner::update_feeders_to(TopologyVersion version) {
  seek_version(version);
  return std::exchange(feeder_version_, version) == version ? std::vector<Id>() : planner_.update_feeders();
}

std::vector<Blob> TopologyPlanner::plan_network(const NetworkLayout& stored_layout,
                                                const LayoutOptions& options) const {
  LayoutWriter writer(stored_layout, options);
  writer.replace_model(model_, directory_);
  FeederGroups groups;
  add_to_groups(planner_.list_feeder_ids(), groups);
  writer.update_feeders(groups, planner_);
  return writer.finish_layout();
}

std::vector<Blob> TopologyPlanner::plan_version(TopologyVersion version, TopologyVersion stored_version,
                                                const NetworkLayout& stored_layout, const LayoutOptions& options) {
  if (stored_version < first_version_) {
    update_feeders_to(version);
    return plan_network(stored_layout, options);
  }
  update_feeders_to(stored_version);
  LayoutWriter writer(stored_layout, options);
  if (version == stored_version) {
    writer.renew_area(planner_);
    return writer.finish_layout();
  }
  const std::vector<Id> feeder_ids = update_feeders_to(version);
  // A feeder may exist in only one of the two versions.
  FeederGroups groups;
  add_to_groups(feeder_ids, groups);
  for (const std::shared_ptr<const Layout>& area : stored_layout.areas) {
    for (const FeederContents& contents : area->contents()) {
      for (const FeederContents::Member& member : contents.members()) {
        if (std::ranges::binary_search(feeder_ids, member.feeder_id())) {
          groups[contents.substation_id()].insert(member.feeder_id());
        }
      }
    }
  }
  writer.update_feeders(groups, planner_);
  return writer.finish_layout();
}

std::vector<Blob> TopologyPlanner::plan_activation(TopologyPlanner& previous,
                                                   const ModelActivation& previous_activation,
                                                   const grid::Renumbering& renumbering,
                                                   std::string_view restored_update_json,
                                                   TopologyVersion restored_version, const NetworkLayout& stored_layout,
                                                   const LayoutOptions& options) {
  previous.seek_version(previous.get_last_version());
  grid::TopologyChange retained = planner_.compute_retained_states(previous.planner_, renumbering);
  // A change that was recorded while the model loaded is newer than the restored states.
  const auto has_newer_tap = [&](Id id) {
    const auto change = previous.tap_change_versions_.find(id);
    return change != previous.tap_change_versions_.end() && change->second > restored_version;
  };
  grid::TopologyChange restored;
  for (const grid::ElementChange& state : parse_update(planner_, restored_update_json)) {
    const std::optional<grid::Predecessor> predecessor = grid::find_predecessor(renumbering, state.id);
    if (const auto location = predecessor ? previous.planner_.find_element(predecessor->id) : std::nullopt;
        !location || location->component != state.component) {
      restored.push_back(state);
    } else if (state.tap_pos && !has_newer_tap(predecessor->id)) {
      restored.push_back({.id = state.id, .component = state.component, .tap_pos = state.tap_pos});
    }
  }
  grid::merge_tap_positions(restored, retained);
  previous.set_switch_states(renumber_switch_states(previous.switch_states_, renumbering));
  return plan_activation_with_states(previous, previous_activation, retained, stored_layout, options);
}

std::vector<Blob> TopologyPlanner::plan_activation_with_states(const TopologyPlanner& previous,
                                                               const ModelActivation& previous_activation,
                                                               const grid::TopologyChange& states,
                                                               const NetworkLayout& stored_layout,
                                                               const LayoutOptions& options) {
  ModelActivation activation = merge_changed_streams(
      previous_activation, grid::find_changed_streams(previous.list_stream_sensors(), list_stream_sensors()));
  activation.set_update_json(format_update(states));
  const grid::TopologyChange inverse = planner_.apply_change(states).inverse;
  *activation.mutable_switch_states() = inherit_switch_states(previous.switch_states_);
  std::vector blobs{make_blob(encode_record(std::move(activation)), kPermanentSnapshotId,
                              select_stores(options.stores, 0, options.unwritable_stores))};
  std::ranges::move(plan_network(stored_layout, options), std::back_inserter(blobs));
  planner_.apply_change(inverse);
  return blobs;
}

SwitchStates TopologyPlanner::inherit_switch_states(SwitchStates states) const {
  const auto has_other_value = [this](const SwitchState& state) {
    const std::optional<grid::ElementChange> element = planner_.find_state(state.element_id());
    return element && state.has_value() && grid::get_attribute(*element, state.attribute()) != state.value();
  };
  auto& entries = *states.mutable_states();
  entries.erase(std::remove_if(entries.begin(), entries.end(), has_other_value), entries.end());
  return states;
}

Blob TopologyPlanner::make_checkpoint(const SwitchStates& switch_states, const std::vector<std::string>& stores) {
  seek_version(get_last_version());
  StateCheckpoint checkpoint;
  checkpoint.set_update_json(format_update(planner_.get_cumulative_change()));
  *checkpoint.mutable_switch_states() = switch_states;
  return make_blob(encode_record(std::move(checkpoint)), kPermanentSnapshotId, stores);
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
