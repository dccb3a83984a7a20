// Telemetry across activations of its files and of network models.

#include <boost/algorithm/string/replace.hpp>

#include "unit/api/telemetry_site.h"

namespace gridse::api {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

// Holds 600 kW at the head and 300 kW at the first load.
class TelemetryActivationTest : public TelemetrySiteTest {
 protected:
  static constexpr std::string_view kCredentials = "username = 'desk'\npassword = 'correct-horse'\n";

  void start_with_powers(bool is_retained, std::string_view settings = "") {
    start_site("meters/a#head,21,kW,900\nmeters/a#load,22,kW,900", settings);
    publish_timed("a", {{"head", 600}, {"load", 300}}, is_retained, -kPeriod);
    expect_power(kHeadMeter, 600);
  }

  void double_load_ratio() { point_map += ",,2"; }
  void expect_load_ratio(int ratio) {
    publish_timed("a", {{"load", 100}});
    expect_power(kLoadMeter, 100 * ratio);
  }

  std::vector<std::string> list_problems() { return get_status().at("problems"); }

  void expect_restarted_gateways_to_hold_only_the_load() {
    expect_power(kHeadMeter, std::nullopt);
    restart_each_gateway();
    expect_power(kLoadMeter, 300);
    expect_power(kHeadMeter, std::nullopt);
  }

  void check_renumbered_sensors(const std::function<void()>& bind_point_map) {
    start_with_powers(/*is_retained=*/false);
    model["gridse"]["names"] = {{"22", "north"}, {"23", "south"}};
    activate_model(model);
    bind_point_map();
    std::swap(model["data"]["sym_power_sensor"][1]["id"], model["data"]["sym_power_sensor"][2]["id"]);
    model["gridse"]["names"] = {{"23", "north"}, {"22", "south"}};
    activate_model(model);
    for (const int power : {100, 200}) {
      run_until_settled();
      EXPECT_THAT(list_problems(), testing::IsEmpty());
      publish_timed("a", {{"head", 500}, {"load", power}});
      expect_power(kHeadMeter, 500);
      expect_power(kSecondLoadMeter, power);
      expect_power(kLoadMeter, std::nullopt);
      restart_both_gateways();
    }
  }
};

TEST_F(TelemetryActivationTest, FilesNeedNoRestartAndKeepTheHoldsOfUnchangedRows) {
  start_with_powers(/*is_retained=*/false);
  double_load_ratio();
  EXPECT_EQ(get_telemetry(0).at("telemetry_version"), nullptr);
  EXPECT_EQ(post_files().status, 200);
  // Each snapshot of both turns has the voltage and the held value.
  for (int count = 0; count < 6; ++count) {
    const SnapshotId snapshot_id = begin_snapshot();
    EXPECT_EQ(read_input(snapshot_id, kVoltageSensor, "origin"), "measured");
    EXPECT_EQ(read_input(snapshot_id, kHeadMeter, "origin"), "held");
  }
  const Json version = get_json("/v1/topology/latest").at("telemetry_version");
  for (const int gateway : {0, 1}) EXPECT_EQ(get_telemetry(gateway).at("telemetry_version"), version);
  expect_power(kHeadMeter, 600);
  expect_power(kLoadMeter, std::nullopt);
  expect_load_ratio(2);
  restart_both_gateways();
  expect_load_ratio(2);
}

TEST_F(TelemetryActivationTest, LoneGatewayKeepsItsHolds) {
  start_with_powers(/*is_retained=*/false);
  config = "gateways = ['gateway-0']\n" + config;
  activate_files();
  run_until_settled();
  EXPECT_FALSE(get_telemetry(1).at("active"));
  double_load_ratio();
  activate_files();
  expect_power(kHeadMeter, 600);
  expect_load_ratio(2);
}

TEST_F(TelemetryActivationTest, RefusedFilesLeaveTheLastOnesRunning) {
  start_with_powers(/*is_retained=*/false, kCredentials);
  double_load_ratio();
  for (const auto& [text, old_part, new_part, cause] :
       {std::tuple(&point_map, "a#head,", "a#head,99", "row 3: sensor: the network has no element"),
        std::tuple(&config, "points =", "wait_ms = 5000\npoints =", "inputs cutoff"),
        std::tuple(&config, "broker.test", "other.test", "has none for this source and address"),
        std::tuple(&config, "username", "authority = 'ca.pem'\nusername", "authority is never activated")}) {
    boost::replace_first(*text, old_part, new_part);
    const Exchange& exchange = post_files();
    EXPECT_EQ(exchange.status, 400);
    EXPECT_THAT(exchange.body, HasSubstr(cause));
    boost::replace_first(*text, new_part, old_part);
  }
  const std::string deep_body = fmt::to_string(fmt::join(std::vector<std::string>(200, R"({"a":)"), ""));
  for (const auto& [body, cause] :
       {std::pair(deep_body.c_str(), "deep"), std::pair(R"({"data": {"line": [)", "invalid")}) {
    const Exchange& exchange = post_body("/v1/telemetry?request_id=a", body);
    EXPECT_EQ(exchange.status, 400);
    EXPECT_THAT(exchange.body, HasSubstr(cause));
  }
  EXPECT_EQ(get_json("/v1/topology/changes").at("changes"), Json::array());
  EXPECT_FALSE(get_json("/v1/topology/latest").contains("telemetry_version"));
  expect_load_ratio(1);
}

TEST_F(TelemetryActivationTest, FilesWithoutCredentialsKeepThoseOfTheGateways) {
  start_with_powers(/*is_retained=*/false, kCredentials);
  usernames.clear();
  config = kConfig;
  activate_files();
  EXPECT_THAT(usernames, ElementsAre(testing::Pair("gateway-0", "desk"), testing::Pair("gateway-1", "desk")));
}

TEST_F(TelemetryActivationTest, GatewayWithoutTheCredentialsRunsUntilItHasThem) {
  start_with_powers(/*is_retained=*/false, kCredentials);
  double_load_ratio();
  activate_files();
  write_own_file("telemetry.toml", boost::replace_first_copy(config, "password", "# password"));
  start_gateway(1);
  run_until_settled();
  EXPECT_EQ(send_request({.target = "/readyz"}, 1).status, 200);
  EXPECT_THAT(list_problems(), Contains(HasSubstr("password is never activated")));
  expect_load_ratio(2);
  write_own_file("telemetry.toml", config);
  run_until_settled();
  EXPECT_TRUE(get_source(1).at("connected"));
}

TEST_F(TelemetryActivationTest, StatusReportsAnIgnoredEditOfAGatewaysOwnPointMap) {
  const auto expect_warnings = [this](int count) {
    run_until_settled();
    EXPECT_THAT(get_status().at("warnings").get<std::vector<std::string>>(),
                Contains(HasSubstr("gridse points activate")).Times(count));
  };
  start_with_powers(/*is_retained=*/false);
  point_map += '\n';
  activate_files();
  expect_warnings(0);
  write_own_file("points.csv", point_map);
  expect_warnings(0);
  point_map.pop_back();
  double_load_ratio();
  write_own_file("points.csv", point_map);
  start_gateway(1);
  expect_warnings(2);
  expect_load_ratio(1);
  activate_files();
  expect_warnings(0);
}

TEST_F(TelemetryActivationTest, GatewayWithInvalidFilesDoesNotStartAndTheOtherRuns) {
  model["data"]["sym_current_sensor"] = Json::parse(R"([{"id": 24, "measured_object": 5, "measured_terminal_type": 0,
      "i_sigma": 0.3, "i_angle_sigma": 0.01, "angle_measurement_type": 0}])");
  start_with_powers(/*is_retained=*/true);
  const std::string unit = "[sources.unit]\nprotocol = 'c37.118'\nstream_id = 1\nlisten = ['127.0.0.1:4713']\n";
  const std::string other = "[sources.other]\nprotocol = 'mqtt'\naddress = 'other.test:1883'\n";
  for (const auto& [row, source, cause] : std::vector<std::array<std::string, 3>>{
           {"", other + "client_id = 'one'", "client_id"},
           {"", other + "authority = 'absent.pem'", "TLS files"},
           {"", other + "tolerance = 5", "unknown key"},
           {"unit/1#P,23,kW", unit, "add `configuration = 2`"},
           {"unit/1#I,24,A", unit + "configuration = 2", "local angle_measurement_type"},
           {"meters/b#export,22000,kW,900", "", "row 5: sensor: the network has no element"}}) {
    write_own_file("points.csv", point_map + '\n' + row);
    write_own_file("telemetry.toml", config + source);
    start_gateway(1);
    EXPECT_THAT([this] { run_until_settled(); }, testing::ThrowsMessage<std::runtime_error>(HasSubstr(cause)));
    get_gateway(1).kill();
    expect_power(kLoadMeter, 300);
  }
  write_own_file("points.csv", point_map);
  write_own_file("telemetry.toml", config);
  start_gateway(1);
  run_until_settled();
  EXPECT_TRUE(get_source(1).at("connected"));
}

TEST_F(TelemetryActivationTest, RowFollowsItsRenumberedSensorInActivatedFiles) {
  check_renumbered_sensors([this] { activate_files(); });
}

TEST_F(TelemetryActivationTest, RowFollowsItsRenumberedSensorInAGatewaysOwnFiles) {
  check_renumbered_sensors([this] {
    write_own_file("points.csv", point_map);
    restart_each_gateway();
  });
}

TEST_F(TelemetryActivationTest, SwitchingAfterAnActivationEndsTheHoldOfAFlowButNotOfAnotherLoad) {
  start_with_powers(/*is_retained=*/true);
  model["data"]["line"][1]["from_status"] = 0;
  activate_model(model);
  expect_power(kHeadMeter, 600);
  enter_status(0);
  expect_power(kLoadMeter, 300);
  expect_restarted_gateways_to_hold_only_the_load();
}

TEST_F(TelemetryActivationTest, ActivationAfterASwitchingRevivesNoEndedHold) {
  start_with_powers(/*is_retained=*/true);
  enter_status(0);
  expect_power(kHeadMeter, std::nullopt);
  expect_power(kLoadMeter, 300);
  model["data"]["line"][1]["from_status"] = 0;
  activate_model(model);
  expect_restarted_gateways_to_hold_only_the_load();
}

TEST_F(TelemetryActivationTest, ModelThatAddsALoadEndsTheHoldOfItsFeeder) {
  start_with_powers(/*is_retained=*/true);
  model["data"]["sym_load"].push_back({{"id", 9}, {"node", 3}, {"status", 1}, {"type", 0}});
  activate_model(model);
  expect_restarted_gateways_to_hold_only_the_load();
}

TEST_F(TelemetryActivationTest, SensorThatChangesItsStreamIsFollowedWithoutARestart) {
  start_with_powers(/*is_retained=*/true);
  model["gridse"]["streams"] = {{"loads", {kLoadMeter}}};
  activate_model(model);
  expect_power(kLoadMeter, 300);
  EXPECT_THAT(list_problems(), testing::IsEmpty());
}

TEST_F(TelemetryActivationTest, ModelThatChangesAnElementStopsOnlyItsRows) {
  start_with_powers(/*is_retained=*/true);
  Json meter = model["data"]["sym_power_sensor"][1];
  meter["p_sigma"] = meter["q_sigma"] = {1e3, 1e3, 1e3};
  model["data"]["sym_power_sensor"].erase(1);
  model["data"]["asym_power_sensor"] = {meter};
  activate_model(model);
  EXPECT_THAT(list_problems(), Contains(testing::ContainsRegex("row 4 is not followed.*row 4: phase")));
  expect_power(kLoadMeter, std::nullopt);
  start_gateway(1);
  expect_power(kLoadMeter, std::nullopt);
  expect_power(kHeadMeter, 600);
}

TEST_F(TelemetryActivationTest, RepeatedRequestGetsItsResponseAfterAModelWithoutItsSensor) {
  start_site("meters/21,21,kW,900\nmeters/22,22,kW,900");
  const std::string files = Json{{"config", config}, {"points", point_map}}.dump();
  const Exchange& first = post_body("/v1/telemetry?request_id=a", files);
  ASSERT_EQ(first.status, 200) << first.body;
  model["data"]["sym_power_sensor"].erase(1);
  activate_model(model);
  EXPECT_EQ(post_body("/v1/telemetry?request_id=b", files).status, 400);
  EXPECT_EQ(post_body("/v1/telemetry?request_id=a", files).body, first.body);
}

TEST_F(TelemetryActivationTest, RowOfARemovedSensorStopsNoNeighbor) {
  start_site("meters/21,21,kW,900\nmeters/22,22,kW,900\nmeters/23,23,kW,900");
  model["data"]["sym_power_sensor"].erase(1);
  for (int count = 0; count < 2; ++count) activate_model(model);
  boost::replace_first(point_map, "ratio", "sign");
  write_own_file("points.csv", boost::replace_first_copy(point_map, ",22,kW,900", ",22,kW,900,,-1"));
  restart_each_gateway();
  EXPECT_EQ(get_telemetry(0).at("counters").at("skipped_rows"), 1);
  for (const Id sensor_id : {kHeadMeter, kSecondLoadMeter}) {
    publish_text(std::to_string(sensor_id), "300");
    expect_power(sensor_id, 300);
  }
}

TEST_F(TelemetryActivationTest, BreakerFollowsItsEndOfALineAndNeverOperatesTheLineThatInheritsItsId) {
  model["gridse"]["external_ids"] = {{"6", "bay"}};
  start_site("meters/bay#s,6,from_status");
  const auto get_open_points = [this] { return get_json("/v1/topology/latest/states").at("update").dump(); };
  Json& lines = model["data"]["line"];
  std::swap(lines[1]["from_node"], lines[1]["to_node"]);
  lines[1]["id"] = 60;
  model["gridse"]["external_ids"] = {{"60", "bay"}};
  activate_model(model);
  run_until_settled();
  publish_timed("bay", {{"s", "open"}}, /*is_retained=*/true);
  run_until_settled();
  EXPECT_THAT(get_open_points(), HasSubstr(R"("id":60,"from_status":1,"to_status":0)"));

  model["gridse"]["external_ids"] = {{"60", "other"}};
  activate_model(model);
  for (int count = 0; count < 2; ++count) {
    run_until_settled();
    EXPECT_THAT(get_open_points(), testing::Not(HasSubstr(R"("id":60)")));
    EXPECT_THAT(list_problems(), Contains(HasSubstr("is not followed")));
    restart_both_gateways();
  }
}

TEST_F(TelemetryActivationTest, PointsFollowAModelAndItsRollback) {
  model["data"]["node"].push_back({{"id", 10}, {"u_rated", 400}});
  model["data"]["transformer"] = Json::parse(R"([{"id": 11, "from_node": 2, "to_node": 10, "from_status": 1,
      "to_status": 1, "u1": 2e4, "u2": 400, "sn": 1e6, "uk": 0.06, "pk": 1e4, "i0": 0, "p0": 0, "winding_from": 2,
      "winding_to": 1, "clock": 5, "tap_side": 0, "tap_min": -2, "tap_max": 2, "tap_pos": 0, "tap_size": 500}])");
  start_site("meters/bay#s,6,from_status\nmeters/tap,11,tap");
  publish_timed("bay", {{"s", "open"}}, /*is_retained=*/true);
  publish_text("tap", "4");
  EXPECT_THAT(list_logged_statuses(), ElementsAre(0));
  Json revision = model;
  revision["data"]["line"].erase(1);
  revision["data"]["transformer"][0]["tap_max"] = 5;
  revision["data"]["sym_voltage_sensor"][0]["u_sigma"] = 2000;
  activate_model(revision);
  EXPECT_THAT(get_json("/v1/topology/changes").dump(), HasSubstr(R"("tap_pos":4)"));
  EXPECT_GT(read_input(begin_snapshot(), kVoltageSensor, "variance"), 0.009);
  activate_model(model);
  EXPECT_EQ(get_json("/v1/estimates/latest").at("buses").at("status").at(2), "deenergized");
}

}  // namespace
}  // namespace gridse::api
