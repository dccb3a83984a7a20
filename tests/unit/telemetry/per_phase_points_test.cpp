#include "unit/telemetry/collector_fixture.h"

namespace gridse::telemetry {
namespace {

using testing::HasSubstr;

// Node 2 is on phase b. Sensor 21 measures its voltage, 22 the power of its load, 23 the current into its line, 24 the
// power of the source, and 25 the voltages between the phases of node 1.
TelemetryModel make_per_phase_model(std::string_view rows) {
  grid::Network network = grid::parse_network(R"({"version": "1.0", "type": "input", "is_batch": false, "data": {
    "node": [{"id": 1, "u_rated": 10000}, {"id": 2, "u_rated": 10000}],
    "line": [{"id": 10, "from_node": 1, "to_node": 2, "from_status": 1, "to_status": 1,
              "r1": 0.5, "x1": 0.4, "c1": 0, "tan1": 0, "r0": 0.5, "x0": 0.4, "c0": 0, "tan0": 0}],
    "source": [{"id": 12, "node": 1, "status": 1}],
    "sym_load": [{"id": 13, "node": 2, "status": 1, "type": 0}],
    "asym_voltage_sensor": [{"id": 21, "measured_object": 2, "u_sigma": 5}, {"id": 25, "measured_object": 1, "u_sigma": 5}],
    "asym_power_sensor": [{"id": 22, "measured_object": 13, "measured_terminal_type": 4, "power_sigma": 30},
                          {"id": 24, "measured_object": 12, "measured_terminal_type": 2, "power_sigma": 30}],
    "asym_current_sensor": [{"id": 23, "measured_object": 10, "measured_terminal_type": 0, "angle_measurement_type": 1,
                             "i_sigma": 1, "i_angle_sigma": 0.003}]},
    "gridse": {"three_phase": true, "wiring": {"10": {"terminals": [[2], [2]]}, "13": {"terminals": [[2]]},
                                               "25": {"terminals": [[[1, 2], [2, 3], [3, 1]]]}}}})");
  return {{.sources = {{"pdc", c37118::ClientOptions()}, {"mq", mqtt::ClientOptions()}}},
          IndexedNetwork(std::move(network)),
          fmt::format("address,sensor,unit,phase,accuracy\n{}", rows)};
}

TEST(PerPhasePointsTest, PhaseMustExistAndMayBeOmittedIfItIsTheOnlyOne) {
  const TelemetryModel model = make_per_phase_model("mq/u,21,V\nmq/p,22,W\npdc/1#I,23,A\nmq/s,24,W,L3\nmq/l,25,V,1,1%");
  std::vector<int> phases;
  phases.reserve(model.map.points.size());
  for (const Point& point : model.map.points) phases.push_back(point.phase);
  EXPECT_THAT(phases, testing::ElementsAre(1, 1, 1, 2, 0));
  EXPECT_DOUBLE_EQ(model.map.points.back().sigma, 100);
  for (const auto& [row, error] : std::map<std::string, std::string>{{"mq/u,21,V,a", "sensor 21 has no phase a"},
                                                                     {"mq/p,22,W,c", "sensor 22 has no phase c"},
                                                                     {"mq/s,24,W", "phase: expected a, b or c"},
                                                                     {"mq/l,25,V_LN,a", "measures between phases"},
                                                                     {"mq/l,25,V,a\nmq/m,25,deg,b", "its magnitude"}}) {
    EXPECT_THAT([&csv = row] { make_per_phase_model(csv); }, testing::ThrowsMessage<InputError>(HasSubstr(error)));
  }
}

TEST(PerPhasePointsTest, RowIsUnboundIfItsSensorMovesToAnotherPhase) {
  const TelemetryModel model = make_per_phase_model("mq/l,25,V,a\nmq/p,22,W");
  grid::Network network = model.network.network;
  EXPECT_EQ(find_unbound_row(IndexedNetwork(network), model.map), std::nullopt);
  grid::WiringTable::Entries wirings = network.wirings.get_entries();
  wirings.at(13).terminals[0][0].first = 3;
  network.wirings = grid::WiringTable(wirings);
  EXPECT_EQ(find_unbound_row(IndexedNetwork(network), model.map), 3);
  network.wirings = {};
  EXPECT_EQ(find_unbound_row(IndexedNetwork(network), model.map), 2);
}

TEST(PerPhasePointsTest, FrameHasEachDeliveredPhase) {
  TelemetryModel model = make_per_phase_model("pdc/1#I,23,A\npdc/1#Pa,24,W,a\npdc/1#Pc,24,W,c");
  std::vector<grid::SensorReading> readings;
  const auto on_frame = [&](const StreamFrame& frame) {
    readings = grid::decode_frame(model.network.catalog, frame.stream, grid::encode_binary_frame(frame.updates));
  };
  Collector collector(model, {Milliseconds(2000), Milliseconds(300)}, kSnapshotId - 1, {on_frame});
  const Message message{"1", kSnapshotId, false, {{"I", 5, 0.1, 0, SampleKind::kCurrentPhasor}, {"Pa"}, {"Pc", 7e5}}};
  collector.handle_message(kPhasorSource, message, kSnapshotId);
  std::map<Id, Index> phases;
  for (const grid::SensorReading& entry : readings) {
    phases[model.network.catalog.get_reading_entry(entry.sensor).sensor.id] = entry.sensor % grid::kPhaseCount;
  }
  EXPECT_EQ(readings.size(), 2);
  EXPECT_THAT(phases, testing::ElementsAre(testing::Pair(23, 1), testing::Pair(24, 2)));
}

}  // namespace
}  // namespace gridse::telemetry
