#pragma once

// Acts as every phasor unit, concentrator and MQTT publisher of a telemetry configuration. Brokers run separately.

#include <atomic>

#include "replay/telemetry/message_encoder.h"
#include "replay/telemetry/pmu_server.h"
#include "telemetry/mqtt/connection.h"

namespace gridse::replay {

class Devices {
 public:
  // Throws InputError.
  Devices(net::EventLoop& loop, const std::filesystem::path& config_path, const grid::Network& network,
          telemetry::Milliseconds period);

  [[nodiscard]] const MessageEncoder& get_encoder() const { return encoder_; }
  [[nodiscard]] bool is_mapped(Id sensor_id) const;
  // Returns why a message sent now would reach no one, if a device has no client or no broker.
  [[nodiscard]] std::optional<std::string> find_unready_reason() const;

  void send_measurements(std::int64_t snapshot_id, const std::vector<DeviceMessage>& messages);
  // Publishes every switch state and tap as a retained message.
  void send_switch_states(std::int64_t snapshot_id, const grid::TopologyChange& deviation);

 private:
  struct Publisher {
    explicit Publisher(const telemetry::mqtt::ClientOptions& options);

    std::atomic<bool> is_connected = false;
    telemetry::mqtt::Connection connection;
  };

  void publish_message(std::int64_t time_ms, const DeviceMessage& message, bool is_retained);

  telemetry::TelemetryModel model_;
  MessageEncoder encoder_;
  // Both by source index.
  std::map<Index, PmuServer> servers_;
  std::map<Index, Publisher> publishers_;
};

}  // namespace gridse::replay
