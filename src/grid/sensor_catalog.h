#pragma once

#include "grid/network.h"

namespace gridse::grid {

// Returns the index of the node at the measured terminal of a validated sensor.
Index find_terminal_node(const Network& network, const ElementIndex& index, const Sensor& sensor);

// All that decoding a frame requires of a validated network. It is immutable, holds no reference to the network, and
// is valid under every topology version.
class SensorCatalog {
 public:
  struct Entry {
    Sensor sensor;
    double u_rated = 0;  // of the node at the measured terminal
    Index stream = 0;    // index into get_stream_names()
  };

  explicit SensorCatalog(const Network& network);
  // `stream_names` are ascending.
  SensorCatalog(std::vector<Entry> entries, std::vector<std::string> stream_names);

  // By sensor index.
  [[nodiscard]] const std::vector<Entry>& get_entries() const { return entries_; }
  [[nodiscard]] std::optional<Index> find_sensor(Id id) const;

  // The streams that have a sensor, in ascending order.
  [[nodiscard]] const std::vector<std::string>& get_stream_names() const { return stream_names_; }
  [[nodiscard]] std::optional<Index> find_stream(std::string_view name) const;
  // Ascending sensor indices.
  [[nodiscard]] const std::vector<Index>& get_stream_sensors(Index stream) const { return stream_sensors_[stream]; }

 private:
  std::vector<Entry> entries_;
  boost::unordered_flat_map<Id, Index> sensor_indices_;
  std::vector<std::string> stream_names_;
  std::vector<std::vector<Index>> stream_sensors_;
};

}  // namespace gridse::grid
