// Release 0.2.0 has listed good sensors as faulty, and a cluster keeps its calibration over an upgrade.

#include <gtest/gtest.h>

#include <random>

#include "calibration/feeder_calibrator.h"
#include "estimation/network_estimator.h"
#include "grid/network_json.h"
#include "grid/planning/planner.h"
#include "grid/sensor_catalog.h"

namespace gridse::calibration {
namespace {

// A substation with the busbar 2, and a feeder without load. The sensor of node n has the ID 30 + n.
constexpr std::string_view kNetwork = R"({
"version": "1.0", "type": "input", "is_batch": false,
"attributes": {
  "node": ["id", "u_rated"],
  "line": ["id", "from_node", "to_node", "from_status", "to_status", "r1", "x1", "c1", "tan1"],
  "sym_voltage_sensor": ["id", "measured_object", "u_sigma"]},
"data": {
  "node": [[1, 110e3], [2, 20e3], [3, 20e3], [4, 20e3], [5, 20e3], [6, 20e3]],
  "line": [[13, 2, 3, 1, 1, 1, 1, 0, 0], [14, 3, 4, 1, 1, 1, 1, 0, 0], [15, 4, 5, 1, 1, 1, 1, 0, 0],
           [16, 5, 6, 1, 1, 1, 1, 0, 0]],
  "transformer": [{"id": 12, "from_node": 1, "to_node": 2, "from_status": 1, "to_status": 1, "u1": 110e3, "u2": 20e3,
                   "sn": 4e7, "uk": 0.1, "pk": 1e5, "i0": 0, "p0": 0, "winding_from": 1, "winding_to": 1, "clock": 0,
                   "tap_side": 0, "tap_pos": 0, "tap_min": -9, "tap_max": 9, "tap_size": 1650}],
  "source": [{"id": 21, "node": 1, "status": 1}],
  "sym_voltage_sensor": [[31, 1, 110], [32, 2, 20], [33, 3, 20], [34, 4, 20], [35, 5, 20], [36, 6, 20]]},
"gridse": {"feeders": {"1": [1, 2], "2": [3, 4, 5, 6]}, "zones": {"1": [1, 2], "2": [3, 4, 5, 6]}}})";

// Returns `stored` after three windows. `voltages` is by node, in pu. Nodes past its end deliver nothing.
Calibration update_calibration(const Calibration& stored, const std::vector<double>& voltages) {
  const grid::Network network = grid::parse_network(kNetwork);
  const grid::Planner planner(network, {}, 1);
  Calibration calibration = stored;
  std::map<Id, FeederCalibrator> calibrators;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test must be reproducible
  for (int index = 0; index < 18; ++index) {
    std::vector<grid::Reading> all_readings(network.nodes.size());
    for (std::size_t node = 0; node < voltages.size(); ++node) {
      all_readings[node].value[0] = voltages[node] + std::uniform_real_distribution(0.0, 1e-3)(random);
      all_readings[node].variance[0] = 1e-6;
    }
    const auto readings = planner.get_plan().split_readings(all_readings);
    auto plans = planner.get_plan().get_feeder_plans();
    for (auto& plan : plans) plan = apply_calibration(calibration, plan);
    const auto results = estimation::NetworkEstimator(plans, {}, 1).estimate(readings);
    for (std::size_t feeder = 0; feeder < plans.size(); ++feeder) {
      const Sample sample = split_samples(index, *plans[feeder], readings[feeder], results[feeder], {}).at(0);
      if (const auto proposal = calibrators[plans[feeder]->id].add_sample(sample))
        merge_proposals({&*proposal, 1}, calibration);
    }
  }
  return calibration;
}

bool is_still_listed(Id node_id, const std::vector<double>& voltages) {
  const Calibration calibration{.sensors = {{30 + node_id, {.is_faulty = true}, node_id}},
                                .findings = {{30 + node_id}}};
  return !update_calibration(calibration, voltages).findings.empty();
}

TEST(StoredFindingsTest, ReducedVarianceIsRestored) {
  const Calibration stored{.sensors = {{34, {.variance_factor = 0.1F}, 4}}};
  EXPECT_TRUE(std::ranges::all_of(update_calibration(stored, {1, 1, 1, 1, 1, 1}).sensors,
                                  [](const SensorEntry& entry) { return entry.correction.variance_factor == 1; }));
}

TEST(StoredFindingsTest, LoneMeterBehindASagIsDropped) { EXPECT_FALSE(is_still_listed(6, {1, 1, 1, 1, 1, 0.95})); }

TEST(StoredFindingsTest, BusbarSensorThatShowsAWrongTapIsDropped) {
  for (const double voltage : {0.985, 0.97, 0.95}) EXPECT_FALSE(is_still_listed(2, {1, voltage})) << voltage;
}

TEST(StoredFindingsTest, BusbarSensorThatShowsAnOutageIsDropped) {
  EXPECT_FALSE(is_still_listed(2, {1, 0, 0, 0, 0, 0}));
}

TEST(StoredFindingsTest, SensorThatItsNeighborsContradictStays) {
  EXPECT_TRUE(is_still_listed(4, {1, 1, 1, 0.95, 1, 1}));
  EXPECT_TRUE(is_still_listed(2, {1, 0.95, 1, 1, 1, 1}));
}

}  // namespace
}  // namespace gridse::calibration
