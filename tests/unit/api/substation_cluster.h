#pragma once

// A simulated cluster whose feeders can move between areas. Each substation has one stream and two feeders. The far end
// of feeder 0 has an open line to that of the next substation, and the far end of feeder 1 an open link.

#include <random>

#include "grid/network_json.h"
#include "unit/api/service_fixture.h"

namespace gridse::api {

class SubstationCluster : public ServiceCluster {
 public:
  static constexpr int kBusesPerFeeder = 12;
  static constexpr Index kZoneSize = 6;
  static constexpr Index kSubstationBusCount = 1 + (2 * kBusesPerFeeder);
  // The section from this position on can be transferred. It has the feeder's only rated line, which is overloaded.
  static constexpr int kSectionPosition = 6;
  static constexpr int kOverloadPosition = 10;

  static Id get_node_id(int substation, int feeder, int position) {
    return (100'000 * (substation + 1)) + (1000 * (feeder + 1)) + (10 * position);
  }
  // The line that supplies the bus, and the bus's voltage sensor.
  static Id get_line_id(int substation, int feeder, int position) {
    return get_node_id(substation, feeder, position) + 1;
  }
  static Id get_meter_id(int substation, int feeder, int position) {
    return get_node_id(substation, feeder, position) + 4;
  }
  static Id get_tie_id(int substation, int feeder) { return (10 * (feeder + 1)) + substation; }

  // Only consecutive substations have ties.
  static grid::Network make_network(const std::set<int>& substations);

  void start_substations(const grid::Network& model, Index area_size = kSubstationBusCount);
  // Returns the version.
  Json activate_model(const grid::Network& model);
  Json roll_back_model(const Json& version);
  void change_topology(const Json& update);
  // Supplies the feeder from `position` on through its tie to the next substation, or restores its own supply.
  void transfer_section(int substation, int feeder, bool is_transferred, int position = kSectionPosition);
  // Returns the ID of the last, once it is decided.
  SnapshotId publish_snapshots(int count);
  // Publishes until the alarms reflect the newest version, and returns them by ID.
  std::map<std::int64_t, Json> settle_alarms();
  void put_settings(const Json& settings);
  // Of the changes and activations so far.
  [[nodiscard]] int get_request_count() const { return request_count_; }

  // The voltage meters with an error of 4%, and the sensors that deliver nothing.
  std::set<Id> faulty_meter_ids;
  std::set<Id> silent_sensor_ids;
  // Their load meters deliver pseudo values of a tenth of the power.
  std::set<std::string> pseudo_stream_names;
  // Their loads take a tenth of the power.
  std::set<std::string> idle_stream_names;
  std::mt19937 random;
  // If `get_sent_id` is set, frames and changes name `model_version`. It returns a sensor's ID in that model.
  protocol::TopologyVersion model_version = protocol::kInitialTopologyVersion;
  std::function<Id(Id)> get_sent_id;

 private:
  Json post_activation(const std::string& path, std::string body);
  std::vector<grid::SensorUpdate> make_frame(const std::string& stream, std::normal_distribution<double>& noise);
  [[nodiscard]] double get_load_power(const std::string& stream) const;

  // Of all models so far.
  std::map<std::string, std::vector<Id>, std::less<>> streams_;
  int request_count_ = 0;
};

}  // namespace gridse::api
