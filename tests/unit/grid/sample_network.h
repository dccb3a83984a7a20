#pragma once

// A small network with every component, and assertions on input errors.

#include <gmock/gmock.h>

#include "common/input_error.h"

namespace gridse::grid {

inline constexpr std::string_view kSampleNetwork = R"({
"version": "1.0", "type": "input", "is_batch": false,
"attributes": {"node": ["u_rated", "id"]},
"data": {
  "node": [[110e3, 1], {"id": 2, "u_rated": 10e3, "note": [1]}, [10e3, 3], [400, 4], [10e3, 5]],
  "line": [{"id": 10, "from_node": 2, "to_node": 3, "from_status": 1, "to_status": 0,
            "r1": 0.1, "x1": 0.30000000000000004, "c1": 1e-7, "tan1": -0.0, "i_n": null}],
  "link": [{"id": 11, "from_node": 3, "to_node": 5, "from_status": true, "to_status": 1.0}],
  "generic_branch": [{"id": 12, "from_node": 2, "to_node": 4, "from_status": 1, "to_status": 1,
                      "r1": 0, "x1": 0.01, "g1": 0, "b1": 0, "theta": 0.5}],
  "transformer": [{"id": 13, "from_node": 1, "to_node": 2, "from_status": 1, "to_status": 1, "u1": 110e3, "u2": 10e3,
                   "sn": 4e7, "uk": 0.1, "pk": 1e5, "i0": 0, "p0": 0, "winding_from": 1, "winding_to": 2, "clock": 5,
                   "tap_side": 0, "tap_min": 9, "tap_max": -9, "tap_size": 1e3}],
  "three_winding_transformer": [{
    "id": 14, "node_1": 1, "node_2": 2, "node_3": 4, "status_1": 1, "status_2": 0, "status_3": 1,
    "u1": 110e3, "u2": 10e3, "u3": 400, "sn_1": 3e6, "sn_2": 2e6, "sn_3": 1e6, "uk_12": 0.12, "uk_13": 0.13,
    "uk_23": 0.23, "uk_13_max": 0.14, "pk_12": 12, "pk_13": 13, "pk_23": 23, "i0": 0, "p0": 0,
    "winding_1": 1, "winding_2": 1, "winding_3": 2, "clock_12": 0, "clock_13": 11,
    "tap_side": 2, "tap_min": -2, "tap_max": 2, "tap_size": 10}],
  "shunt": [{"id": 20, "node": 3, "status": 1, "g1": 0, "b1": 1e-3}],
  "source": [{"id": 21, "node": 1, "status": 1}],
  "sym_load": [{"id": 22, "node": 3, "status": 1, "type": 0, "p_specified": 1e5}],
  "asym_load": [{"id": 23, "node": 4, "status": 1, "type": 1, "p_specified": [1, null, 3]}],
  "sym_gen": [{"id": 24, "node": 5, "status": 0, "type": 2}],
  "asym_gen": [{"id": 25, "node": 4, "status": 1, "type": 0}],
  "fault": [{"id": 26}],
  "sym_power_sensor": [
    {"id": 33, "measured_object": 22, "measured_terminal_type": 4, "p_measured": 1e5, "q_measured": 2e4, "power_sigma": 1e3}],
  "sym_voltage_sensor": [{"id": 30, "measured_object": 2, "u_measured": 10100, "u_angle_measured": 0.1, "u_sigma": 100},
                         {"id": 31, "measured_object": 3}],
  "asym_voltage_sensor": [{"id": 32, "measured_object": 4, "u_measured": [230, 231, 232], "u_sigma": "inf"}],
  "asym_power_sensor": [{"id": 34, "measured_object": 23, "measured_terminal_type": 4, "p_sigma": [1, 2, 3], "q_sigma": [4, 5, 6]}],
  "sym_current_sensor": [{"id": 35, "measured_object": 13, "measured_terminal_type": 1, "angle_measurement_type": 0,
                          "i_sigma": 1, "i_angle_sigma": 0.01}],
  "asym_current_sensor": [{"id": 36, "measured_object": 14, "measured_terminal_type": 8, "angle_measurement_type": 1,
                           "i_sigma": 1, "i_angle_sigma": 0.01}]},
"gridse": {"frequency_hz": 60, "names": {"2": "Süd \"A\"\n\\"}, "coordinates": {"1": [4.5, 52]},
           "zones": {"7": [1, 2], "-8": [3, 4, 5]}, "feeders": {"1": [1, 2, 3, 4, 5]}, "streams": {"pmu": [35], "unused": []}}
})";

inline auto throws_input_error(const std::string& substring) {
  return testing::ThrowsMessage<InputError>(testing::HasSubstr(substring));
}

// `data` is JSON text; an array makes the dataset a batch.
inline std::string make_update_dataset(std::string_view data, std::string_view attributes = "{}") {
  return fmt::format(R"({{"version": "1.0", "type": "update", "is_batch": {}, "attributes": {}, "data": {}}})",
                     data.starts_with('['), attributes, data);
}

}  // namespace gridse::grid
