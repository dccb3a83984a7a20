#include "telemetry/dry_run/diagnosis.h"

#include <gmock/gmock.h>

#include "grid/network_json.h"

namespace gridse::telemetry {
namespace {

// Returns the cause that is found if a meter across both 120 V halves of a service reads `voltage`, or "".
std::string diagnose_service_meter(double voltage) {
  const auto format_half = [](Id id) {
    return fmt::format(R"({{"id": {}, "from_node": 1, "to_node": 2, "from_status": 1, "to_status": 1, "u1": 7200,
        "u2": 120, "sn": 25e3, "uk": 0.02, "pk": 100, "i0": 0, "p0": 0, "winding_from": 1, "winding_to": 1, "clock": 0,
        "tap_side": 0, "tap_min": 0, "tap_max": 0, "tap_pos": 0, "tap_size": 0}})",
                       id);
  };
  const IndexedNetwork network(grid::parse_network(fmt::format(
      R"({{"version": "1.0", "type": "input", "is_batch": false, "data": {{
        "node": [{{"id": 1, "u_rated": 12470}}, {{"id": 2, "u_rated": 208}}],
        "source": [{{"id": 3, "node": 1, "status": 1}}],
        "transformer": [{}, {}],
        "asym_voltage_sensor": [{{"id": 6, "measured_object": 2, "u_sigma": 0.5}}]}},
      "gridse": {{"three_phase": true, "wiring": {{"4": {{"terminals": [[1], [1]]}}, "5": {{"terminals": [[1], [[0, 2]]]}},
                                                "6": {{"terminals": [[[1, 2]]]}}}}}}}})",
      format_half(4), format_half(5))));
  const grid::SensorUpdate update{6, grid::Component::kAsymVoltageSensor, {{.measured = {voltage}}, {}, {}}};
  const std::map<Id, Diagnosis> errors = find_persistent_errors(network, {{2000, {.updates = {update}}}});
  return errors.empty() ? "" : std::string(errors.at(6).cause);
}

TEST(DiagnosisTest, MeterAcrossACenterTapIsRatedAtTwiceTheVoltageToGround) {
  for (const double voltage : {228, 242, 252}) EXPECT_EQ(diagnose_service_meter(voltage), "") << voltage;
  EXPECT_EQ(diagnose_service_meter(242e3), "the ratio is 1000 times too large");
  EXPECT_THAT(diagnose_service_meter(300), testing::HasSubstr("far from the rated voltage"));
}

}  // namespace
}  // namespace gridse::telemetry
