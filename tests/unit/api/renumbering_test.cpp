// What is sent, pending or stored with the IDs of one model, while the next one gives them to other elements.

#include "grid/network_json.h"
#include "support/renumbered_network.h"
#include "unit/api/substation_cluster.h"

namespace gridse::api {
namespace {

using testing::HasSubstr;

class RenumberingTest : public testing::Test, public ServiceCluster {
 public:
  // Each element then has the ID of its neighbor.
  static constexpr Id kShift = 10;

  RenumberingTest() { start_services(model); }

  static Id shift_id(Id id) { return id + kShift; }

  Json activate_model(const grid::Network& revision) {
    const Exchange& exchange =
        post_body(fmt::format("/v1/models?request_id=model-{}", ++request_count_), grid::format_network(revision));
    EXPECT_EQ(exchange.status, 200) << exchange.body;
    return exchange.parse_body();
  }

  std::string make_change(Id line_id, Json members = Json::object()) {
    members["request_id"] = fmt::format("change-{}", ++request_count_);
    members["update"] = {{"line", {{{"id", line_id}, {"from_status", 0}}}}};
    return members.dump();
  }

  std::set<Id> list_open_lines() {
    std::set<Id> ids;
    for (const Json states = get_json("/v1/topology/latest/states");
         const Json& line : states.at("update").at("line")) {
      ids.insert(line.at("id").get<Id>());
    }
    return ids;
  }

  // The frames have the initial model's IDs plus `shift`. Returns the last reply.
  Exchange& post_frames(SnapshotId snapshot_id, Id shift, const std::string& query = "") {
    Exchange* exchange = nullptr;
    for (const auto& [stream, sensor_ids] : model.streams) {
      std::vector<grid::SensorUpdate> frame = network.make_frame(stream, 0);
      edit_frame(frame);
      for (grid::SensorUpdate& update : frame) update.id += shift;
      exchange = &post_body(fmt::format("/v1/snapshots/{}/streams/{}{}", snapshot_id, stream, query),
                            grid::encode_binary_frame(frame));
    }
    return *exchange;
  }

  Json read_voltages(SnapshotId snapshot_id) {
    const Json estimate = get_json(fmt::format("/v1/estimates/{}?wait_ms=10000", snapshot_id));
    EXPECT_EQ(estimate.at("missing_streams"), Json::array());
    return estimate.at("buses").at("u_pu");
  }

  Json publish_voltages(Id shift, const std::string& query = "") {
    const SnapshotId snapshot_id = begin_snapshot();
    const Exchange& exchange = post_frames(snapshot_id, shift, query);
    EXPECT_EQ(exchange.status, 202) << exchange.body;
    return read_voltages(snapshot_id);
  }

  grid::Network model = grid::add_external_ids(network.get_network());
  grid::Network shifted_model = grid::renumber_network(model, shift_id);

 private:
  int request_count_ = 0;
};

TEST_F(RenumberingTest, PendingChangeIsRefused) {
  bool is_change_delayed = true;
  lose_messages([&](const std::string&, const protocol::Envelope& message) {
    return is_change_delayed && !message.topology_request().update_json().empty();
  });
  const std::string body = make_change(ThreeFeederNetwork::get_line_id(0, 100));
  const Exchange& change = start_request({"POST", "/v1/topology/changes", {}, net::share_bytes(body)}, 1);
  activate_model(shifted_model);
  is_change_delayed = false;
  ASSERT_TRUE(simulation.run_until([&] { return change.is_finished; }, Duration(10'000)));
  EXPECT_EQ(change.status, 400);
  EXPECT_THAT(change.body, HasSubstr("send model_version 2"));
  EXPECT_THAT(list_open_lines(), testing::ElementsAre(shift_id(ThreeFeederNetwork::kTieId)));
}

TEST_F(RenumberingTest, ActivationIsRefusedIfAnUnidentifiedLineIsOpenedAfterItsCheck) {
  const Id line_id = ThreeFeederNetwork::get_line_id(0, 100);
  activate_model(network.get_network());
  const grid::Network revision =
      grid::renumber_network(network.get_network(), [=](Id id) { return id == line_id ? 9'999'999 : id; });
  bool is_activation_delayed = true;
  bool is_activation_sent = false;
  lose_messages([&](const std::string&, const protocol::Envelope& message) {
    is_activation_sent |= message.topology_request().has_model();
    return is_activation_delayed && message.topology_request().has_model();
  });
  const Exchange& activation =
      start_request({"POST", "/v1/models?request_id=late", {}, net::share_bytes(grid::format_network(revision))}, 1);
  ASSERT_TRUE(simulation.run_until([&] { return is_activation_sent; }, Duration(10'000)));
  ASSERT_EQ(post_body("/v1/topology/changes", make_change(line_id)).status, 200);
  is_activation_delayed = false;
  ASSERT_TRUE(simulation.run_until([&] { return activation.is_finished; }, Duration(10'000)));
  EXPECT_EQ(activation.status, 400);
  EXPECT_THAT(activation.body, HasSubstr("could move to another element"));
  EXPECT_THAT(list_open_lines(), testing::Contains(line_id));
}

TEST_F(RenumberingTest, ChangeNamesItsModelOnlyIfItsIdHasChangedItsMeaning) {
  const Id first_id = ThreeFeederNetwork::get_line_id(0, 100);
  const Id second_id = ThreeFeederNetwork::get_line_id(1, 100);
  const Id stable_id = ThreeFeederNetwork::get_line_id(2, 100);
  activate_model(grid::renumber_network(
      model, [=](Id id) { return id == first_id || id == second_id ? first_id + second_id - id : id; }));
  const auto post_change = [this](Id id, const Json& members) {
    return post_body("/v1/topology/changes", make_change(id, members)).status;
  };
  for (const Json& members : {Json::object(), {{"model_version", 1}}, {{"model_version", 3}}, {{"model_version", 0}}}) {
    EXPECT_EQ(post_change(first_id, members), 400) << members;
  }
  EXPECT_EQ(post_body("/v1/topology/changes", Json{{"request_id", "a"}, {"release", {first_id}}}.dump()).status, 400);
  EXPECT_EQ(post_change(first_id, {{"model_version", 2}}), 200);
  EXPECT_EQ(post_change(stable_id, Json::object()), 200);
  EXPECT_EQ(post_change(stable_id, {{"model_version", 1}}), 200);
  EXPECT_THAT(list_open_lines(), testing::ElementsAre(ThreeFeederNetwork::kTieId, first_id, stable_id));
}

TEST_F(RenumberingTest, ReusedIdNeedsItsModelUnlessItsElementHasReturned) {
  grid::Network revision = model;
  revision.lines.pop_back();
  revision.external_ids.erase(ThreeFeederNetwork::kTieId);
  activate_model(revision);
  model.lines.back().r1 *= 2;
  EXPECT_EQ(activate_model(model).at("difference").at("changes_ids"), false);
  EXPECT_EQ(post_body("/v1/topology/changes", make_change(ThreeFeederNetwork::kTieId)).status, 200);
  activate_model(revision);
  model.lines.back().to_node = ThreeFeederNetwork::get_node_id(2, 0);
  EXPECT_EQ(activate_model(model).at("difference").at("changes_ids"), true);
  EXPECT_EQ(post_body("/v1/topology/changes", make_change(ThreeFeederNetwork::kTieId)).status, 400);
}

TEST_F(RenumberingTest, AcceptedFramesKeepTheirSensors) {
  const Json expected = publish_voltages(0);
  const SnapshotId early_id = cluster.round_up_to_snapshot(simulation.get_time_ms() + 1) + (2 * cluster.period.count());
  simulation.run_for(Duration(early_id - 4900 - simulation.get_time_ms()));
  ASSERT_EQ(post_frames(early_id, 0).status, 202);
  ASSERT_LE(activate_model(shifted_model).at("effective_snapshot_id"), early_id);
  EXPECT_EQ(read_voltages(early_id), expected);
}

TEST_F(RenumberingTest, FrameIsTranslatedFromItsNamedModelAndElseMustFitOnlyTheActiveOne) {
  const Json expected = publish_voltages(0);
  activate_model(shifted_model);
  EXPECT_EQ(post_frames(begin_snapshot(), 0).status, 400);
  EXPECT_EQ(publish_voltages(0, "?model_version=1"), expected);
  EXPECT_EQ(publish_voltages(kShift), expected);
  EXPECT_EQ(post_frames(begin_snapshot(), kShift, "?model_version=9").status, 503);

  // These IDs are in both models.
  edit_frame = [](auto& frame) { frame = {frame[5], frame[6]}; };
  EXPECT_THAT(post_frames(begin_snapshot(), kShift).body, HasSubstr("model_version: the parameter is required"));
  EXPECT_EQ(post_frames(begin_snapshot(), kShift, "?model_version=2").status, 202);
}

TEST_F(RenumberingTest, FrameMayListARemovedSensorByItsIdInAnyEarlierModel) {
  activate_model(shifted_model);
  // The next model has the first one's IDs, but one sensor is gone, and its neighbor has its ID.
  std::vector<Id> ids = model.streams.at("stream-2");
  grid::Network revision = model;
  std::erase_if(revision.sensors, [&ids](const grid::Sensor& sensor) { return sensor.id == ids[2]; });
  std::erase(revision.streams.at("stream-2"), ids[2]);
  revision.external_ids.erase(ids[2]);
  activate_model(grid::renumber_network(revision, [&ids](Id id) { return id == ids[3] ? ids[2] : id; }));
  const auto post_frame = [this](const std::vector<Id>& listed_ids, const std::string& query) {
    std::vector<grid::SensorUpdate> frame = network.make_frame("stream-2", 0);
    std::erase_if(frame, [&](const auto& update) { return std::ranges::count(listed_ids, update.id) == 0; });
    return post_body(fmt::format("/v1/snapshots/{}/streams/stream-2{}", begin_snapshot(), query),
                     grid::encode_binary_frame(frame));
  };
  EXPECT_EQ(post_frame(ids, "?model_version=1").status, 202);
  ids.erase(ids.begin() + 3);
  EXPECT_THAT(post_frame(ids, "").body, HasSubstr("model_version: the parameter is required"));
}

TEST_F(RenumberingTest, StreamWhoseSensorsExchangeTheirIdsHasChanged) {
  const std::vector<Id>& ids = model.streams.at("stream-2");
  std::swap(model.external_ids[ids[2]], model.external_ids[ids[3]]);
  EXPECT_EQ(activate_model(model).at("difference").at("streams").at("changed"), Json::array({"stream-2"}));
  const std::string body = R"({"version":"1.0","type":"update","is_batch":false,"attributes":{},)"
                           R"("data":{"sym_power_sensor":[{"p_measured":1,"q_measured":1}]}})";
  const SnapshotId snapshot_id = begin_snapshot();
  EXPECT_THAT(post_body(fmt::format("/v1/snapshots/{}/streams/stream-2", snapshot_id), body).body,
              HasSubstr("a model activation changed"));
  EXPECT_THAT(post_frames(snapshot_id, 0).body, HasSubstr("model_version"));
  EXPECT_EQ(get_json(fmt::format("/v1/estimates/{}?wait_ms=10000", snapshot_id)).at("missing_streams"),
            Json::array({"stream-2"}));
}

TEST(RenumberedAlarmsTest, StayActiveIfAnotherFeederTakesTheIdOfTheirs) {
  SubstationCluster site;
  grid::Network model = grid::add_external_ids(SubstationCluster::make_network({0, 1}));
  site.get_sent_id = std::identity();
  site.start_substations(model, 2 * SubstationCluster::kSubstationBusCount);
  site.put_settings({{"delay_ms", 0}, {"loading_limit", 20}});
  const auto list_active_alarms = [&site] {
    std::map<std::int64_t, Id> feeder_ids;
    for (const auto& [id, alarm] : site.settle_alarms()) {
      if (alarm.at("state") == "active") feeder_ids[id] = alarm.at("feeder_id");
    }
    return feeder_ids;
  };
  const std::map<std::int64_t, Id> before = list_active_alarms();
  ASSERT_EQ(before.size(), 4);
  // The head lines of two feeders are replaced, and those of the other two get their IDs.
  std::map<Id, Id> new_ids;
  for (const int substation : {0, 1}) {
    const Id replaced_id = SubstationCluster::get_line_id(substation, 0, 0);
    ASSERT_THAT(before, testing::Contains(testing::Pair(testing::_, replaced_id)));
    model.external_ids.at(replaced_id) += " replacement";
    new_ids[replaced_id] = 900'000 + substation;
    new_ids[SubstationCluster::get_line_id(substation, 1, 0)] = replaced_id;
  }
  site.activate_model(grid::renumber_network(model, [&](Id id) { return new_ids.contains(id) ? new_ids[id] : id; }));
  const std::map<std::int64_t, Id> after = list_active_alarms();
  EXPECT_EQ(after.size(), before.size());
  for (const auto& [id, feeder_id] : before) {
    ASSERT_TRUE(after.contains(id)) << id;
    EXPECT_EQ(after.at(id) == new_ids.at(feeder_id), new_ids.contains(new_ids.at(feeder_id))) << id;
  }
}

// The parameter is the retention in seconds. With the shorter one, the alarms need their archived readings.
class ReplacedMeterTest : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Retention, ReplacedMeterTest, testing::Values(16, 3600), testing::PrintToStringParamName());

TEST_P(ReplacedMeterTest, AlarmStaysWhileTheNewMetersHaveOnlyPseudoValues) {
  SubstationCluster site;
  site.cluster.retention = std::chrono::seconds(GetParam());
  const grid::Network model = SubstationCluster::make_network({0});
  site.get_sent_id = std::identity();
  site.start_substations(model);
  site.put_settings({{"delay_ms", 0}, {"loading_limit", 20}});
  site.publish_snapshots(2);
  site.pseudo_stream_names = {"0"};
  const auto count_active_alarms = [&site] {
    return std::ranges::count_if(site.settle_alarms(),
                                 [](const auto& entry) { return entry.second.at("state") == "active"; });
  };
  site.publish_snapshots(20);
  ASSERT_EQ(count_active_alarms(), 2);
  const auto replace_meter = [](Id id) { return id % 10 == 3 ? id + 2 : id; };
  site.model_version = site.activate_model(grid::renumber_network(model, replace_meter));
  site.get_sent_id = replace_meter;
  EXPECT_EQ(count_active_alarms(), 2);
  for (const Json file = site.get_json("/v1/topology/latest/calibration"); const Json& cause : file.at("causes")) {
    EXPECT_EQ(cause.at("id").get<Id>() % 10, 5);
  }
  site.pseudo_stream_names.clear();
  site.idle_stream_names = {"0"};
  EXPECT_EQ(count_active_alarms(), 0);
}

}  // namespace
}  // namespace gridse::api
