#include "grid/network_json.h"
#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

using testing::HasSubstr;

constexpr Id kAddedBusId = 500;
constexpr Id kAddedLineId = 501;

class ModelsTest : public ServiceTest {
 public:
  // Replaces the last bus of the third feeder with a bus without sensors, and halves a sigma of the first feeder.
  ModelsTest() {
    const auto is_removed = [this](Id id) { return id >= removed_bus_id; };
    const auto is_element_removed = [&](const auto& element) { return is_removed(element.id); };
    grid::visit_equipment(revision,
                          [&](grid::Component, auto& elements) { std::erase_if(elements, is_element_removed); });
    std::erase_if(revision.sensors, is_element_removed);
    std::erase_if(revision.streams.at("stream-2"), is_removed);
    revision.nodes.push_back({kAddedBusId, 10e3});
    revision.lines.push_back({.id = kAddedLineId, .from_node = removed_bus_id - 10, .to_node = kAddedBusId, .r1 = 0.1});
    revision.sensors.front().phases.front().sigma = 5;
  }

  Exchange& post_revision(const std::string& query) {
    return post_body("/v1/models?" + query, grid::format_network(revision));
  }

  Json activate_revision(const std::string& request_id = "activation") {
    const Exchange& exchange = post_revision("request_id=" + request_id);
    EXPECT_EQ(exchange.status, 200) << exchange.body;
    return exchange.parse_body();
  }

  Exchange& post_frame(SnapshotId snapshot_id, const std::string& stream, const std::optional<std::string>& body = {}) {
    return post_body(fmt::format("/v1/snapshots/{}/streams/{}", snapshot_id, stream),
                     body.value_or(grid::encode_binary_frame(network.make_frame(stream, 0))));
  }

  // Sends the same readings for every snapshot, encoded for the initial model.
  void post_frames(SnapshotId snapshot_id) {
    for (const auto& [stream, sensor_ids] : network.get_network().streams) {
      EXPECT_EQ(post_frame(snapshot_id, stream).parse_body().at("status"), "received");
    }
  }

  Json read_estimate(SnapshotId snapshot_id, const std::string& suffix = "?wait_ms=10000") {
    return get_json(fmt::format("/v1/estimates/{}{}", snapshot_id, suffix));
  }

  SnapshotId get_next_snapshot_id() { return cluster.round_up_to_snapshot(simulation.get_time_ms() + 1); }

  Id removed_bus_id = ThreeFeederNetwork::get_node_id(2, ThreeFeederNetwork::kBusesPerFeeder - 1);
  grid::Network revision = network.get_network();
};

TEST_F(ModelsTest, ActivationKeepsTheLearnedTolerancesThatItsFileDoesNotFix) {
  revision = ThreeFeederNetwork(false).get_network();
  const Json starting = activate_revision("learning").at("tolerances");
  publish_snapshot();
  publish_snapshot();
  open_line(ThreeFeederNetwork::get_line_id(0, 100));
  Json expected = get_json("/v1/topology/latest").at("tolerances");
  EXPECT_NE(expected, starting);
  const Json changes = get_json("/v1/topology/changes?after=2").at("changes");
  EXPECT_EQ(changes.front().at("author"), "gridse");
  EXPECT_EQ(changes.front().at("update"), Json::object());
  EXPECT_TRUE(changes.front().contains("tolerances"));
  EXPECT_FALSE(changes.back().contains("tolerances"));
  EXPECT_FALSE(get_json("/v1/topology/latest/network").at("gridse").contains("tolerances"));

  expected["ratio"] = revision.tolerances[static_cast<std::size_t>(grid::Tolerance::kRatio)].emplace(0.02);
  const Json activation = activate_revision("fixing");
  EXPECT_EQ(activation.at("tolerances"), expected);
  EXPECT_EQ(activation.at("difference").at("settings"), Json::array({"tolerances"}));
}

TEST_F(ModelsTest, DryRunReportsTheDifferenceAndChangesNothing) {
  const Id line_id = ThreeFeederNetwork::get_line_id(0, 100);
  open_line(line_id);
  const Json difference = post_revision("dry_run=true").parse_body().at("difference");
  EXPECT_EQ(difference.at("counts").at("node"), (Json{{"added", 1}, {"removed", 1}, {"changed", 0}}));
  EXPECT_EQ(difference.at("elements").size(), 7);
  const Json changed_sensor = {{"component", "sym_power_sensor"},
                               {"id", revision.sensors.front().id},
                               {"change", "changed"},
                               {"old", {{"power_sigma", 10}}},
                               {"new", {{"power_sigma", 5}}}};
  EXPECT_EQ(std::ranges::count(difference.at("elements"), changed_sensor), 1);
  EXPECT_EQ(difference.at("streams").at("changed"), Json::array({"stream-2"}));
  EXPECT_EQ(difference.at("retained_states").dump(),
            fmt::format(R"({{"line":[{{"id":{},"from_status":0}}]}})", line_id));
  EXPECT_EQ(get_json("/v1/topology/latest").at("topology_version"), 2);
  EXPECT_EQ(activate_revision().at("difference"), difference);
}

TEST_F(ModelsTest, OpenPointFollowsItsLineThroughARenumberingAndARollback) {
  revision = network.get_network();
  for (const grid::Line& line : revision.lines) revision.external_ids[line.id] = fmt::format("mRID {}", line.id);
  const Json labelled_version = activate_revision("labelled").at("topology_version");
  const Id old_id = revision.lines[5].id;
  const Id new_id = revision.lines[6].id;
  open_line(old_id);
  std::swap(revision.lines[5].id, revision.lines[6].id);
  std::swap(revision.external_ids[old_id], revision.external_ids[new_id]);
  const auto get_states = [this] { return get_json("/v1/topology/latest/states").at("update").at("line"); };
  const Json old_states = get_states();
  Json new_states = old_states;
  std::ranges::find(new_states, old_id, [](const Json& line) { return line.at("id").get<Id>(); })->at("id") = new_id;

  EXPECT_EQ(activate_revision("renumbered").at("difference").at("renumbered_count"), 2);
  EXPECT_EQ(get_states(), new_states);
  EXPECT_EQ(post_body(fmt::format("/v1/models/{}/activation?request_id=back", labelled_version.dump()), "").status,
            200);
  EXPECT_EQ(get_states(), old_states);
}

TEST_F(ModelsTest, RefusesARenumberingWithoutNamesThatCouldMoveAnOpenPoint) {
  revision = network.get_network();
  open_line(revision.lines[5].id);
  std::swap(revision.lines[5].id, revision.lines[6].id);
  for (const char* query : {"dry_run=true", "request_id=a"}) {
    EXPECT_THAT(post_revision(query).body, testing::AllOf(HasSubstr("400"), HasSubstr("gridse.external_ids")));
  }
  EXPECT_EQ(get_json("/v1/topology/latest").at("model_version"), 1);
}

TEST_F(ModelsTest, RefusesInvalidRequestsAndRepeatsTheResponseOfARecordedOne) {
  EXPECT_THAT(post_revision("").body, HasSubstr("request_id"));
  EXPECT_EQ(post_body("/v1/models/9/activation?request_id=a", "").status, 404);
  const Json response = activate_revision();
  open_line(kAddedLineId);
  EXPECT_EQ(activate_revision(), response);
  revision.lines.back().r1 = 0.2;
  EXPECT_EQ(post_revision("request_id=activation").status, 409);
  revision.lines.back().to_node = 777;
  for (const char* query : {"dry_run=true", "request_id=a"}) {
    EXPECT_THAT(post_revision(query).body, testing::AllOf(HasSubstr("400"), HasSubstr("line 501"), HasSubstr("777")));
  }
  EXPECT_EQ(get_json("/v1/topology/latest").at("topology_version"), 3);
}

TEST_F(ModelsTest, RepeatedActivationGetsItsResponseAlthoughALaterModelWouldRefuseIt) {
  Json file = Json::parse(grid::format_network(revision));
  file.at("gridse").erase("three_phase");
  const Exchange& first = post_body("/v1/models?request_id=a", file.dump());
  ASSERT_EQ(first.status, 200) << first.body;
  revision.is_three_phase = true;
  for (auto& line : revision.lines) {
    line.r0 = line.x0 = 0.3;
    line.c0 = line.tan0 = 0;
  }
  activate_revision();
  EXPECT_EQ(post_body("/v1/models?request_id=b", file.dump()).status, 400);
  EXPECT_EQ(post_body("/v1/models?request_id=a", file.dump()).body, first.body);
  EXPECT_EQ(get_json("/v1/topology/latest").at("model_version"), 3);
}

TEST_F(ModelsTest, RepeatedMeterFileGetsItsResponseAfterAnotherFileAndWithoutItsLoad) {
  const grid::Network original = revision;
  for (const Id load_id : {7, 8}) revision.sym_loads.push_back({.id = load_id, .node = kAddedBusId});
  activate_revision();
  const auto post_file = [this](std::string_view request_id, Id load_id) -> const Exchange& {
    return post_body(fmt::format("/v1/load-profiles?time_zone=UTC&interval_minutes=60&request_id={}", request_id),
                     fmt::format("load,start,kwh\n{},2027-01-14 13:00,1", load_id));
  };
  const Exchange& first = post_file("a", 7);
  ASSERT_EQ(first.status, 200) << first.body;
  ASSERT_EQ(post_file("b", 8).parse_body().at("load_count"), 2);
  EXPECT_EQ(post_file("a", 7).body, first.body);
  revision = original;
  const Json removal = activate_revision("removal");
  EXPECT_EQ(post_file("a", 7).body, first.body);
  EXPECT_EQ(post_file("a", 8).status, 409);
  EXPECT_EQ(post_file("c", 7).status, 400);
  EXPECT_EQ(get_json("/v1/topology/latest").at("topology_version"), removal.at("topology_version"));
}

TEST_F(ModelsTest, DryRunAndActivationRefuseADenselyMeshedNetwork) {
  constexpr Id kFirstBusId = 1'000'000;
  constexpr Id kEndBusId = kFirstBusId + 400;
  Id line_id = kEndBusId;
  revision.lines.push_back({.id = line_id++, .from_node = kAddedBusId, .to_node = kFirstBusId, .r1 = 0.1});
  for (Id bus_id = kFirstBusId; bus_id < kEndBusId; ++bus_id) {
    revision.nodes.push_back({bus_id, 10e3});
    for (Id other_id = kFirstBusId; other_id < bus_id; ++other_id) {
      revision.lines.push_back({.id = line_id++, .from_node = other_id, .to_node = bus_id, .r1 = 0.1});
    }
  }
  for (const char* query : {"dry_run=true", "request_id=a"}) {
    const Exchange& exchange = post_revision(query);
    ASSERT_EQ(exchange.status, 400) << query;
    EXPECT_THAT(exchange.body, HasSubstr("too densely meshed"));
  }
  EXPECT_EQ(get_json("/v1/topology/latest").at("topology_version"), 1);
}

TEST_F(ModelsTest, FramesThatArrivedBeforeTheActivationAreDecodedAgain) {
  const SnapshotId early_id = get_next_snapshot_id() + (2 * cluster.period.count());
  simulation.run_for(Duration(early_id - 4900 - simulation.get_time_ms()));
  post_frames(early_id);
  ASSERT_LE(activate_revision().at("effective_snapshot_id"), early_id);
  const Json early_estimate = read_estimate(early_id);
  const SnapshotId punctual_id = get_next_snapshot_id();
  post_frames(punctual_id);
  EXPECT_EQ(early_estimate.at("buses"), read_estimate(punctual_id).at("buses"));
  EXPECT_EQ(early_estimate.at("missing_streams"), Json::array());
  EXPECT_EQ(early_estimate.at("conflicting_streams"), Json::array());
}

TEST_F(ModelsTest, ChangedStreamIgnoresRemovedSensorsButRequiresKnownIds) {
  activate_revision("first");
  activate_revision("second");
  const auto post_sensors = [this](std::string_view element) {
    const std::string body = fmt::format(
        R"({{"version":"1.0","type":"update","is_batch":false,"attributes":{{}},"data":{{"sym_power_sensor":[{}]}}}})",
        element);
    return post_frame(get_next_snapshot_id(), "stream-2", body).body;
  };
  EXPECT_THAT(post_sensors(R"({"p_measured":1,"q_measured":1})"), HasSubstr("a model activation changed"));
  EXPECT_THAT(post_sensors(R"({"id":777,"p_measured":1,"q_measured":1})"), HasSubstr("no sensor with this ID"));
  EXPECT_EQ(post_frame(get_next_snapshot_id(), "stream-2").status, 202);
}

TEST_F(ModelsTest, RollbackKeepsLaterSwitchingAndEveryEstimate) {
  const SnapshotId first_id = publish_snapshot();
  const Json first_estimate = read_estimate(first_id);
  activate_revision();
  open_line(ThreeFeederNetwork::get_line_id(0, 100));
  const SnapshotId second_id = publish_snapshot();
  const Json second_estimate = read_estimate(second_id);
  EXPECT_EQ(post_body("/v1/models/1/activation?request_id=rollback", "").status, 200);
  const SnapshotId third_id = publish_snapshot();

  start_gateway(0);
  EXPECT_EQ(read_estimate(first_id), first_estimate);
  EXPECT_EQ(read_estimate(second_id), second_estimate);
  const Json buses = read_estimate(third_id).at("buses");
  EXPECT_EQ(buses.at("id"), first_estimate.at("buses").at("id"));
  EXPECT_EQ(std::ranges::count(buses.at("status"), Json("deenergized")), ThreeFeederNetwork::kBusesPerFeeder - 100);
  for (const SnapshotId snapshot_id : {first_id, second_id, third_id}) {
    EXPECT_EQ(read_estimate(snapshot_id, "/audit").at("confirmed"), true);
  }
  const Json models = get_json("/v1/models").at("models");
  ASSERT_EQ(models.size(), 3);
  EXPECT_EQ(models.front().at("model_sha256"), models.back().at("model_sha256"));
}

TEST_F(ModelsTest, RollbackRestoresTheLastStateOfAnElementThatReturns) {
  const auto roll_back = [this](const Json& version) {
    const std::string target = fmt::format("/v1/models/{}/activation?", version.dump());
    const Json difference = post_body(target + "dry_run=true", "").parse_body().at("difference");
    const std::string request = fmt::format("{}request_id={}", target, simulation.get_time_ms());
    const Json response = post_body(request, "").parse_body();
    EXPECT_EQ(response.at("difference"), difference);
    EXPECT_EQ(post_body(request, "").parse_body(), response);
    return difference.at("retained_states");
  };
  const auto count_deenergized = [this] {
    return std::ranges::count(read_estimate(publish_snapshot()).at("buses").at("status"), Json("deenergized"));
  };
  const Json first_version = activate_revision("first").at("topology_version");
  // The line is opened under a later model, whose file has it open too.
  revision.lines.back().from_status = false;
  activate_revision("second");
  open_line(kAddedLineId);
  EXPECT_EQ(count_deenergized(), 1);
  EXPECT_EQ(roll_back(1), Json::object());
  EXPECT_EQ(count_deenergized(), 0);
  EXPECT_EQ(roll_back(first_version).dump(), R"({"line":[{"id":501,"from_status":0}]})");
  EXPECT_EQ(count_deenergized(), 1);
}

TEST_F(ModelsTest, RollbackRestoresAnElementThatAnActivationRemovesWhileItWaits) {
  const Json version = activate_revision().at("topology_version");
  open_line(kAddedLineId);
  bool is_rollback_delayed = true;
  lose_messages([&](const std::string&, const protocol::Envelope& message) {
    return is_rollback_delayed && message.topology_request().request_id() == "rollback";
  });
  const Exchange& rollback =
      start_request({"POST", fmt::format("/v1/models/{}/activation?request_id=rollback", version.dump())}, 1);
  simulation.run_for(cluster.period);
  ASSERT_EQ(post_body("/v1/models/1/activation?request_id=removal", "").status, 200);
  is_rollback_delayed = false;
  simulation.run_for(5 * cluster.period);
  ASSERT_EQ(rollback.status, 200);
  EXPECT_EQ(rollback.parse_body().at("topology_version"), version.get<int>() + 3);
  EXPECT_EQ(std::ranges::count(read_estimate(publish_snapshot()).at("buses").at("status"), Json("deenergized")), 1);
}

TEST_F(ModelsTest, HistoryMarksTheSnapshotsWhoseModelLacksTheBus) {
  publish_snapshot();
  activate_revision();
  const SnapshotId last_id = publish_snapshot();
  const auto read_statuses = [this](Id bus_id) {
    auto statuses = get_json(fmt::format("/v1/buses/{}/history", bus_id))
                        .at("history")
                        .at("status")
                        .get<std::vector<std::string>>();
    std::erase(statuses, "skipped");
    return statuses;
  };
  EXPECT_THAT(read_statuses(kAddedBusId), testing::ElementsAre("absent", "estimated"));
  EXPECT_THAT(read_statuses(removed_bus_id), testing::ElementsAre("estimated", "absent"));
  EXPECT_EQ(get_json(fmt::format("/v1/buses/{}/history?from={}", removed_bus_id, last_id)).at("history").at("status"),
            Json::array({"absent"}));
  EXPECT_EQ(send_request({.target = fmt::format("/v1/buses/{}/history?from={}", kAddedBusId + 1, last_id)}).status,
            404);
}

TEST_F(ModelsTest, SubscriptionPassesAnEstimateFromBeforeAnAddedBus) {
  const SnapshotId snapshot_id = publish_snapshot();
  activate_revision();
  const auto read_status = [&](const std::string& query, Id bus_id) {
    return send_request({.target = fmt::format("/v1/estimates/{}?{}bus={}", snapshot_id, query, bus_id)}).status;
  };
  EXPECT_EQ(read_status("", kAddedBusId), 404);
  EXPECT_EQ(read_status("allow_absent=true&", kAddedBusId), 200);
  EXPECT_EQ(read_status("allow_absent=true&", removed_bus_id), 200);
  EXPECT_EQ(read_status("allow_absent=true&", kAddedLineId), 404);
  const Exchange& subscription =
      send_request({.target = fmt::format("/v1/events?values=true&after={}&bus={},{}", snapshot_id - 1,
                                          ThreeFeederNetwork::get_node_id(0, 1), kAddedBusId)});
  simulation.run_for(cluster.period);
  ASSERT_FALSE(subscription.parse_events().empty()) << subscription.body;
  EXPECT_EQ(subscription.parse_events().front().at("buses").at("id"), Json({ThreeFeederNetwork::get_node_id(0, 1)}));
}

TEST_F(ModelsTest, ChangeOfARemovedLineIsRefusedUnlessItWasRecorded) {
  const Id line_id = removed_bus_id + 1;
  open_line(line_id);
  activate_revision();
  open_line(line_id);
  const Json request = {{"request_id", "close"}, {"update", {{"line", {{{"id", line_id}, {"from_status", 1}}}}}}};
  EXPECT_EQ(post_body("/v1/topology/changes", request.dump()).status, 400);
}

TEST_F(ModelsTest, DownloadsALargeNetworkOnlyWithEnoughMemory) {
  std::string network_json = grid::format_network(revision);
  network_json.resize((std::size_t{256} << 20) + 1, ' ');
  ASSERT_EQ(post_body("/v1/models?request_id=large", std::move(network_json)).status, 200);
  available_memory_bytes = std::uint64_t{1} << 30;
  const Exchange& download = send_request({"GET", "/v1/topology/latest/network"});
  EXPECT_EQ(download.status, 503);
  EXPECT_THAT(download.body, HasSubstr("MB of memory"));
  available_memory_bytes = std::uint64_t{4} << 30;
  EXPECT_EQ(get_json("/v1/topology/latest/network").at("data").at("node").size(), revision.nodes.size());
  EXPECT_EQ(send_request({"GET", "/v1/topology/1/network"}).status, 200);
}

TEST_F(ModelsTest, AlarmOfARemovedBusClears) {
  const auto list_states = [this](double high_pu) {
    const Json settings = {{"voltage_levels", {{{"low_pu", 0.5}, {"high_pu", high_pu}}}}, {"delay_ms", 0}};
    EXPECT_EQ(send_request({"PUT", "/v1/alarms/settings", {}, net::share_bytes(settings.dump())}).status, 200);
    publish_snapshot();
    simulation.run_for(4 * cluster.period);
    std::set<std::string> states;
    for (const Json list = get_json("/v1/alarms"); const Json& alarm : list.at("alarms")) {
      states.insert(alarm.at("state").get<std::string>());
    }
    return states;
  };
  EXPECT_THAT(list_states(0.99), testing::ElementsAre("active"));
  activate_revision();
  EXPECT_THAT(list_states(1.1), testing::ElementsAre("cleared"));
}

TEST(LongPeriodTest, ActivationDoesNotWaitForTheNextSnapshot) {
  ServiceCluster service;
  service.cluster = protocol::describe_test_cluster(std::chrono::minutes(15));
  service.start_services(service.network.get_network());
  service.simulation.run_for(std::chrono::minutes(1));
  EXPECT_EQ(service.post_body("/v1/models/1/activation?request_id=a", "").status, 200);
}

}  // namespace
}  // namespace gridse::api
