#include "replay/telemetry/message_encoder.h"

#include <algorithm>

#include "common/input_error.h"
#include "common/json_writer.h"

namespace gridse::replay {
namespace {

namespace c37118 = telemetry::c37118;
using telemetry::Point;
using telemetry::PointKind;

bool is_phasor(const Point& point) { return point.kind == PointKind::kVoltage || point.kind == PointKind::kCurrent; }

}  // namespace

MessageEncoder::MessageEncoder(const telemetry::TelemetryModel& model)
    : model_(model), groups_(model.config.sources.size()) {
  for (Index index = 0; index < model.map.points.size(); ++index) {
    const Point& point = model.map.points[index];
    const std::optional<Index> source = model.point_sources[index];
    if (!source) continue;
    if (!point.is_measurement() && is_phasor_source(*source)) {
      throw InputError("row {}: the replayer sends switch states and taps only over MQTT", point.row_number);
    }
    groups_[*source][point.address->group].push_back(index);
  }
}

c37118::Configuration MessageEncoder::make_configuration(Index source) const {
  c37118::Configuration configuration;
  for (const auto& [group, points] : groups_[source]) {
    c37118::PmuConfiguration pmu{.station = "PMU " + group,
                                 .id = static_cast<std::uint16_t>(std::stoi(group)),
                                 .format = c37118::kFloatPolarFormat,
                                 .nominal_frequency_hz = model_.network.network.frequency_hz};
    for (const Index index : points) {
      if (const Point& point = model_.map.points[index]; is_phasor(point)) {
        pmu.phasors.push_back({point.address->key, point.kind == PointKind::kCurrent});
      } else {
        pmu.analogs.push_back({point.address->key});
      }
    }
    configuration.pmus.push_back(std::move(pmu));
  }
  return configuration;
}

std::vector<DeviceMessage> MessageEncoder::encode_measurements(std::span<const grid::SensorUpdate> updates) const {
  boost::unordered_flat_map<Id, const grid::SensorUpdate*> updates_by_id(updates.size());
  for (const grid::SensorUpdate& update : updates) {
    if (update.origin != grid::Origin::kMeasured) {
      throw InputError("--telemetry: sensor {} has a {} reading, which only an HTTP frame can label", update.id,
                       grid::get_origin_name(update.origin));
    }
    updates_by_id.emplace(update.id, &update);
  }
  Samples samples(model_.map.points.size());
  for (Index index = 0; index < samples.size(); ++index) {
    const Point& point = model_.map.points[index];
    const auto entry = updates_by_id.find(point.element_id);
    if (entry == updates_by_id.end() || !point.address) continue;
    const auto& measured = entry->second->phases.at(point.phase).measured;
    if (const std::optional<double> value = measured[point.get_part()]) {
      // A gateway adds up the rows of one value, so only the first carries it.
      const bool is_first_term = index == 0 || !telemetry::has_same_target(model_.map.points[index - 1], point);
      samples[index] =
          telemetry::make_sample(point, {is_first_term ? *value : 0, is_phasor(point) ? measured[1] : std::nullopt});
    }
  }
  std::vector<DeviceMessage> messages;
  for (Index source = 0; source < groups_.size(); ++source) {
    if (is_phasor_source(source)) messages.push_back({source, "", encode_data_body(source, samples)});
  }
  for (Index source = 0; source < groups_.size(); ++source) {
    if (!is_phasor_source(source)) append_payloads(source, samples, messages);
  }
  return messages;
}

std::vector<DeviceMessage> MessageEncoder::encode_switch_states(const grid::TopologyChange& deviation) const {
  Samples samples(model_.map.points.size());
  for (Index index = 0; index < samples.size(); ++index) {
    const Point& point = model_.map.points[index];
    if (point.is_measurement()) continue;
    const auto change = std::ranges::find(deviation, point.element_id, &grid::ElementChange::id);
    int value = std::numeric_limits<int>::max();  // An element is closed if all of its sides are.
    for (const telemetry::SwitchAttribute& attribute : point.attributes) {
      const auto changed_value =
          change == deviation.end() ? std::nullopt : grid::get_attribute(*change, attribute.index);
      value = std::min(value, changed_value.value_or(attribute.initial_value));
    }
    samples[index] = telemetry::make_sample(point, {static_cast<double>(value)});
  }
  std::vector<DeviceMessage> messages;
  for (Index source = 0; source < groups_.size(); ++source) append_payloads(source, samples, messages);
  return messages;
}

bool MessageEncoder::is_phasor_source(Index source) const {
  return std::holds_alternative<c37118::ClientOptions>(model_.config.sources[source].options);
}

std::string MessageEncoder::encode_data_body(Index source, const Samples& samples) const {
  std::vector<c37118::PmuData> blocks;
  for (const auto& [group, points] : groups_[source]) {
    c37118::PmuData block{.frequency_hz = model_.network.network.frequency_hz, .frequency_change_hz_per_s = 0};
    for (const Index index : points) {
      const telemetry::Sample sample = samples[index].value_or(telemetry::Sample());
      if (!is_phasor(model_.map.points[index])) {
        block.analogs.push_back(sample.value);
      } else if (sample.value) {
        block.phasors.emplace_back(c37118::Phasor{*sample.value, sample.angle.value_or(0)});
        if (!sample.angle) block.status |= c37118::kSynchronizationLost;
      } else {
        block.phasors.emplace_back();
      }
    }
    blocks.push_back(std::move(block));
  }
  return c37118::encode_data(blocks);
}

void MessageEncoder::append_payloads(Index source, const Samples& samples, std::vector<DeviceMessage>& messages) const {
  for (const auto& [topic, points] : groups_[source]) {
    JsonWriter writer;
    for (const Index index : points) {
      if (!samples[index]) continue;
      writer.write_escaped_key(samples[index]->key);
      const telemetry::Sample& sample = *samples[index];
      sample.text.empty() ? writer.write_value(sample.value) : writer.write_value(sample.text);
    }
    if (!writer.get_text().empty()) messages.push_back({source, topic, writer.take_text()});
  }
}

}  // namespace gridse::replay
