#pragma once

// A frame is all that one stream delivers for one snapshot, as a PGM update dataset or in the binary columnar form
// (docs/file-formats.md). A sensor that it does not list delivered nothing. A sigma that it omits is the network's.

#include <span>

#include "grid/reading.h"
#include "grid/sensor_catalog.h"

namespace gridse::grid {

// One sensor's entry in a frame, in SI units.
struct SensorUpdate {
  Id id = 0;
  Component component = Component::kSymVoltageSensor;
  boost::container::small_vector<SensorValues, 1> phases{SensorValues{}};  // as Sensor::phases

  bool operator==(const SensorUpdate&) const = default;
};

std::string encode_json_frame(std::span<const SensorUpdate> updates);
std::string encode_binary_frame(std::span<const SensorUpdate> updates);

struct SensorReading {
  Index sensor = 0;  // index into Network::sensors
  Reading reading;
};

// Decodes either form, which it recognizes by the first bytes of `body`. Returns the readings in ascending sensor
// index. Throws InputError for a malformed body, an unknown stream or sensor, another stream's sensor, a duplicate, a
// non-finite value or an invalid sigma. Thread-safe.
std::vector<SensorReading> decode_frame(const SensorCatalog& catalog, std::string_view stream, std::string_view body);

}  // namespace gridse::grid
