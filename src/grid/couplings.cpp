#include "grid/couplings.h"

#include "grid/plan.h"

namespace gridse::grid {
namespace {

void convert_channel_reading(SensorKind kind, const PlanChannel& channel, Reading& reading) {
  auto& [first, second] = reading.value;
  const double magnitude = std::abs(channel.scale);
  const Complex rotor = channel.scale / magnitude;
  if (kind == SensorKind::kVoltage) {
    reading.value = {first * magnitude, second + std::arg(rotor)};
  } else if (rotor == 1.0 || !reading.is_usable(1)) {
    reading.value = {first * magnitude, second * magnitude};
  } else {
    const Complex value = Complex(first, second) * channel.scale;
    const double exchange = rotor.imag() * rotor.imag() * (reading.variance[1] - reading.variance[0]);
    reading.value = {value.real(), value.imag()};
    reading.variance = {reading.variance[0] + exchange, reading.variance[1] - exchange};
  }
  reading.step = static_cast<float>(reading.step * magnitude);
  const double squared_size = (reading.is_usable(0) ? first * first : 0) + (reading.is_usable(1) ? second * second : 0);
  for (double& variance : reading.variance) {
    variance *= magnitude * magnitude;
    if (channel.spread > 0) variance += channel.spread * channel.spread * squared_size;
  }
}

}  // namespace

void convert_channel_readings(const ZonePlan& zone, std::span<Reading> readings) {
  for (std::size_t sensor = 0; zone.couplings && sensor < zone.sensors.size(); ++sensor) {
    const PlanChannel& channel = zone.couplings->channels[sensor];
    if (channel.scale != 1.0 || channel.spread > 0)
      convert_channel_reading(zone.sensors[sensor].kind, channel, readings[sensor]);
  }
}

}  // namespace gridse::grid
