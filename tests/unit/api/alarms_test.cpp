#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

class AlarmsTest : public ServiceTest {
 public:
  // Every bus of the network is near 1 pu.
  void set_high_limit(double high_pu, int delay_ms = 0) {
    const Json settings = {{"voltage_levels", {{{"low_pu", 0.5}, {"high_pu", high_pu}}}}, {"delay_ms", delay_ms}};
    const Exchange& exchange = send_request({"PUT", "/v1/alarms/settings", {}, net::share_bytes(settings.dump())});
    EXPECT_EQ(exchange.status, 200) << exchange.body;
  }

  // Returns the alarms once they reflect `snapshot_id`.
  Json wait_for_alarms(SnapshotId snapshot_id) {
    simulation.run_for(4 * cluster.period);
    const Json list = get_json("/v1/alarms");
    EXPECT_GE(list.at("evaluated_snapshot_id"), snapshot_id);
    EXPECT_EQ(send_request({.target = "/v1/alarms"}, 1).parse_body().at("alarms"), list.at("alarms"));
    return list.at("alarms");
  }
};

TEST_F(AlarmsTest, SurviveGatewayRestartsAndSkippedSnapshots) {
  set_high_limit(0.99);
  const std::size_t alarm_count = wait_for_alarms(publish_snapshot()).size();
  ASSERT_EQ(alarm_count, get_json("/v1/topology/1").at("feeders").size());
  const std::string target = "/v1/alarms/1/acknowledgement";
  const Json acknowledged = send_request({"POST", target, {{"Authorization", "Bearer operator"}}}).parse_body();
  EXPECT_EQ(acknowledged.at("acknowledged_by"), "desk-1");
  EXPECT_EQ(acknowledged.at("state"), "active");
  EXPECT_EQ(acknowledged.at("data_missing"), true);

  start_gateway(0);
  start_gateway(1);
  EXPECT_EQ(wait_for_alarms(simulation.get_time_ms()).back(), acknowledged);
  EXPECT_EQ(post_body(target, "").parse_body(), acknowledged);
  EXPECT_EQ(get_json("/v1/alarms/settings").at("voltage_levels").at(0).at("high_pu"), 0.99);

  set_high_limit(1.1);
  const Json alarms = wait_for_alarms(publish_snapshot());
  ASSERT_EQ(alarms.size(), alarm_count);
  for (const Json& alarm : alarms) {
    EXPECT_EQ(alarm.at("state"), "cleared");
    EXPECT_EQ(alarm.at("acknowledged"), alarm.at("id") == 1);
  }
}

TEST_F(AlarmsTest, StayIfPseudoValuesReplaceTheReadingsAfterTheFirstViolation) {
  const auto set_voltages = [this](double voltage, grid::Origin origin) {
    edit_frame = [=](std::vector<grid::SensorUpdate>& frame) {
      for (grid::SensorUpdate& update : frame) {
        if (update.component == grid::Component::kSymVoltageSensor) {
          update.phases[0].measured[0] = voltage;
          update.origin = origin;
        }
      }
    };
  };
  set_high_limit(1.05);
  set_voltages(10'800, grid::Origin::kMeasured);
  publish_snapshot();
  for (const grid::Origin origin : {grid::Origin::kPseudo, grid::Origin::kMeasured}) {
    set_voltages(10'000, origin);
    const Json alarms = wait_for_alarms(publish_snapshot());
    ASSERT_EQ(alarms.size(), get_json("/v1/topology/1").at("feeders").size());
    for (const Json& alarm : alarms) {
      EXPECT_EQ(alarm.at("state"), origin == grid::Origin::kPseudo ? "active" : "cleared");
    }
  }
}

TEST_F(AlarmsTest, FailoverNeitherRestartsTheDelayNorOmitsSnapshots) {
  set_high_limit(0.99, 3 * cluster.period.count());
  const SnapshotId first_id = publish_snapshot();
  publish_snapshot();
  // Either gateway may be the evaluator.
  for (const char* gateway : {"gateway-0", "gateway-1"}) {
    disconnect_etcd(gateway);
    for (int count = 0; count < 5; ++count) {
      publish_snapshot();
    }
    const int connected_gateway = gateway == std::string_view("gateway-0") ? 1 : 0;
    const Json list = send_request({.target = "/v1/alarms"}, connected_gateway).parse_body();
    EXPECT_GE(list.at("evaluated_snapshot_id"), simulation.get_time_ms() - (2 * cluster.period.count()));
    EXPECT_EQ(list.at("alarms").at(0).at("raised_snapshot_id"), first_id + (3 * cluster.period.count()));
  }
}

TEST_F(AlarmsTest, DelayedDuplicateDoesNotRestoreOlderSettings) {
  const net::HttpRequest request{
      "PUT", "/v1/alarms/settings", {}, net::share_bytes(R"({"delay_ms": 1, "version": 0})")};
  EXPECT_EQ(send_request(request).parse_body().at("version"), 1);
  EXPECT_EQ(send_request(request, 1).parse_body().at("version"), 1);
  set_high_limit(1.1, 2);
  EXPECT_EQ(send_request(request, 1).status, 409);
  EXPECT_EQ(get_json("/v1/alarms/settings").at("delay_ms"), 2);
}

TEST_F(AlarmsTest, RequestThatWaitedInAPausedGatewayDoesNotRestoreOlderSettings) {
  const net::HttpRequest request{"PUT", "/v1/alarms/settings", {}, net::share_bytes(R"({"delay_ms": 1})")};
  simulation.get_node("gateway-1").pause();
  simulation.run_for(Duration(1000));
  EXPECT_EQ(send_request(request).status, 200);
  set_high_limit(1.1, 2);
  simulation.get_node("gateway-1").resume();
  EXPECT_EQ(send_request(request, 1).status, 503);
  EXPECT_EQ(get_json("/v1/alarms/settings").at("delay_ms"), 2);
  simulation.run_for(2 * cluster.period);
  EXPECT_EQ(send_request(request, 1).parse_body().at("delay_ms"), 1);
}

TEST_F(AlarmsTest, RequestThatWaitedInAPausedGatewayAndThenForEtcdDoesNotRestoreOlderSettings) {
  const net::HttpRequest request{"PUT", "/v1/alarms/settings", {}, net::share_bytes(R"({"delay_ms": 1})")};
  simulation.get_node("gateway-1").pause();
  simulation.run_for(Duration(1000));
  set_high_limit(1.1, 2);
  simulation.get_fault_model().get_transaction_delays = [](const std::string& sender, const auto&) {
    return protocol::FaultModel::TransactionDelays{Duration(sender == "gateway-1" ? 700 : 1)};
  };
  simulation.get_node("gateway-1").resume();
  // A gateway applies its updates one after another.
  for (int count = 0; count < 5; ++count) {
    start_request(request, 1);
  }
  simulation.run_for(5 * cluster.period);
  EXPECT_EQ(get_json("/v1/alarms/settings").at("delay_ms"), 2);
}

TEST_F(AlarmsTest, RequestThatWaitedForEtcdDoesNotRestoreOlderSettings) {
  const net::HttpRequest request{"PUT", "/v1/alarms/settings", {}, net::share_bytes(R"({"delay_ms": 1})")};
  simulation.get_fault_model().get_transaction_delays = [](const std::string& sender, const auto&) {
    return protocol::FaultModel::TransactionDelays{Duration(sender == "gateway-1" ? 400 : 1)};
  };
  const Exchange& delayed = start_request(request, 1);
  simulation.run_for(Duration(100));
  EXPECT_EQ(send_request(request).status, 200);
  set_high_limit(1.1, 2);
  simulation.run_for(cluster.period);
  EXPECT_EQ(delayed.status, 503);
  EXPECT_EQ(get_json("/v1/alarms/settings").at("delay_ms"), 2);
}

TEST_F(AlarmsTest, RequestThatChangesNothingOvertakesAnEarlierOne) {
  set_high_limit(1.1, 2);
  simulation.get_fault_model().get_transaction_delays = [](const std::string& sender, const auto&) {
    return protocol::FaultModel::TransactionDelays{Duration(sender == "gateway-1" ? 400 : 1)};
  };
  const Exchange& delayed =
      start_request({"PUT", "/v1/alarms/settings", {}, net::share_bytes(R"({"delay_ms": 1})")}, 1);
  simulation.run_for(Duration(100));
  set_high_limit(1.1, 2);
  simulation.run_for(cluster.period);
  EXPECT_EQ(delayed.status, 503);
  EXPECT_EQ(get_json("/v1/alarms/settings").at("delay_ms"), 2);
}

TEST_F(AlarmsTest, ConcurrentSettingsOnOneGatewayApplyInOrder) {
  const Exchange& first = start_request({"PUT", "/v1/alarms/settings", {}, net::share_bytes(R"({"delay_ms": 1})")}, 0);
  set_high_limit(1.1, 2);
  EXPECT_EQ(first.status, 200);
  EXPECT_EQ(get_json("/v1/alarms/settings").at("delay_ms"), 2);
}

TEST_F(AlarmsTest, ListNamesTheSnapshotsThatALongBacklogOmitted) {
  wait_for_alarms(publish_snapshot());
  EXPECT_EQ(get_json("/v1/alarms").value("unevaluated_snapshots", Json(0)), Json());
  simulation.get_node("gateway-0").pause();
  simulation.get_node("gateway-1").pause();
  simulation.run_for(70 * cluster.period);
  start_gateway(0);
  start_gateway(1);
  wait_for_alarms(simulation.get_time_ms() - (64 * cluster.period.count()));
  EXPECT_EQ(get_json("/v1/alarms").value("unevaluated_snapshots", Json(0)), Json()) << "all were skipped";

  const SnapshotId omitted_id = publish_snapshot();
  simulation.get_node("gateway-0").kill();
  simulation.get_node("gateway-1").kill();
  simulation.run_for(70 * cluster.period);
  start_gateway(0);
  start_gateway(1);
  wait_for_alarms(omitted_id + 1);
  EXPECT_EQ(get_json("/v1/alarms").value("unevaluated_snapshots", Json(0)),
            Json({{"first_snapshot_id", omitted_id}, {"last_snapshot_id", omitted_id}}));
}

TEST_F(AlarmsTest, RefuseInvalidRequests) {
  const Json defaults = get_json("/v1/alarms/settings");
  EXPECT_EQ(defaults.at("delay_ms"), 10'000);
  EXPECT_EQ(post_body("/v1/alarms/0/acknowledgement", "").status, 404);
  for (const char* body : {"{", "{delay_ms:7,}", R"({"voltage_levels": [null]})", R"({"voltage_levels": [[]]})"}) {
    EXPECT_EQ(send_request({"PUT", "/v1/alarms/settings", {}, net::share_bytes(body)}).status, 400) << body;
  }
  EXPECT_EQ(send_request({"PUT", "/v1/alarms/settings", {}, net::share_bytes(std::string(20'000, ' '))}).status, 413);
  EXPECT_EQ(get_json("/v1/alarms/settings"), defaults);
  disconnect_etcd("gateway-0");
  EXPECT_EQ(send_request({.target = "/v1/alarms"}).status, 503);
}

}  // namespace
}  // namespace gridse::api
