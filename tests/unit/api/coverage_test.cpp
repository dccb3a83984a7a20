#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

class CoverageTest : public testing::Test, public ServiceCluster {
 protected:
  CoverageTest() {
    do_all_nodes_answer_pings = true;
    start_services(network.get_network());
  }

  // Returns the status's problem about lost buses, or an empty string.
  std::string read_problem() {
    const std::vector<std::string> problems = get_json("/v1/status")["problems"];
    for (const std::string& problem : problems) {
      if (problem.find("energized buses") != std::string::npos) return problem;
    }
    return "";
  }

  void publish_snapshots() {
    for (int count = 0; count < 4; ++count) publish_snapshot();
    simulation.run_for(cluster.period / 2);
  }
};

TEST_F(CoverageTest, LossOfMostVoltagesIsAProblemUntilTheyReturnOrNothingIsSent) {
  const auto remove_voltages = [](std::vector<grid::SensorUpdate>& updates) {
    std::erase_if(updates, [](const auto& update) { return update.component == grid::Component::kSymVoltageSensor; });
  };
  publish_snapshots();
  EXPECT_EQ(read_problem(), "");
  edit_frame = remove_voltages;
  publish_snapshots();
  EXPECT_THAT(read_problem(),
              testing::StartsWith(
                  "391 of 391 energized buses have no voltage, 391 of them with the reason no_voltage_reading"));
  edit_frame = [](auto&) {};
  publish_snapshots();
  EXPECT_EQ(read_problem(), "");
  edit_frame = remove_voltages;
  publish_snapshots();
  simulation.run_for(std::chrono::seconds(20));
  EXPECT_EQ(read_problem(), "");
}

TEST_F(CoverageTest, DeenergizedBusesAreNotLost) {
  for (const int feeder : {0, 1}) open_line(ThreeFeederNetwork::get_line_id(feeder, 0));
  publish_snapshots();
  EXPECT_EQ(read_problem(), "");
}

}  // namespace
}  // namespace gridse::api
