#pragma once

// A lossless code for the readings of a slice. A meter reports a few decimal digits in SI units, so a per-unit value
// is usually integer / 10^digit_count / base, and only the integer is written. Any other value keeps its 64 bits.
//
// The code is a bit stream (common/bit_stream.h). Each reading starts with a bit that announces an exception:
//
//   exception  the number of skipped indices, then three times a bit that announces a field: the Form of 13 bits,
//              variance[0], variance[1]
//   values     those that the Form does not declare absent
//
// Without an exception, a reading has the next index, the Form of the previous reading of its class, and the predicted
// variances. A class is a sensor kind, and for voltages also the low or a higher voltage level. The prediction of
// variance[0] is the sensor's default, unless that equals the default of the class's previous reading: then it is that
// reading's variance[0]. A voltage's integers are relative to the previous ones of the class.

#include <numbers>
#include <span>
#include <string>
#include <string_view>

#include "grid/couplings.h"
#include "grid/plan.h"
#include "grid/reading.h"

namespace gridse::protocol {

// What a plan predicts of a sensor's readings.
struct ReadingModel {
  double default_variance = 0;
  // Of value[0], in SI units.
  double base = 1;
  grid::SensorKind kind = grid::SensorKind::kVoltage;
};

inline ReadingModel make_reading_model(const grid::ZonePlan& zone, const grid::PlanSensor& sensor) {
  const bool is_voltage = sensor.kind == grid::SensorKind::kVoltage;
  double base = is_voltage ? zone.nodes[sensor.object].u_rated : kBasePower;
  if (zone.couplings && !zone.couplings->channels[&sensor - zone.sensors.data()].is_symmetric) {
    base /= is_voltage ? std::numbers::sqrt3 : 3;
  }
  return {sensor.default_variance, base, sensor.kind};
}

struct IndexedReading {
  Index index = 0;
  const grid::Reading* reading = nullptr;
  const ReadingModel* model = nullptr;
};

std::string encode_readings(std::span<const IndexedReading> readings);

// Assigns each of `reading_count` readings to its element of `readings`, which has the size of `models`. Throws
// InputError if `bytes` is malformed or an index is out of range.
void decode_readings(std::string_view bytes, std::size_t reading_count, std::span<const ReadingModel> models,
                     std::span<grid::Reading> readings);

}  // namespace gridse::protocol
