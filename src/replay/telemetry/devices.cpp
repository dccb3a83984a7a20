#include "replay/telemetry/devices.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/input_error.h"
#include "telemetry/mqtt/payload.h"

namespace gridse::replay {

Devices::Publisher::Publisher(const telemetry::mqtt::ClientOptions& options)
    : connection(options, {[this] { is_connected = true; }, [this](const std::string&) { is_connected = false; }}) {}

Devices::Devices(net::EventLoop& loop, const std::filesystem::path& config_path, const grid::Network& network,
                 telemetry::Milliseconds period)
    : model_(telemetry::load_telemetry_model(config_path, network)), encoder_(model_) {
  for (const telemetry::SourceConfig& source : model_.config.sources) {
    if (source.find_outstation_options() != nullptr) {
      throw InputError("sources: {}: only C37.118 and MQTT devices can be simulated", source.name);
    }
  }
  for (auto& [source, topic, body] : encoder_.encode_measurements({})) {
    servers_.try_emplace(source, loop,
                         std::get<telemetry::c37118::ClientOptions>(model_.config.sources[source].options),
                         encoder_.make_configuration(source), std::move(body), period);
  }
  for (Index source = 0; source < model_.config.sources.size(); ++source) {
    if (auto* options = std::get_if<telemetry::mqtt::ClientOptions>(&model_.config.sources[source].options)) {
      options->client_id.clear();  // The broker would disconnect the gateway that has this ID.
      publishers_.try_emplace(source, *options);
    }
  }
}

bool Devices::is_mapped(Id sensor_id) const {
  return std::ranges::binary_search(model_.map.points, sensor_id, {}, &telemetry::Point::element_id);
}

std::optional<std::string> Devices::find_unready_reason() const {
  for (const auto& [source, publisher] : publishers_) {
    if (!publisher.is_connected)
      return fmt::format("the broker of source {} is not connected", model_.config.sources[source].name);
  }
  for (const auto& [source, server] : servers_) {
    if (!server.is_streaming())
      return fmt::format("no gateway has connected to source {}", model_.config.sources[source].name);
  }
  return std::nullopt;
}

void Devices::send_measurements(std::int64_t snapshot_id, const std::vector<DeviceMessage>& messages) {
  for (const DeviceMessage& message : messages) {
    if (message.topic.empty()) {
      servers_.at(message.source).send_snapshot(snapshot_id, message.body);
    } else {
      publish_message(snapshot_id, message, /*is_retained=*/false);
    }
  }
}

void Devices::send_switch_states(std::int64_t snapshot_id, const grid::TopologyChange& deviation) {
  for (const DeviceMessage& message : encoder_.encode_switch_states(deviation))
    publish_message(snapshot_id, message, /*is_retained=*/true);
}

void Devices::publish_message(std::int64_t time_ms, const DeviceMessage& message, bool is_retained) {
  const std::string payload = fmt::format(R"({{"{}":{},{}}})", telemetry::mqtt::kTimeKey, time_ms, message.body);
  publishers_.at(message.source).connection.publish_message(message.topic, payload, is_retained);
}

}  // namespace gridse::replay
