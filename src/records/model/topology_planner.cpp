#include "records/model/topology_planner.h"

#include <ranges>
#include <set>

#include "blob_store/store_selection.h"
#include "cluster/record_codec.h"
#include "grid/model_transition.h"
#include "grid/sensor_catalog_codec.h"
#include "grid/switch_attribute.h"

namespace gridse::protocol {
namespace {

// A source may still list a removed sensor by the ID that it had in any model of `history`.
void add_earlier_sensor_ids(const ModelHistory& history, ChangedStreams& changed_streams) {
  ChangedStreams step_ids = changed_streams;
  for (const ModelHistory::Step& step : history.steps() | std::views::reverse) {
    const grid::Renumbering renumbering = decode_renumbering(step.renumbering());
    for (auto& [name, ids] : step_ids) {
      for (const Id id : std::exchange(ids, {})) {
        if (const auto predecessor = grid::find_predecessor(renumbering, id)) ids.push_back(predecessor->id);
      }
      std::ranges::copy(ids, std::back_inserter(changed_streams[name]));
    }
  }
}

ModelActivation merge_changed_streams(const ModelActivation& previous, ChangedStreams changed_streams) {
  add_earlier_sensor_ids(previous.history(), changed_streams);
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

// Returns those of `directory` that `other` lacks, or in which an ID may have another meaning.
std::vector<BlobReference> list_own_catalogs(const Directory& directory, const Directory& other,
                                             const grid::ElementMapping& mapping) {
  std::set<std::string_view> other_digests;
  for (const Area& area : other.areas()) {
    other_digests.insert(area.catalog().digest());
  }
  std::vector<BlobReference> catalogs;
  for (const Area& area : directory.areas()) {
    if (!mapping.is_identity() || !other_digests.contains(area.catalog().digest())) {
      catalogs.push_back(area.catalog());
    }
  }
  return catalogs;
}

grid::StreamSensors list_stream_sensors(std::span<const BlobReference> catalogs, const ModelContents& contents) {
  grid::StreamSensors sensors;
  for (const BlobReference& catalog : catalogs) {
    sensors.merge(grid::list_stream_sensors(grid::decode_sensor_catalog(contents.at(catalog.digest()))));
  }
  return sensors;
}

// Omits the switches that have another value in `elements`. Those that it lacks stay, for a rollback.
SwitchStates inherit_switch_states(SwitchStates states, const grid::ElementStates& elements) {
  const auto has_other_value = [&elements](const SwitchState& state) {
    const std::optional<grid::ElementChange> element = elements.find_state(state.element_id());
    return element && state.has_value() && grid::get_attribute(*element, state.attribute()) != state.value();
  };
  auto& entries = *states.mutable_states();
  entries.erase(std::remove_if(entries.begin(), entries.end(), has_other_value), entries.end());
  return states;
}

std::string format_update(const grid::TopologyChange& change) {
  return change.empty() ? "" : grid::format_topology_change(change);
}

// Drops the state of a removed element whose ID now belongs to another.
SwitchStates renumber_switch_states(SwitchStates states, const grid::ElementMapping& mapping) {
  for (SwitchState& state : std::exchange(*states.mutable_states(), {})) {
    if (const std::optional<grid::MappedElement> successor = mapping.find_successor(state.element_id())) {
      state.set_element_id(successor->id);
      if (state.attribute() != grid::kTapAttribute) {
        state.set_attribute(successor->sides.at(state.attribute()));
      }
      *states.add_states() = std::move(state);
    }
  }
  std::ranges::sort(*states.mutable_states(), {},
                    [](const SwitchState& state) { return std::pair(state.element_id(), state.attribute()); });
  return states;
}

}  // namespace

std::vector<BlobReference> list_changed_catalogs(const Directory& previous, const Directory& next,
                                                 const grid::ElementMapping& mapping) {
  std::vector<BlobReference> catalogs = list_own_catalogs(previous, next, mapping);
  std::ranges::copy(list_own_catalogs(next, previous, mapping), std::back_inserter(catalogs));
  return catalogs;
}

ChangedStreams find_changed_streams(const Directory& previous, const Directory& next,
                                    const grid::ElementMapping& mapping, const ModelContents& contents) {
  return grid::find_changed_streams(list_stream_sensors(list_own_catalogs(previous, next, mapping), contents),
                                    list_stream_sensors(list_own_catalogs(next, previous, mapping), contents), mapping);
}

grid::TopologyChange TopologyPlanner::parse_update(std::string_view update_json) const {
  return update_json.empty() ? grid::TopologyChange() : states_.get_table().parse_change(update_json);
}

void TopologyPlanner::set_first_version(TopologyVersion version, std::string_view update_json) {
  states_.apply_change(parse_update(update_json));
  first_version_ = state_version_ = version;
}

void TopologyPlanner::add_next_version(std::string_view update_json) {
  for (const grid::ElementChange& change : steps_.emplace_back(parse_update(update_json))) {
    change_versions_[change.id] = get_last_version();
    if (change.tap_pos) {
      tap_change_versions_[change.id] = get_last_version();
    }
  }
}

void TopologyPlanner::discard_versions_before(TopologyVersion version) {
  version = std::min(version, get_last_version());
  for (seek_version(std::max(state_version_, version)); first_version_ < version; ++first_version_) {
    steps_.pop_front();
  }
}

void TopologyPlanner::seek_version(TopologyVersion version) {
  while (state_version_ != version) {
    const TopologyVersion lower_version = state_version_ < version ? state_version_++ : --state_version_;
    grid::TopologyChange& step = steps_.at(lower_version - first_version_);
    step = states_.apply_change(step);
  }
}

std::vector<std::string> TopologyPlanner::list_area_states(TopologyVersion version) {
  if (version < first_version_) {
    return {};
  }
  seek_version(version);
  std::vector<std::string> states(directory_->areas_size());
  for (Index area = 0; area < states.size(); ++area) {
    states[area] = states_.encode_area_states(area);
  }
  return states;
}

bool TopologyPlanner::has_later_change(std::span<const Id> ids, TopologyVersion version) const {
  return std::ranges::any_of(ids, [&](Id id) {
    const auto change = change_versions_.find(id);
    return change != change_versions_.end() && change->second > version;
  });
}

RetainedStates TopologyPlanner::compute_retained_states(TopologyPlanner& previous, SwitchStates switch_states,
                                                        const grid::Renumbering& renumbering,
                                                        std::string_view restored_update_json,
                                                        TopologyVersion restored_version) const {
  previous.seek_version(previous.get_last_version());
  grid::TopologyChange retained = states_.compute_retained_states(previous.states_, renumbering);
  // A change that was recorded while the model loaded is newer than the restored states.
  const auto has_newer_tap = [&](Id id) {
    const auto change = previous.tap_change_versions_.find(id);
    return change != previous.tap_change_versions_.end() && change->second > restored_version;
  };
  grid::TopologyChange restored;
  for (const grid::ElementChange& state : parse_update(restored_update_json)) {
    const std::optional<grid::MappedElement> predecessor = grid::find_predecessor(renumbering, state.id);
    if (const auto previous_state = predecessor ? previous.states_.find_state(predecessor->id) : std::nullopt;
        !previous_state ||
        grid::get_component_family(previous_state->component) != grid::get_component_family(state.component)) {
      restored.push_back(state);
    } else if (state.tap_pos && !has_newer_tap(predecessor->id)) {
      restored.push_back({.id = state.id, .component = state.component, .tap_pos = state.tap_pos});
    }
  }
  grid::merge_tap_positions(restored, retained);
  return {std::move(retained), renumber_switch_states(std::move(switch_states), grid::ElementMapping(renumbering))};
}

std::vector<Blob> TopologyPlanner::plan_activation(const ActivationSources& sources, const RetainedStates& retained,
                                                   const ModelActivation& previous_activation, ModelHistory history,
                                                   const NetworkLayout& stored_layout,
                                                   const LayoutOptions& options) const {
  ModelActivation activation = merge_changed_streams(previous_activation, sources.changed_streams);
  *activation.mutable_history() = std::move(history);
  activation.set_update_json(format_update(retained.change));
  grid::ElementStates states = states_;
  states.apply_change(retained.change);
  *activation.mutable_switch_states() = inherit_switch_states(retained.switch_states, states);
  std::vector blobs{make_blob(encode_record(std::move(activation)), kPermanentSnapshotId,
                              select_stores(options.stores, 0, options.unwritable_stores))};
  std::ranges::move(plan_network(sources.parts, states, stored_layout, options), std::back_inserter(blobs));
  return blobs;
}

Blob TopologyPlanner::make_checkpoint(const SwitchStates& switch_states, const std::vector<std::string>& stores) {
  seek_version(get_last_version());
  StateCheckpoint checkpoint;
  checkpoint.set_update_json(format_update(states_.get_cumulative_change()));
  *checkpoint.mutable_switch_states() = switch_states;
  return make_blob(encode_record(std::move(checkpoint)), kPermanentSnapshotId, stores);
}

}  // namespace gridse::protocol
