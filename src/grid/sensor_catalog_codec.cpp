#include "grid/sensor_catalog_codec.h"

#include "common/column_table.h"
#include "common/compression.h"
#include "common/versioned_message.h"
#include "grid/attributes.h"
#include "grid/sensor_catalog.pb.h"

namespace gridse::grid {
namespace {

constexpr std::uint32_t kFormatVersion = 1;

template <typename MaybeConstEntries>
void map_sensors(MaybeConstEntries& entries, stored::SensorCatalog& message) {
  const auto select_member = [](auto member) {
    return [member](auto& entry) -> auto& { return entry.sensor.*member; };
  };
  ColumnTable("sensors", entries, message.sensor_id_size())
      .map_column(message.mutable_sensor_id(), select_member(&Sensor::id))
      .map_column(message.mutable_sensor_component(), select_member(&Sensor::component))
      .map_column(message.mutable_sensor_measured_object(), select_member(&Sensor::measured_object))
      .map_column(message.mutable_sensor_terminal_type(), select_member(&Sensor::measured_terminal_type))
      .map_column(message.mutable_sensor_angle_type(), select_member(&Sensor::angle_measurement_type))
      .map_column(message.mutable_sensor_u_rated(), &SensorCatalog::Entry::u_rated)
      .map_column(message.mutable_sensor_stream(), &SensorCatalog::Entry::stream);
}

template <typename Visitor>
void visit_values(std::vector<SensorCatalog::Entry>& entries, Visitor visit) {
  for (SensorCatalog::Entry& entry : entries) {
    for (SensorValues& phase : entry.sensor.phases) {
      for (std::size_t column = 0; column < kSensorColumnCount; ++column) {
        visit(get_column(phase, column));
      }
    }
  }
}

}  // namespace

std::string encode_sensor_catalog(const SensorCatalog& catalog, std::span<const Index> streams) {
  stored::SensorCatalog message;
  message.set_format_version(kFormatVersion);
  message.set_is_three_phase(catalog.is_three_phase());
  std::vector<SensorCatalog::Entry> entries;
  for (const Index stream : streams) {
    for (const Index sensor : catalog.get_stream_sensors(stream)) {
      entries.emplace_back(catalog.get_entries()[sensor]).stream = message.stream_names_size();
    }
    message.add_stream_names(catalog.get_stream_names()[stream]);
  }
  map_sensors(std::as_const(entries), message);
  visit_values(entries, [&message](const std::optional<double>& value) {
    message.add_has_value(value.has_value());
    if (value) {
      message.add_values(*value);
    }
  });
  return compress_content(message.SerializeAsString());
}

SensorCatalog decode_sensor_catalog(std::string_view bytes) {
  auto message = parse_versioned_message<stored::SensorCatalog>(decompress_content(bytes), kFormatVersion);
  std::vector<SensorCatalog::Entry> entries;
  map_sensors(entries, message);
  for (SensorCatalog::Entry& entry : entries) {
    check_stored_index("sensor_stream", entry.stream, message.stream_names_size());
    check_stored_enumerator("sensor_component", entry.sensor.component, Component::kAsymCurrentSensor);
    entry.sensor.phases.resize(get_phase_count(entry.sensor.component));
  }
  int presence_index = 0;
  int value_index = 0;
  visit_values(entries, [&](std::optional<double>& value) {
    check_stored_index("has_value", presence_index, message.has_value_size());
    if (message.has_value(presence_index++)) {
      check_stored_index("values", value_index, message.values_size());
      value = message.values(value_index++);
    }
  });
  return {std::move(entries), {message.stream_names().begin(), message.stream_names().end()}, message.is_three_phase()};
}

}  // namespace gridse::grid
