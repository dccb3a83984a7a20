// Held values and switch states from the broker to the estimates and the status. `simulate --telemetry` has their
// races.

#include "unit/api/telemetry_site.h"

namespace gridse::api {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class TelemetryValueTest : public TelemetrySiteTest {
 protected:
  void start_with_held_power(std::string_view columns = "") {
    start_site(fmt::format("meters/load#p,22,kW,900{}", columns));
    publish_text("load", R"({"p": 100})");
    expect_power(kLoadMeter, 100);
  }
};

TEST_F(TelemetryValueTest, HeartbeatKeepsAnUnchangedPlainValue) {
  start_site("meters/load,22,kW,900,yes");
  for (const char* payload : {"100", "alive"}) {
    publish_text("load", payload);
    expect_power(kLoadMeter, 100);
  }
}

TEST_F(TelemetryValueTest, FalseOrAnEmptyPayloadEndsTheHoldOfAnUnchangedValue) {
  start_site("meters/load#p,22,kW,900,yes");
  for (const char* payload : {"false", ""}) {
    publish_text("load", R"({"p": 100})");
    expect_power(kLoadMeter, 100);
    publish_text("load", payload);
    expect_power(kLoadMeter, std::nullopt);
  }
}

TEST_F(TelemetryValueTest, InvalidValueWithAFutureTimeEndsAHold) {
  start_with_held_power();
  publish_timed("load", {{"p", nullptr}}, /*is_retained=*/false, Duration(60'000));
  expect_power(kLoadMeter, std::nullopt);
}

TEST_F(TelemetryValueTest, IntegerReactivePowerIsNoQuality) {
  start_site("meters/load#p,22,kW,900,,,192,none");
  publish_text("load", R"({"p": 50, "q": 0})");
  expect_power(kLoadMeter, 50);
}

TEST_F(TelemetryValueTest, BadQualityAfterAFractionAndARollingRestartEndsAHold) {
  start_site("meters/load#p,22,kW,900,,,192\nmeters/named#p,23,kW,900,,,192,q");
  for (const auto& [topic, sensor_id] : {std::pair("load", kLoadMeter), std::pair("named", kSecondLoadMeter)}) {
    publish_text(topic, R"({"p": 200, "q": 0.5})");
    publish_text(topic, R"({"p": 100, "q": 192})");
    expect_power(sensor_id, 100);
    restart_each_gateway();
    expect_power(sensor_id, 100);
    publish_text(topic, R"({"p": 50, "q": 0})");
    expect_power(sensor_id, std::nullopt);
  }
}

// A bridge that reconnects publishes a retained message as a new one.
TEST_F(TelemetryValueTest, ValueWithoutATimeIsNotUsedIfItsSourceDeclaresDeviceTimes) {
  start_site("meters/load#p,22,kW,900", R"(time = "device")");
  publish_text("load", R"({"p": 900})");
  expect_power(kLoadMeter, std::nullopt);
  EXPECT_THAT(get_source(0).at("last_error"), HasSubstr("the message has no time"));
  EXPECT_EQ(count_gateways_without("meters/load#p"), 2);
}

TEST_F(TelemetryValueTest, UnretainedValueSurvivesARestartOfEachGateway) {
  start_with_held_power();
  restart_each_gateway();
  EXPECT_EQ(count_gateways_without("meters/load#p"), 0);
  expect_power(kLoadMeter, 100);
}

TEST_F(TelemetryValueTest, ValueThatWaitedIsNotMeasuredForALaterSnapshot) {
  is_voltage_reported = false;
  start_site("");
  for (int count = 0; count < 2; ++count) {
    get_gateway(1).pause();
    simulation.run_for(kPeriod / 2);
    publish_text("source", R"({"u": 2e4})");
    const SnapshotId snapshot_id = begin_snapshot() + 2 * kPeriod.count();
    simulation.run_for(2 * kPeriod - Duration(50));
    get_gateway(1).resume();
    EXPECT_EQ(read_input(snapshot_id, kVoltageSensor, "origin"), "held");
  }
  EXPECT_EQ(read_input(begin_snapshot(), kVoltageSensor, "origin"), "held");
}

TEST_F(TelemetryValueTest, GatewayThatMissedAWithdrawalStopsHoldingTheValue) {
  start_with_held_power();
  links["gateway-1"].cut_count = 1;
  run_until_settled();
  EXPECT_FALSE(get_source(1).at("connected"));
  EXPECT_THAT(get_status().at("problems"),
              Contains(HasSubstr("only gateway-0 is connected to telemetry source meters")));
  publish_text("load", R"({"p": null})");
  links["gateway-1"].cut_count = 0;
  expect_power(kLoadMeter, std::nullopt);
  expect_power(kLoadMeter, std::nullopt);
}

TEST_F(TelemetryValueTest, FirstSnapshotOfAStallLacksAValueThatWasWithdrawnInIt) {
  model["gridse"]["streams"] = {{"slow", {kLoadMeter}}};
  start_with_held_power();
  const SnapshotId snapshot_id = begin_snapshot() + kPeriod.count();
  simulation.run_for(kPeriod - Duration(400));
  links["gateway-1"].stall_count = 1;
  publish_text("load", R"({"p": null})");
  EXPECT_EQ(read_input(snapshot_id, kLoadMeter, "value"), nullptr);
}

TEST_F(TelemetryValueTest, MergeKeepsAValueThatTheOtherGatewayHasLostUnnoticed) {
  start_with_held_power();
  links["gateway-1"].silent_loss_count = 1;
  publish_text("load", R"({"p": 200})");
  links["gateway-1"].silent_loss_count = 0;
  for (const int cut_count : {1, 0}) {
    simulation.run_for(kPeriod);
    links["gateway-0"].cut_count = cut_count;
  }
  run_until_settled();
  get_gateway(1).pause();
  expect_power(kLoadMeter, 200);
}

class TelemetrySwitchTest : public TelemetrySiteTest {
 protected:
  static constexpr const char* kAddress = "meters/bay#s";

  void start_with_breaker(std::string_view settings = "") { start_site("meters/bay#s,6,from_status", settings); }
  void report_state(const char* state, Duration offset = {}) {
    publish_timed("bay", {{"s", state}}, /*is_retained=*/true, offset);
  }

  // Each gateway and the status must list it.
  void expect_doubt(const std::string& cause, int reported_value) {
    const Json expected = {{{"id", kBreaker},
                            {"address", kAddress},
                            {"terminals", Json::array({1})},
                            {"cause", cause},
                            {"reported_value", reported_value}}};
    const std::string key = cause == "overridden" ? "overridden_switches" : "unknown_switches";
    run_until_settled();
    for (const int gateway : {0, 1}) EXPECT_EQ(get_source(gateway).at(key), expected);
    EXPECT_EQ(get_status().at("telemetry").at(0).at(key), expected);
  }

  // Returns the reason of the zone of bus 3, which the breaker supplies, in the next estimate and in its history.
  Json read_suspect_reason() {
    const SnapshotId snapshot_id = begin_snapshot();
    const Json zones = get_json(fmt::format("/v1/estimates/{}?wait_ms=5000&bus=3", snapshot_id)).at("zones");
    const Json history = get_json(fmt::format("/v1/buses/3/history?from={0}&to={0}&suspect=true", snapshot_id));
    EXPECT_EQ(history.at("history").at("suspect").at(0), zones.at(0).at("suspect"));
    return zones.at(0).value("suspect_reason", Json());
  }

  // The gateways do not notice that they lose what `publish` sends. It returns once they can have found it.
  void drop_messages(const std::vector<std::string>& gateways, const std::function<void()>& publish) {
    for (const std::string& name : gateways) links[name].silent_loss_count = 1;
    publish();
    for (const std::string& name : gateways) links[name].silent_loss_count = 0;
    simulation.run_for(kPeriod);
  }
};

TEST_F(TelemetrySwitchTest, EntryOverridesTheDeviceAcrossRestartsUntilItIsReleased) {
  start_with_breaker();
  report_state("open");
  EXPECT_THAT(list_logged_statuses(), ElementsAre(0));
  enter_status(1);
  for (const auto& coordinator : cluster.get_nodes(protocol::NodeRole::kCoordinator)) start_node(coordinator);
  restart_both_gateways([this] { report_state("open"); });
  expect_doubt("overridden", 0);
  EXPECT_THAT(get_status().at("warnings"), Contains(HasSubstr("an operator's entry stands")));
  EXPECT_THAT(list_logged_statuses(), ElementsAre(0, 1));
  submit_change({{"release", {kBreaker}}});
  EXPECT_THAT(list_logged_statuses(), ElementsAre(0, 1, 0));
  EXPECT_EQ(count_gateways_without(kAddress), 0);
}

TEST_F(TelemetrySwitchTest, StateAfterAClockResetIsUnknownUntilAnOperatorEntersIt) {
  start_with_breaker();
  report_state("open");
  EXPECT_THAT(list_logged_statuses(), ElementsAre(0));
  report_state("closed", Duration(-60'000));
  start_gateway(1);
  expect_doubt("unordered", 1);
  enter_status(1);
  EXPECT_THAT(list_logged_statuses(), ElementsAre(0, 1, 1));
  report_state("open", Duration(-60'000));
  EXPECT_THAT(list_logged_statuses(), ElementsAre(0, 1, 1, 0));
  EXPECT_EQ(count_gateways_without(kAddress), 0);
}

TEST_F(TelemetrySwitchTest, StateThatABrokerRestoresIsNotAppliedAndIsUnknownUntilTheDeviceReports) {
  start_with_breaker();
  publish_text("bay", R"({"s": "closed"})", /*is_retained=*/true);
  EXPECT_EQ(count_gateways_without(kAddress), 0);
  broker.saved = broker.retained;
  publish_text("bay", R"({"s": "open"})", /*is_retained=*/true);
  EXPECT_THAT(list_logged_statuses(), ElementsAre(0));
  broker = {.retained = broker.saved};
  expect_doubt("unordered", 1);
  publish_text("bay", R"({"s": "open"})", /*is_retained=*/true);
  EXPECT_EQ(count_gateways_without(kAddress), 0);
  EXPECT_THAT(list_logged_statuses(), ElementsAre(0));
}

TEST_F(TelemetrySwitchTest, EarlyReportThatNoGatewayReceivedDoesNotOverrideAnEntry) {
  start_with_breaker();
  for (auto& [name, link] : links) link.cut_count = 1;
  simulation.run_for(kPeriod);
  report_state("closed", 5 * kPeriod);
  enter_status(0);
  simulation.run_for(5 * kPeriod);
  for (auto& [name, link] : links) link.cut_count = 0;
  expect_doubt("overridden", 1);
  EXPECT_THAT(list_logged_statuses(), ElementsAre(0));
}

TEST_F(TelemetrySwitchTest, StateWhoseSuccessorIsLostUnnoticedExpires) {
  start_with_breaker("state_timeout_s = 3");
  links["gateway-0"].cut_count = 1;
  simulation.run_for(kPeriod);
  publish_text("bay", R"({"s": "closed"})");
  EXPECT_EQ(count_gateways_without(kAddress), 1);
  links["gateway-1"].silent_loss_count = 1;
  publish_text("bay", R"({"s": "open"})");
  links["gateway-1"].silent_loss_count = 0;
  simulation.run_for(2 * kPeriod);
  EXPECT_EQ(count_gateways_without(kAddress), 2);
  publish_text("bay", R"({"s": "open"})");
  EXPECT_THAT(list_logged_statuses(), ElementsAre(0));
}

TEST_F(TelemetrySwitchTest, RetainedReportThatTheBrokerDropsIsLoggedOnce) {
  start_with_breaker();
  publish_text("bay", R"({"s": "closed"})", /*is_retained=*/true);
  simulation.run_for(2 * kPeriod);
  drop_messages({"gateway-0", "gateway-1"}, [this] { publish_text("bay", R"({"s": "open"})", /*is_retained=*/true); });
  EXPECT_THAT(list_logged_statuses(), ElementsAre(0));
  drop_messages({"gateway-1"}, [this] { publish_text("bay", R"({"s": "closed"})", /*is_retained=*/true); });
  EXPECT_THAT(list_logged_statuses(), ElementsAre(0, 1));
  EXPECT_EQ(count_gateways_without(kAddress), 0);
}

TEST_F(TelemetrySwitchTest, DroppedReclosingIsLoggedIfItHasATimeAndIsUnknownOtherwise) {
  start_with_breaker();
  report_state("open");
  drop_messages({"gateway-0", "gateway-1"}, [this] { report_state("closed", Duration(1)); });
  EXPECT_THAT(list_logged_statuses(), ElementsAre(0, 1));
  publish_text("bay", R"({"s": "open"})", /*is_retained=*/true);
  drop_messages({"gateway-0", "gateway-1"}, [this] { publish_text("bay", R"({"s": "closed"})", true); });
  expect_doubt("unordered", 1);
}

TEST_F(TelemetrySwitchTest, OlderRetainedReportDoesNotRefuteAnUnretainedOne) {
  start_with_breaker();
  report_state("closed");
  simulation.run_for(kPeriod);
  publish_timed("bay", {{"s", "open"}});
  simulation.run_for(3 * kPeriod);
  EXPECT_THAT(list_logged_statuses(), ElementsAre(0));
  EXPECT_EQ(count_gateways_without(kAddress), 0);
}

TEST_F(TelemetrySwitchTest, EstimateIsSuspectWhileNoGatewayConfirmsAState) {
  start_with_breaker();
  EXPECT_EQ(read_suspect_reason(), "switch_state");
  const std::string path = fmt::format("/v1/estimates/{}?wait_ms=5000", begin_snapshot());
  const Json estimate = get_json(path);
  EXPECT_EQ(estimate.at("zones").back().at("suspect_element_id"), kBreaker);
  report_state("closed");
  links["gateway-0"].cut_count = 1;
  simulation.run_for(kPeriod);
  EXPECT_EQ(read_suspect_reason(), nullptr);
  links["gateway-0"].cut_count = 0;
  restart_both_gateways();
  EXPECT_EQ(get_json(path), estimate);
}

TEST_F(TelemetrySwitchTest, EstimateIsSuspectWhileAReportContradictsTheLogButNotUnderAnOverride) {
  start_with_breaker();
  report_state("open");
  simulation.run_for(kPeriod);
  EXPECT_EQ(read_suspect_reason(), nullptr);
  report_state("closed", Duration(-60'000));
  simulation.run_for(kPeriod);
  for (int index = 0; index < 10; ++index) EXPECT_EQ(read_suspect_reason(), "switch_state") << index;
  enter_status(0);
  EXPECT_EQ(read_suspect_reason(), nullptr);
}

// The gateways bind their point maps to the new model in turn, and meanwhile have different IDs for the breaker.
TEST_F(TelemetrySwitchTest, UnknownBreakerMakesEachEstimateSuspectAcrossARenumbering) {
  model["gridse"]["names"] = {{std::to_string(kBreaker), "bay"}};
  start_with_breaker();
  for (const Id id : {60, 61}) {
    model["data"]["line"][1]["id"] = id;
    model["gridse"]["names"] = {{std::to_string(id), "bay"}};
    EXPECT_EQ(post_json("/v1/models", model).status, 200);
    for (int index = 0; index < 7; ++index) EXPECT_EQ(read_suspect_reason(), "switch_state") << id << " " << index;
  }
}

TEST_F(TelemetrySwitchTest, HealthyBreakerMakesNoEstimateSuspect) {
  start_with_breaker();
  report_state("closed");
  links["gateway-1"].latency = Duration(40);
  simulation.run_for(kPeriod);
  for (int index = 0; index < 40; ++index) {
    if (index % 10 == 5) start_gateway(1);
    simulation.schedule_event(Duration(index * 53 % 1000),
                              [this, index] { report_state(index % 2 == 0 ? "open" : "closed"); });
    EXPECT_EQ(read_suspect_reason(), nullptr) << index;
  }
}

// A restarted coordinator takes the earlier of the two times.
TEST_F(TelemetrySwitchTest, UndatedReportKeepsItsTimeWhileOneStoreIsBehindAndAnotherIsDown) {
  start_with_breaker();
  simulation.get_node("store-0").set_clock_offset(-std::chrono::hours(24));
  simulation.get_node("store-1").pause();
  for (const auto& coordinator : cluster.get_nodes(protocol::NodeRole::kCoordinator)) start_node(coordinator);
  start_gateway(1);
  simulation.run_for(3 * kPeriod);
  const std::int64_t time_ms = simulation.get_time_ms();
  publish_text("bay", R"({"s": "open"})");
  simulation.run_for(kPeriod);
  simulation.get_node("store-1").resume();
  run_until_settled();
  EXPECT_THAT(list_logged_statuses(), ElementsAre(0));
  EXPECT_NEAR(get_json("/v1/topology/latest").at("effective_time_ms").get<std::int64_t>() - time_ms, 0, 50);
}

TEST_F(TelemetrySwitchTest, NumericStatusIsRefusedUntilItsEncodingIsDeclared) {
  publish_text("bay", R"({"s": 1})", /*is_retained=*/true);
  start_with_breaker();
  run_until_settled();
  EXPECT_THAT(get_status().at("problems").get<std::vector<std::string>>(),
              Contains(testing::ContainsRegex(R"(row 3, "meters/bay#s".*status_encoding)")).Times(2));
  EXPECT_THAT(list_logged_statuses(), IsEmpty());
  write_own_file("telemetry.toml", config + R"(status_encoding = "double_point")");
  start_gateway(1);
  EXPECT_THAT(list_logged_statuses(), ElementsAre(0));
}

}  // namespace
}  // namespace gridse::api
