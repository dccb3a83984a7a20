#include "alarms/translation.h"

#include <limits>

#include "calibration/translation.h"

namespace gridse::alarms {
namespace {

// Returns the translated `ids` in ascending order, each with its index.
std::multimap<Id, int> sort_translated_ids(const google::protobuf::RepeatedField<Id>& ids,
                                           const grid::ElementMapping& mapping) {
  std::multimap<Id, int> indices;
  for (int index = 0; const Id id : ids) {
    indices.emplace(calibration::translate_or_retire_id(id, mapping), index++);
  }
  return indices;
}

// A feeder whose element has no successor gives up its ID if a renumbered element, which may have a feeder too, takes
// it.
Id translate_feeder_id(Id id, const grid::ElementMapping& mapping) {
  const bool is_taken = !mapping.has_declared_feeders() && !mapping.find_successor(id) && mapping.find_predecessor(id);
  return is_taken ? std::numeric_limits<Id>::max() : mapping.map_feeder_id(id);
}

void translate_alarm(const grid::ElementMapping& mapping, Alarm& alarm) {
  const Alarm source = alarm;
  alarm.set_feeder_id(translate_feeder_id(source.feeder_id(), mapping));
  alarm.set_element_id(mapping.find_successor_id(source.element_id()).value_or(source.element_id()));
  if (source.has_lone_sensor_id()) {
    alarm.set_lone_sensor_id(calibration::translate_or_retire_id(source.lone_sensor_id(), mapping));
  }
  for (int target = 0; const auto& [id, index] : sort_translated_ids(source.element_ids(), mapping)) {
    alarm.set_element_ids(target, id);
    if (source.element_sigmas_size() == source.element_ids_size()) {
      alarm.set_element_sigmas(target, source.element_sigmas(index));
    }
    ++target;
  }
}

// Translates those of `states` that have the model of the activation `source`.
Future<bool> translate_states_of(protocol::Reader& reader, protocol::TopologyVersion target_version,
                                 const std::shared_ptr<AreaStates>& states, const protocol::TopologyRecord& source) {
  const auto apply_mapping = [states, source](const grid::ElementMapping& mapping) {
    for (auto& [area, state] : *states) {
      if (state.model_version() != source.version()) {
        continue;
      }
      translate_open_alarms(mapping, state);
      for (Alarm& alarm : *state.mutable_cleared_alarms()) {
        if (alarm.cleared_snapshot_id() >= source.effective_snapshot_id()) {
          translate_alarm(mapping, alarm);
        }
      }
    }
    return true;
  };
  return reader.log.read_topology(target_version)
      .then(std::bind_front(&protocol::NetworkLoader::load_mapping, &reader.networks, source.version()))
      .then(apply_mapping);
}

}  // namespace

void translate_open_alarms(const grid::ElementMapping& mapping, AlarmState& state) {
  // The evaluation tracks only one alarm per feeder and kind.
  std::set<std::pair<Id, Kind>> keys;
  for (Alarm& alarm : *state.mutable_open_alarms()) {
    translate_alarm(mapping, alarm);
    while (!keys.emplace(alarm.feeder_id(), alarm.kind()).second) {
      alarm.set_feeder_id(alarm.feeder_id() - 1);
    }
  }
}

Future<AreaStates> translate_states(protocol::Reader& reader, protocol::TopologyVersion model_version,
                                    AreaStates states) {
  std::set<protocol::TopologyVersion> versions;
  for (const auto& [area, state] : states) {
    if (state.model_version() != 0 && model_version != 0 && state.model_version() != model_version &&
        !(state.open_alarms().empty() && state.cleared_alarms().empty())) {
      versions.insert(state.model_version());
    }
  }
  const auto translated = std::make_shared<AreaStates>(std::move(states));
  std::vector<Future<bool>> steps;
  steps.reserve(versions.size());
  for (const protocol::TopologyVersion version : versions) {
    steps.push_back(reader.log.read_topology(version).then(
        std::bind_front(translate_states_of, std::ref(reader), model_version, translated)));
  }
  return join_futures(steps).then([translated](const auto&) { return std::move(*translated); });
}

Archive translate_archive(const Archive& archive, const grid::ElementMapping& mapping) {
  Archive translated = archive;
  for (int target = 0; const auto& [id, index] : sort_translated_ids(archive.sensor_ids(), mapping)) {
    translated.set_sensor_ids(target, id);
    if (!archive.object_ids().empty()) {
      translated.set_object_ids(target, calibration::translate_or_retire_id(archive.object_ids().at(index), mapping));
      translated.set_terminals(target, archive.terminals().at(index));
    }
    translated.set_origins(target, archive.origins().at(index));
    for (const int component : {0, 1}) {
      translated.set_values((2 * target) + component, archive.values().at((2 * index) + component));
      translated.set_variances((2 * target) + component, archive.variances().at((2 * index) + component));
    }
    ++target;
  }
  return translated;
}

}  // namespace gridse::alarms
