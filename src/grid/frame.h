#pragma once

// A frame is all that one stream delivers for one snapshot, as a PGM update dataset or in the binary columnar form
// (docs/file-formats.md). A sensor that it does not list delivered nothing. A sigma that it omits is the network's.

#include <span>

#include "grid/element_mapping.h"
#include "grid/reading.h"
#include "grid/sensor_catalog.h"

namespace gridse::grid {

// What only telemetry knows of a sensor's values.
struct ValueLabels {
  // By phase and index of SensorValues::measured: the origins that are more trusted than the sensor's.
  std::array<std::array<Origin, 2>, kPhaseCount> origins{
      {{Origin::kPseudo, Origin::kPseudo}, {Origin::kPseudo, Origin::kPseudo}, {Origin::kPseudo, Origin::kPseudo}}};
  bool has_deadband = false;  // as in Reading

  auto operator<=>(const ValueLabels&) const = default;
};

// One sensor's entry in a frame, in SI units.
struct SensorUpdate {
  Id id = 0;
  Component component = Component::kSymVoltageSensor;
  boost::container::small_vector<SensorValues, 1> phases{SensorValues{}};  // as Sensor::phases
  Origin origin = Origin::kMeasured;                                       // the least trusted of its values
  ValueLabels labels;                                                      // only the binary form keeps them

  bool operator==(const SensorUpdate&) const = default;
};

std::string encode_json_frame(std::span<const SensorUpdate> updates);
std::string encode_binary_frame(std::span<const SensorUpdate> updates);

struct SensorReading {
  Index sensor = 0;  // a reading index of the SensorCatalog
  Reading reading;
};

// How the sensor IDs of a frame relate to those of the catalog. Each mapping leads to the catalog's model.
struct FrameNumbering {
  // Ascending. Given if an earlier model had other sensors in this stream, other IDs or another order. The source may
  // still encode for that model, so these sensors are ignored, and elements without an ID are refused.
  std::optional<std::span<const Id>> removed_sensor_ids;
  // From the model that the source has named, or null.
  const ElementMapping* named_mapping = nullptr;
  // Without that, a frame is refused if it fits one of these models too, and has other sensors there.
  std::span<const ElementMapping> earlier_mappings;
  std::span<const ElementMapping> later_mappings;
};

// Decodes either form, which it recognizes by the first bytes of `body`. Returns the readings in ascending reading
// index. Throws InputError for a malformed body, an unknown stream or sensor, another stream's sensor, a duplicate, a
// non-finite value or an invalid sigma. Thread-safe.
std::vector<SensorReading> decode_frame(const FrameCatalog& catalog, std::string_view stream, std::string_view body,
                                        const FrameNumbering& numbering = {});

// Whether a measured value that an update does not give was not delivered, or is the network file's as in PGM.
enum class UnlistedValues : std::uint8_t { kDrop, kKeep };

// Returns one reading per reading index from the updates of all streams. Throws InputError as decode_frame does.
// Updates in ascending sensor index need no lookup of their IDs.
std::vector<Reading> compute_snapshot_readings(const SensorCatalog& catalog, std::span<const SensorUpdate> updates,
                                               UnlistedValues unlisted_values);

}  // namespace gridse::grid
