// A chain of unmetered loads with sensors only at its head. Its last loads lose their supply without a report.

#include <random>

#include "grid/network_json.h"
#include "support/renumbered_network.h"
#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

class FlowStepsTest : public testing::Test, public ServiceCluster {
 protected:
  static constexpr int kLoadCount = 12;
  static constexpr int kSuppliedLoadCount = 8;
  static constexpr double kLoadPower = 1e5;
  static constexpr Id kVoltmeterId = 4;
  static constexpr Id kFlowSensorId = 13;

  FlowStepsTest() {
    model_.sources.push_back({.id = 1, .node = 0, .u_ref = 1});
    model_.nodes.push_back({0, 10e3});
    for (Id node_id = 10; node_id <= 10 * kLoadCount; node_id += 10) {
      model_.nodes.push_back({node_id, 10e3});
      model_.lines.push_back({.id = node_id + 1, .from_node = node_id - 10, .to_node = node_id, .r1 = 0.1, .x1 = 0.1});
      model_.sym_loads.push_back({.id = node_id + 2, .node = node_id, .p_specified = kLoadPower, .q_specified = 0});
    }
    model_.sensors.push_back({.id = kVoltmeterId, .measured_object = 0, .phases = {{.sigma = 10}}});
    model_.sensors.push_back({.id = kFlowSensorId,
                              .component = grid::Component::kSymPowerSensor,
                              .measured_object = 11,
                              .measured_terminal_type = grid::TerminalType::kBranchFrom,
                              .phases = {{.sigma = 5e3}}});
    model_.streams["head"] = {kVoltmeterId, kFlowSensorId};
    model_ = grid::add_external_ids(model_);
    start_services(model_, {.target_zone_size = 5});
    for (int count = 0; count < 5; ++count) EXPECT_FALSE(publish_readings(kLoadCount));
  }

  SnapshotId send_readings(int load_count, int gateway) {
    const SnapshotId snapshot_id = begin_snapshot();
    const double noise = std::normal_distribution()(random_);
    const std::vector<grid::SensorUpdate> frame{
        {kVoltmeterId + id_offset_, grid::Component::kSymVoltageSensor, {{.measured = {10e3 + (10 * noise)}}}},
        {kFlowSensorId + id_offset_,
         grid::Component::kSymPowerSensor,
         {{.measured = {(load_count * kLoadPower) + (5e3 * noise), 0}}}}};
    const std::string target = fmt::format("/v1/snapshots/{}/streams/head?model_version={}", snapshot_id, version_);
    EXPECT_EQ(send_request({"POST", target, {}, net::share_bytes(grid::encode_binary_frame(frame))}, gateway).status,
              202);
    return snapshot_id;
  }

  // Returns whether the error bars of the first bus without supply reach 0 pu, or those of any supplied one.
  bool is_outage_covered(SnapshotId snapshot_id) {
    const Json buses = get_json(fmt::format("/v1/estimates/{}?wait_ms=10000", snapshot_id)).at("buses");
    EXPECT_EQ(get_json(fmt::format("/v1/estimates/{}/audit", snapshot_id)).at("confirmed"), true);
    for (std::size_t index = 0; index < buses.at("id").size(); ++index) {
      const Json& sigma = buses.at("u_sigma_pu").at(index);
      if (buses.at("id").at(index) <= (10 * (kSuppliedLoadCount + 1)) + id_offset_ && sigma.is_number() && sigma > 0.2)
        return true;
    }
    return false;
  }

  bool publish_readings(int load_count, int gateway = 0) {
    return is_outage_covered(send_readings(load_count, gateway));
  }

  void activate_renumbered_model() {
    id_offset_ += 1000;
    const grid::Network model = grid::renumber_network(model_, [this](Id id) { return id + id_offset_; });
    const Exchange& exchange = post_body(fmt::format("/v1/models?request_id={}", version_), format_network(model));
    ASSERT_EQ(exchange.status, 200) << exchange.body;
    version_ = exchange.parse_body().at("topology_version");
  }

  void restart_gateways(const std::vector<int>& gateways = {0, 1}) {
    simulation.run_for(Duration(500));
    for (const int gateway : gateways) start_gateway(gateway);
    simulation.run_for(Duration(1000));
  }

 private:
  grid::Network model_;
  protocol::TopologyVersion version_ = protocol::kInitialTopologyVersion;
  Id id_offset_ = 0;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

TEST_F(FlowStepsTest, OutageIsCoveredAtEachGatewayUntilTheLoadReturns) {
  for (const int gateway : {0, 0, 1, 1, 0}) EXPECT_TRUE(publish_readings(kSuppliedLoadCount, gateway));
  for (const int gateway : {1, 0, 1}) EXPECT_FALSE(publish_readings(kLoadCount, gateway));
}

TEST_F(FlowStepsTest, InputsListTheStep) {
  const auto read_inputs = [this](int load_count) {
    return get_json(fmt::format("/v1/estimates/{}/inputs?wait_ms=10000", send_readings(load_count, 0)));
  };
  EXPECT_FALSE(read_inputs(kLoadCount).contains("steps"));
  const Json steps = read_inputs(kSuppliedLoadCount).at("steps");
  EXPECT_EQ(steps.at("id"), Json::array({kFlowSensorId}));
  EXPECT_NEAR(steps.at("size").at(0), (kLoadCount - kSuppliedLoadCount) * kLoadPower / kBasePower, 0.03);
}

TEST_F(FlowStepsTest, StepAndItsEndOutlastRestarts) {
  EXPECT_TRUE(publish_readings(kSuppliedLoadCount));
  for (const int gateway : {0, 1}) {
    restart_gateways();
    EXPECT_TRUE(publish_readings(kSuppliedLoadCount, gateway));
  }
  EXPECT_FALSE(publish_readings(kLoadCount));
  restart_gateways();
  EXPECT_FALSE(publish_readings(kSuppliedLoadCount + 1));
}

TEST_F(FlowStepsTest, LoadThatReturnsWhileAllGatewaysRestartEndsTheStep) {
  EXPECT_TRUE(publish_readings(kSuppliedLoadCount));
  restart_gateways();
  EXPECT_FALSE(publish_readings(kLoadCount));
}

TEST_F(FlowStepsTest, StepAndHistoryFollowARenumbering) {
  activate_renumbered_model();
  EXPECT_TRUE(publish_readings(kSuppliedLoadCount));
  activate_renumbered_model();
  restart_gateways();
  EXPECT_TRUE(publish_readings(kSuppliedLoadCount, 1));
}

TEST_F(FlowStepsTest, ReportEndsTheStepInItsFirstSnapshot) {
  EXPECT_TRUE(publish_readings(kSuppliedLoadCount));
  open_line((10 * (kSuppliedLoadCount + 1)) + 1);
  for (int count = 0; count < 5; ++count) EXPECT_FALSE(publish_readings(kSuppliedLoadCount));
}

TEST_F(FlowStepsTest, ReportThatFollowsTheFrameRemovesItsStep) {
  const SnapshotId snapshot_id = send_readings(kSuppliedLoadCount, 0);
  const std::string body = fmt::format(
      R"({{"request_id": "late", "effective_time_ms": {}, "update": {{"line": [{{"id": {}, "from_status": 0}}]}}}})",
      snapshot_id, (10 * (kSuppliedLoadCount + 1)) + 1);
  ASSERT_EQ(post_body("/v1/topology/changes", body).parse_body().at("effective_snapshot_id"), snapshot_id);
  EXPECT_FALSE(is_outage_covered(snapshot_id));
}

}  // namespace
}  // namespace gridse::api
