#pragma once

#include "grid/network.h"

namespace gridse::grid {

// Returns the index of the node at the measured terminal of a validated sensor.
Index find_terminal_node(const Network& network, const ElementIndex& index, const Sensor& sensor);

// All that decoding a frame requires of a validated network. It is immutable, holds no reference to the network, and
// is valid under every topology version.
class FrameCatalog {
 public:
  // Has all that the usual update needs.
  struct Member {
    Id id = 0;
    Index stream = 0;  // index into get_stream_names()
    Index profile = 0;
    Component component = Component::kSymVoltageSensor;
    // Only a symmetric voltage or power sensor with all sigmas has them. They are those of an update without sigmas.
    bool has_default_variances = false;
    std::array<double, 2> default_variances{};
    double u_rated = 0;  // of the node at the measured terminal
  };

  // By sensor index.
  [[nodiscard]] const std::vector<Member>& get_members() const { return members_; }
  // Returns the sensor without its ID, object and measured values. Sensors with equal sigmas share it.
  [[nodiscard]] const Sensor& get_profile(Index sensor) const { return profiles_[members_[sensor].profile]; }
  [[nodiscard]] std::optional<Index> find_sensor(Id id) const;

  // A sensor has one reading, or three consecutive ones in a per-phase network (convert_phase_update). So in a balanced
  // network a reading index is a sensor index.
  [[nodiscard]] bool is_three_phase() const { return is_three_phase_; }
  [[nodiscard]] Index get_readings_per_sensor() const { return is_three_phase_ ? kPhaseCount : 1; }
  [[nodiscard]] std::size_t get_reading_count() const { return get_readings_per_sensor() * members_.size(); }
  [[nodiscard]] Index get_sensor_index(Index reading) const {
    return is_three_phase_ ? reading / kPhaseCount : reading;
  }
  [[nodiscard]] const Member& get_reading_member(Index reading) const { return members_[get_sensor_index(reading)]; }

  // The streams that have a sensor, in ascending order.
  [[nodiscard]] const std::vector<std::string>& get_stream_names() const { return stream_names_; }
  [[nodiscard]] std::optional<Index> find_stream(std::string_view name) const;
  // Ascending sensor indices.
  [[nodiscard]] const std::vector<Index>& get_stream_sensors(Index stream) const { return stream_sensors_[stream]; }

 private:
  friend class SensorCatalog;

  explicit FrameCatalog(bool is_three_phase) : is_three_phase_(is_three_phase) {}

  std::vector<Member> members_;
  std::vector<Sensor> profiles_;
  boost::unordered_flat_map<Id, Index> sensor_indices_;
  std::vector<std::string> stream_names_;
  std::vector<std::vector<Index>> stream_sensors_;
  bool is_three_phase_;
};

// Also has the complete sensors, which take three times the memory.
class SensorCatalog : public FrameCatalog {
 public:
  struct Entry {
    Sensor sensor;
    double u_rated = 0;  // of the node at the measured terminal
    Index stream = 0;    // index into get_stream_names()
  };

  explicit SensorCatalog(const Network& network);
  // `stream_names` are ascending.
  SensorCatalog(std::vector<Entry> entries, std::vector<std::string> stream_names, bool is_three_phase = false);

  // By sensor index.
  [[nodiscard]] const std::vector<Entry>& get_entries() const { return entries_; }
  [[nodiscard]] const Entry& get_reading_entry(Index reading) const { return entries_[get_sensor_index(reading)]; }

 private:
  void add_members();

  std::vector<Entry> entries_;
};

}  // namespace gridse::grid
