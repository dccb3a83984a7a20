#include "conductors/conductor_plan.h"

#include "conductors/zone_draft.h"

namespace gridse::conductors {
namespace {

void convert_channel_reading(grid::SensorKind kind, const grid::PlanChannel& channel, grid::Reading& reading) {
  auto& [first, second] = reading.value;
  const double magnitude = std::abs(channel.scale);
  const Complex rotor = channel.scale / magnitude;
  if (kind == grid::SensorKind::kVoltage) {
    reading.value = {first * magnitude, second + std::arg(rotor)};
  } else if (rotor == 1.0 || !reading.is_usable(1)) {
    reading.value = {first * magnitude, second * magnitude};
  } else {
    const Complex value = Complex(first, second) * channel.scale;
    const double exchange = rotor.imag() * rotor.imag() * (reading.variance[1] - reading.variance[0]);
    reading.value = {value.real(), value.imag()};
    reading.variance = {reading.variance[0] + exchange, reading.variance[1] - exchange};
  }
  const double squared_size = (reading.is_usable(0) ? first * first : 0) + (reading.is_usable(1) ? second * second : 0);
  for (double& variance : reading.variance) {
    variance *= magnitude * magnitude;
    if (channel.spread > 0) variance += channel.spread * channel.spread * squared_size;
  }
}

}  // namespace

grid::PlannedFeeder expand_feeder(const ConductorNetwork& network, const grid::PlannedFeeder& feeder, bool is_plain) {
  grid::FeederPlan plan{feeder.plan->id};
  std::vector<Index> reading_indices;
  std::span<const Index> sensor_indices = *feeder.sensor_indices;
  for (const grid::ZonePlan& zone : feeder.plan->zones) {
    ZoneDraft draft{&network, &zone, {.id = zone.id, .feeder_id = zone.feeder_id}};
    add_wires(draft);
    add_legs(draft);
    add_channels(sensor_indices, is_plain, draft, reading_indices);
    sensor_indices = sensor_indices.subspan(zone.sensors.size());
    draft.plan.couplings = std::make_shared<const grid::ZoneCouplings>(std::move(draft.couplings));
    plan.zones.push_back(std::move(draft.plan));
  }
  return {feeder.id, feeder.kind, feeder.substation_id, std::make_shared<const grid::FeederPlan>(std::move(plan)),
          std::make_shared<const std::vector<Index>>(std::move(reading_indices))};
}

void convert_channel_readings(const grid::FeederPlan& plan, std::span<grid::Reading> readings) {
  for (auto reading = readings.begin(); const grid::ZonePlan& zone : plan.zones) {
    for (std::size_t sensor = 0; sensor < zone.sensors.size(); ++sensor, ++reading) {
      const grid::PlanChannel& channel = zone.couplings->channels[sensor];
      if (channel.scale != 1.0 || channel.spread > 0)
        convert_channel_reading(zone.sensors[sensor].kind, channel, *reading);
    }
  }
}

}  // namespace gridse::conductors
