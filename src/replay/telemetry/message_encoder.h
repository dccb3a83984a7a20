#pragma once

// Applies a point map backwards: from sensor values and switch states to what the devices would send. Immutable.

#include "grid/frame.h"
#include "telemetry/c37118/data.h"
#include "telemetry/model.h"

namespace gridse::replay {

// A message without its time.
struct DeviceMessage {
  Index source = 0;
  std::string topic;  // empty for C37.118
  std::string body;   // of a data frame, or the members of a JSON object
};

class MessageEncoder {
 public:
  // `model` must outlive the encoder. Throws InputError if it maps a switch or a tap to a C37.118 source.
  explicit MessageEncoder(const telemetry::TelemetryModel& model);

  [[nodiscard]] telemetry::c37118::Configuration make_configuration(Index source) const;
  // Returns a message for each C37.118 source and for each topic with a value.
  [[nodiscard]] std::vector<DeviceMessage> encode_measurements(std::span<const grid::SensorUpdate> updates) const;
  // Returns the state of every mapped switch and tap.
  [[nodiscard]] std::vector<DeviceMessage> encode_switch_states(const grid::TopologyChange& deviation) const;

 private:
  using Samples = std::vector<std::optional<telemetry::Sample>>;  // by point index

  [[nodiscard]] bool is_phasor_source(Index source) const;
  [[nodiscard]] std::string encode_data_body(Index source, const Samples& samples) const;
  void append_payloads(Index source, const Samples& samples, std::vector<DeviceMessage>& messages) const;

  const telemetry::TelemetryModel& model_;
  std::vector<std::map<std::string, std::vector<Index>>> groups_;  // point indices by source and group
};

}  // namespace gridse::replay
