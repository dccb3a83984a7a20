#include "records/calibration/kept_causes.h"

#include "calibration/plan_elements.h"
#include "grid/row_keys.h"

namespace gridse::protocol {
namespace {

// A stored leg or origin has RowKey::conductor above its own bits.
constexpr int kConductorShift = 8;

std::uint32_t add_conductor(std::uint8_t value, grid::RowKey key) { return value | key.conductor << kConductorShift; }
std::uint8_t get_conductor(std::uint32_t stored) { return stored >> kConductorShift; }

// As Archive.object_ids and Archive.terminals.
using Terminal = std::pair<Id, std::uint32_t>;

Terminal get_terminal(const grid::ZonePlan& zone, const grid::PlanSensor& sensor) {
  return {calibration::get_object_id(zone, sensor), (2 * static_cast<std::uint32_t>(sensor.kind)) + sensor.end};
}

// Returns the IDs of the archived sensors that `feeders` lack, by their terminal.
std::map<Terminal, Id> index_removed_sensors(const KeptCauses::Archive& archive, const calibration::Case& feeders) {
  std::set<Id> present_ids;
  calibration::visit_readings(feeders,
                              [&](const auto&, const auto& sensor, const auto&) { present_ids.insert(sensor.id); });
  std::map<Terminal, Id> removed_ids;
  for (int index = 0; index < archive.object_ids_size(); ++index) {
    if (const Id id = archive.sensor_ids().at(index); !present_ids.contains(id)) {
      removed_ids.emplace(Terminal{archive.object_ids(index), archive.terminals().at(index)}, id);
    }
  }
  return removed_ids;
}

}  // namespace

void encode_causes(std::span<const grid::KeptCause> causes, KeptCauses::Group& group) {
  group.clear_causes();
  for (const grid::KeptCause& cause : causes) {
    KeptCauses::Cause& stored = *group.add_causes();
    stored.set_id(cause.key.id);
    stored.set_leg(add_conductor(cause.key.leg, cause.key));
    stored.set_first_variance(cause.variance[0]);
    stored.set_second_variance(cause.variance[1]);
    stored.set_is_sensor_fault(cause.is_sensor_fault);
  }
}

std::vector<grid::KeptCause> decode_causes(const KeptCauses::Group& group) {
  std::vector<grid::KeptCause> causes;
  for (const KeptCauses::Cause& stored : group.causes()) {
    causes.push_back({{stored.id(), static_cast<std::uint8_t>(stored.leg()), get_conductor(stored.leg())},
                      {stored.first_variance(), stored.second_variance()},
                      stored.is_sensor_fault()});
  }
  return causes;
}

KeptCauses::Archive encode_archive(std::int64_t alarm_id, std::int64_t snapshot_id,
                                   const calibration::PublishedFeeders& feeders) {
  std::map<grid::RowKey, std::pair<grid::Reading, Terminal>> readings;
  calibration::visit_readings(calibration::collect_inputs(feeders),
                              [&](const auto& zone, const auto& sensor, const auto& value) {
                                readings[grid::get_row_key(zone, sensor)] = {value, get_terminal(zone, sensor)};
                              });
  KeptCauses::Archive archive;
  archive.set_alarm_id(alarm_id);
  archive.set_snapshot_id(snapshot_id);
  for (const auto& [key, entry] : readings) {
    const auto& [reading, terminal] = entry;
    archive.add_sensor_ids(key.id);
    archive.add_object_ids(terminal.first);
    archive.add_terminals(terminal.second);
    archive.mutable_values()->Add(reading.value.begin(), reading.value.end());
    archive.mutable_variances()->Add(reading.variance.begin(), reading.variance.end());
    archive.add_origins(add_conductor(static_cast<std::uint8_t>(reading.origin), key));
  }
  return archive;
}

calibration::PublishedFeeders decode_archive(const KeptCauses::Archive& archive,
                                             calibration::PublishedFeeders feeders) {
  const std::map<Terminal, Id> removed_ids = index_removed_sensors(archive, calibration::collect_inputs(feeders));
  const auto restore_reading = [&](const grid::ZonePlan& zone, const grid::PlanSensor& sensor, grid::Reading& reading) {
    const auto replaced = removed_ids.find(get_terminal(zone, sensor));
    const bool is_replacement =
        replaced != removed_ids.end() && !std::ranges::binary_search(archive.sensor_ids(), sensor.id);
    for (const Id& entry :
         std::ranges::equal_range(archive.sensor_ids(), is_replacement ? replaced->second : sensor.id)) {
      const auto index = static_cast<int>(&entry - archive.sensor_ids().data());
      if (get_conductor(archive.origins().at(index)) != grid::get_row_key(zone, sensor).conductor) continue;
      reading = {{archive.values().at(2 * index), archive.values().at((2 * index) + 1)},
                 {archive.variances().at(2 * index), archive.variances().at((2 * index) + 1)},
                 static_cast<grid::Origin>(static_cast<std::uint8_t>(archive.origins().at(index)))};
    }
    return true;
  };
  for (const auto& [id, inputs] : calibration::change_readings(calibration::collect_inputs(feeders), restore_reading)) {
    feeders[id].inputs = {inputs.plan, inputs.readings};
    feeders[id].zones.edit_zones([](estimation::ZoneResult& zone) { zone.rejected_values.clear(); });
  }
  return feeders;
}

std::shared_ptr<const Proposals> make_cause_proposals(const KeptCauses& record) {
  calibration::Proposal proposal;
  for (const KeptCauses::Group& group : record.groups()) {
    calibration::merge_causes(decode_causes(group), proposal.calibration.causes);
  }
  return std::make_shared<const Proposals>(1, proposal);
}

}  // namespace gridse::protocol
