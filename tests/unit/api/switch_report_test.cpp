// Switch reports, overrides and the gateway's reading of the topology log, in a simulated cluster.

#include "grid/network_json.h"
#include "reader/reader.h"
#include "telemetry/topology_follower.h"
#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

using testing::HasSubstr;

class SwitchReportTest : public ServiceTest {
 protected:
  static constexpr Id kTieId = ThreeFeederNetwork::kTieId;

  // Returns whether the report is logged.
  bool send_report(int value, std::int64_t clock_error_ms = 0, Duration cluster_clock_error = {}) {
    simulation.run_for(Duration(200));
    const Json head = get_json("/v1/topology/latest");
    protocol::Envelope message;
    message.mutable_switch_reports()->set_model_version(head["model_version"]);
    protocol::SwitchReportBatch::Group& group = *message.mutable_switch_reports()->add_groups();
    group.set_source("meters");
    const std::int64_t time_ms = simulation.get_time_ms() + cluster_clock_error.count();
    group.mutable_time()->set_device_time_ms(time_ms + clock_error_ms);
    group.mutable_time()->set_earliest_time_ms(time_ms + clock_error_ms);
    group.mutable_time()->set_arrival_time_ms(time_ms);
    group.mutable_time()->set_known_until_ms(time_ms);
    protocol::SwitchReport& report = *group.add_reports();
    report.set_element_id(kTieId);
    report.set_component(static_cast<std::uint32_t>(grid::Component::kLine));
    report.set_value(value);
    broadcast_message(simulation.get_node("gateway-0"), cluster.get_node_names(protocol::NodeRole::kCoordinator),
                      message);
    simulation.run_for(Duration(200));
    return get_json("/v1/topology/latest")["topology_version"] == head["topology_version"].get<int>() + 1;
  }

  Exchange& post_change(std::string_view members) {
    return post_body("/v1/topology/changes", fmt::format(R"({{"request_id":"{}",{}}})", ++request_count_, members));
  }

  // Over twice the number of versions between two checkpoints.
  void fill_log() {
    for (int index = 0; index < kChangeCount; ++index) {
      const Id load_id = network.get_network().sym_loads[0].id;
      ASSERT_EQ(
          post_change(fmt::format(R"("update":{{"sym_load":[{{"id":{},"status":{}}}]}})", load_id, index % 2)).status,
          200);
    }
  }

  void restart_coordinators() {
    for (const auto& node : cluster.get_nodes(protocol::NodeRole::kCoordinator)) start_node(node);
    simulation.run_for(cluster.period);
  }

  int count_changes_at_start(Duration max_hold) {
    protocol::SimulatedNode& node = simulation.start_node("gateway-1");
    node.add_role(protocol::make_membership_follower(node, cluster, protocol::NodeRole::kGateway));
    protocol::Ingest& gateway = node.add_role(protocol::make_ingest(node, cluster));
    protocol::Reader& reader = node.add_role(std::make_unique<protocol::Reader>(node, cluster));
    int change_count = 0;
    bool is_log_current = false;
    const telemetry::TopologyFollower follower(gateway, reader, {max_hold}, [&](const telemetry::LogUpdate& update) {
      if (const auto* changes = std::get_if<std::vector<protocol::LoggedChange>>(&update)) {
        change_count += static_cast<int>(changes->size());
      }
      if (const auto* is_current = std::get_if<bool>(&update)) is_log_current = *is_current;
    });
    EXPECT_TRUE(simulation.run_until([&] { return is_log_current; }, Duration(10'000)));
    return change_count;
  }

  static constexpr int kChangeCount = 600;
  int request_count_ = 0;
};

TEST_F(SwitchReportTest, StartReadsOnlyTheChangesThatCanEndAHold) {
  fill_log();
  EXPECT_LE(count_changes_at_start(Duration(0)), kChangeCount / 2);
  EXPECT_EQ(count_changes_at_start(std::chrono::minutes(1)), kChangeCount);
  simulation.run_for(std::chrono::seconds(70));
  EXPECT_LE(count_changes_at_start(std::chrono::minutes(1)), kChangeCount / 2);
}

TEST_F(SwitchReportTest, ReportWithTheTimeOfWrongClocksDoesNotConfirmIt) {
  const auto set_all_clocks = [this](Duration offset) {
    for (const auto& node : cluster.nodes) simulation.get_node(node.name).set_clock_offset(offset);
    simulation.run_for(cluster.period);
  };
  const Duration step = std::chrono::hours(1);
  publish_snapshot();
  set_all_clocks(step);
  ASSERT_TRUE(send_report(1, /*clock_error_ms=*/0, step));
  const Json record = get_json("/v1/topology/latest");
  set_all_clocks(Duration(0));
  ASSERT_LE(record["effective_snapshot_id"], simulation.get_time_ms());
  const Json estimate = get_json(fmt::format("/v1/estimates/{}", publish_snapshot()));
  EXPECT_GE(estimate["topology_version"], record["topology_version"]);
}

TEST_F(SwitchReportTest, OrderOfReportsSurvivesACheckpointAndAnActivation) {
  ASSERT_TRUE(send_report(1));
  const Json record = get_json("/v1/topology/latest");
  EXPECT_EQ(record["author"], "meters");
  EXPECT_EQ(record["report"]["device_time_ms"], record["effective_time_ms"]);
  fill_log();
  restart_coordinators();
  EXPECT_FALSE(send_report(0, -3'600'000));
  ASSERT_EQ(post_body("/v1/models?request_id=model", grid::format_network(network.get_network())).status, 200);
  restart_coordinators();
  EXPECT_FALSE(send_report(0, -3'600'000));
  EXPECT_TRUE(send_report(0));
}

TEST_F(SwitchReportTest, OverrideSurvivesACheckpointAndAnActivationUntilItIsReleased) {
  ASSERT_EQ(post_change(R"("update":{"line":[{"id":3,"from_status":0}]})").status, 200);
  fill_log();
  restart_coordinators();
  EXPECT_FALSE(send_report(1));
  ASSERT_EQ(post_body("/v1/models?request_id=model", grid::format_network(network.get_network())).status, 200);
  restart_coordinators();
  EXPECT_FALSE(send_report(1));
  EXPECT_EQ(post_change(R"("release":[3])").parse_body()["release"], Json::array({3}));
  EXPECT_TRUE(send_report(1));
}

TEST_F(SwitchReportTest, OverrideFollowsItsLineThroughARenumberingAndARollback) {
  grid::Network model = network.get_network();
  for (const grid::Line& line : model.lines) model.external_ids[line.id] = fmt::format("mRID {}", line.id);
  const Json labelled = post_body("/v1/models?request_id=labelled", grid::format_network(model)).parse_body();
  ASSERT_EQ(post_change(R"("update":{"line":[{"id":3,"from_status":0}]})").status, 200);
  grid::Line& tie = *std::ranges::find(model.lines, kTieId, &grid::Line::id);
  grid::Line& other = *std::ranges::find(model.lines, ThreeFeederNetwork::get_line_id(0, 100), &grid::Line::id);
  std::swap(model.external_ids[tie.id], model.external_ids[other.id]);
  std::swap(tie.id, other.id);
  ASSERT_EQ(post_body("/v1/models?request_id=renumbered", grid::format_network(model)).status, 200);
  EXPECT_TRUE(send_report(0)) << "the line that has got the ID has no override";
  const std::string rollback = fmt::format("/v1/models/{}/activation", labelled.at("topology_version").dump());
  ASSERT_EQ(post_body(rollback + "?request_id=rollback", "").status, 200);
  EXPECT_FALSE(send_report(1));
}

TEST_F(SwitchReportTest, ReleaseIsIdempotentAndValidated) {
  const Json record = post_change(R"("release":[3, 2, 3])").parse_body();
  request_count_ = 0;
  EXPECT_EQ(post_change(R"("release":[2, 3])").parse_body(), record);
  request_count_ = 0;
  EXPECT_EQ(post_change(R"("release":[2])").status, 409);
  for (const auto& [members, error] :
       {std::pair(R"("release":[99])", "no element 99"),
        std::pair(R"("release":[99999999999])", "no element 99999999999"),
        std::pair(R"("release":[])", "expected 1 to 1000"), std::pair(R"("release":["3"])", "an element ID"),
        std::pair(R"("release":[3],"update":{})", "neither an update")}) {
    const Exchange& exchange = post_change(members);
    EXPECT_EQ(exchange.status, 400) << members;
    EXPECT_THAT(exchange.body, HasSubstr(error));
  }
}

}  // namespace
}  // namespace gridse::api
