#pragma once

#include "grid/network_json.h"
#include "telemetry/model.h"

namespace gridse::telemetry {

inline IndexedNetwork make_sample_network() {
  return IndexedNetwork(grid::parse_network(R"({"version": "1.0", "type": "input", "is_batch": false, "data": {
    "node": [{"id": 1, "u_rated": 10000}, {"id": 2, "u_rated": 10000}, {"id": 3, "u_rated": 400}],
    "line": [{"id": 10, "from_node": 1, "to_node": 2, "from_status": 1, "to_status": 1,
              "r1": 0.5, "x1": 0.4, "c1": 0, "tan1": 0}],
    "transformer": [{"id": 11, "from_node": 2, "to_node": 3, "from_status": 1, "to_status": 1, "u1": 10000, "u2": 400,
                     "sn": 4e5, "uk": 0.04, "pk": 4000, "i0": 0, "p0": 0, "winding_from": 2, "winding_to": 1,
                     "clock": 5, "tap_side": 0, "tap_min": -2, "tap_max": 2, "tap_size": 250}],
    "source": [{"id": 12, "node": 1, "status": 1}],
    "sym_load": [{"id": 13, "node": 3, "status": 1, "type": 0}],
    "sym_voltage_sensor": [{"id": 20, "measured_object": 1, "u_sigma": 10}],
    "asym_voltage_sensor": [{"id": 21, "measured_object": 3}],
    "sym_power_sensor": [{"id": 1022, "measured_object": 13, "measured_terminal_type": 4, "p_sigma": 30, "q_sigma": 30}],
    "sym_current_sensor": [{"id": 23, "measured_object": 10, "measured_terminal_type": 0, "angle_measurement_type": 1,
                            "i_sigma": 1, "i_angle_sigma": 0.003}]},
    "gridse": {"names": {"20": "Busbar, north"}}})"));
}

// Has the sources "pdc" and "mq", and the profile "home".
inline TelemetryModel make_sample_model(std::string_view csv,
                                        StatusEncoding status_encoding = StatusEncoding::kSinglePoint) {
  const TelemetryConfig config{
      .point_map_path = "points.csv",
      .sources = {{"pdc", c37118::ClientOptions()}, {"mq", mqtt::ClientOptions{.status_encoding = status_encoding}}},
      .profiles = {{"home", {1, 4}}},
      .profile_time_zone = TimeZone(std::chrono::hours(8))};
  return {config, make_sample_network(), csv};
}

}  // namespace gridse::telemetry
