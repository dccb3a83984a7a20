#include "records/calibration/kept_causes.h"

namespace gridse::protocol {

void encode_causes(std::span<const grid::KeptCause> causes, KeptCauses::Group& group) {
  group.clear_causes();
  for (const grid::KeptCause& cause : causes) {
    KeptCauses::Cause& stored = *group.add_causes();
    stored.set_id(cause.key.id);
    stored.set_leg(cause.key.leg);
    stored.set_first_variance(cause.variance[0]);
    stored.set_second_variance(cause.variance[1]);
    stored.set_is_sensor_fault(cause.is_sensor_fault);
  }
}

std::vector<grid::KeptCause> decode_causes(const KeptCauses::Group& group) {
  std::vector<grid::KeptCause> causes;
  for (const KeptCauses::Cause& stored : group.causes()) {
    causes.push_back({{stored.id(), static_cast<std::uint8_t>(stored.leg())},
                      {stored.first_variance(), stored.second_variance()},
                      stored.is_sensor_fault()});
  }
  return causes;
}

KeptCauses::Archive encode_archive(std::int64_t alarm_id, std::int64_t snapshot_id,
                                   const calibration::PublishedFeeders& feeders) {
  std::map<Id, grid::Reading> readings;
  calibration::visit_readings(calibration::collect_inputs(feeders),
                              [&](const auto&, const auto& sensor, const auto& value) { readings[sensor.id] = value; });
  KeptCauses::Archive archive;
  archive.set_alarm_id(alarm_id);
  archive.set_snapshot_id(snapshot_id);
  for (const auto& [sensor_id, reading] : readings) {
    archive.add_sensor_ids(sensor_id);
    archive.mutable_values()->Add(reading.value.begin(), reading.value.end());
    archive.mutable_variances()->Add(reading.variance.begin(), reading.variance.end());
    archive.add_origins(static_cast<std::uint32_t>(reading.origin));
  }
  return archive;
}

calibration::PublishedFeeders decode_archive(const KeptCauses::Archive& archive,
                                             calibration::PublishedFeeders feeders) {
  const auto restore_reading = [&](const grid::PlanSensor& sensor, grid::Reading& reading) {
    const auto entry = std::ranges::lower_bound(archive.sensor_ids(), sensor.id);
    const auto index = static_cast<int>(entry - archive.sensor_ids().begin());
    if (entry != archive.sensor_ids().end() && *entry == sensor.id) {
      reading = {{archive.values().at(2 * index), archive.values().at((2 * index) + 1)},
                 {archive.variances().at(2 * index), archive.variances().at((2 * index) + 1)},
                 static_cast<grid::Origin>(archive.origins().at(index))};
    }
    return true;
  };
  for (const auto& [id, inputs] : calibration::change_readings(calibration::collect_inputs(feeders), restore_reading)) {
    feeders[id].inputs = {inputs.plan, inputs.readings};
    std::ranges::for_each(feeders[id].zones, [](estimation::ZoneResult& zone) { zone.rejected_values.clear(); });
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
