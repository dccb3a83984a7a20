// Seeded sequences of switching, transfers, activations, rollbacks, calibration actions and pauses.

#include "grid/network_json.h"
#include "unit/api/case_comparison.h"

namespace gridse::api {
namespace {

constexpr int kStepCount = 40;

// The parameter is the seed. Odd seeds have one area per substation, and the others a single area.
class MixedOperationsTest : public testing::TestWithParam<int>, public SubstationCluster {
 public:
  MixedOperationsTest() {
    random.seed(GetParam());
    cluster.periods_per_calibration_sample = 1;
    start_substations(make_labelled_network({2, 3, 4}), has_several_areas ? kSubstationBusCount : 1000);
    put_settings({{"delay_ms", draw_integer(3) * cluster.period.count()}});
  }

  // `activate_random_model` can move an ID to another line. Switch states survive that only on labelled lines.
  static grid::Network make_labelled_network(const std::set<int>& substations) {
    grid::Network model = make_network(substations);
    for (const grid::Line& line : model.lines) {
      model.external_ids[line.id] = fmt::format("line-{}", line.id);
    }
    return model;
  }

  int draw_integer(int end) { return static_cast<int>(random() % end); }

  // Omits the alarms of substation 0, which comes and goes.
  std::map<std::int64_t, Json> read_alarms() {
    std::map<std::int64_t, Json> alarms;
    for (const auto& [id, alarm] : settle_alarms()) {
      if (alarm.at("element_id") >= get_node_id(1, -1, 0)) {
        alarms[id] = {alarm.at("state"), alarm.at("element_id"), alarm.at("acknowledged")};
      }
    }
    return alarms;
  }

  void toggle_transfer() {
    const std::pair key(2 + draw_integer(2), draw_integer(2));
    const auto [entry, is_new] = open_positions_.try_emplace(key, draw_integer(2) * kSectionPosition);
    transfer_section(key.first, key.second, is_new, entry->second);
    if (!is_new) {
      open_positions_.erase(entry);
    }
  }

  // Substation 0 renumbers the areas, and another ID of a head line its feeder.
  void activate_random_model() {
    grid::Network model = make_labelled_network(draw_integer(2) == 0 ? std::set{2, 3, 4} : std::set{0, 2, 3, 4});
    std::ranges::find(model.lines, get_line_id(4, draw_integer(2), 0), &grid::Line::id)->id = 70 + draw_integer(3);
    model_versions_.push_back(activate_model(model));
  }

  void roll_back_calibration() {
    const int version = 1 + draw_integer(get_json("/v1/topology/latest").at("topology_version").get<int>());
    for (const std::string& action : {fmt::format("rollback?to={}&", version), std::string("resume?")}) {
      const std::string target = fmt::format("/v1/calibration/{}request_id=action-{}", action, action_count++);
      EXPECT_EQ(post_body(target, "").status, 200);
    }
  }

  void switch_during_pause() {
    constexpr std::array kNodeNames = {"coordinator-0", "coordinator-1", "gateway-1", "worker-0", "store-0"};
    protocol::SimulatedNode& node = simulation.get_node(kNodeNames.at(draw_integer(kNodeNames.size())));
    node.pause();
    toggle_transfer();
    publish_snapshots(1 + draw_integer(6));
    toggle_transfer();
    node.resume();
  }

  // The gateway reads the request only after the client has repeated it on the other one, and a later change has
  // reverted it.
  void repeat_request_after_pause() {
    const auto make_request = [this](int status) {
      const Json load = {{"id", get_node_id(4, 0, 2) + 2}, {"status", status}};
      const Json body = {{"request_id", fmt::format("action-{}", action_count++)}, {"update", {{"sym_load", {load}}}}};
      return net::HttpRequest{"POST", "/v1/topology/changes", {}, net::share_bytes(body.dump())};
    };
    const net::HttpRequest request = make_request(0);
    simulation.get_node("gateway-1").pause();
    const Json version = send_request(request).parse_body().at("topology_version");
    publish_snapshots(1 + draw_integer(6));
    EXPECT_EQ(send_request(make_request(1)).status, 200);
    simulation.get_node("gateway-1").resume();
    if (const Exchange& exchange = send_request(request, 1); exchange.status != 503) {
      EXPECT_EQ(exchange.parse_body().at("topology_version"), version);
    }
  }

  void expect_switch_states() {
    const grid::Network model = grid::parse_network(send_request({.target = "/v1/topology/latest/network"}).body);
    for (const int substation : {2, 3}) {
      const auto is_transferred = [&](int feeder) { return open_positions_.contains({substation, feeder}); };
      EXPECT_EQ(std::ranges::find(model.lines, get_tie_id(substation, 0), &grid::Line::id)->from_status,
                is_transferred(0));
      EXPECT_EQ(std::ranges::find(model.links, get_tie_id(substation, 1), &grid::Link::id)->from_status,
                is_transferred(1));
    }
    EXPECT_EQ(std::ranges::count(model.lines, false, &grid::Line::from_status) +
                  std::ranges::count(model.links, false, &grid::Link::from_status),
              4);
    EXPECT_EQ(std::ranges::count(model.sym_loads, false, [](const auto& load) { return load.status; }), 0);
  }

  void run_random_step() {
    switch (draw_integer(8)) {
      case 0:
        activate_random_model();
        break;
      case 1:
        model_versions_.push_back(roll_back_model(model_versions_.at(random() % model_versions_.size())));
        break;
      case 2:
        switch_during_pause();
        break;
      case 3:
        faulty_meter_ids = {get_meter_id(2 + draw_integer(3), draw_integer(2), draw_integer(kBusesPerFeeder))};
        publish_snapshots(24);
        break;
      case 4:
        silent_sensor_ids = {get_meter_id(2 + draw_integer(3), draw_integer(2), draw_integer(kSectionPosition)) - 1};
        break;
      case 5:
        draw_integer(3) == 0 ? roll_back_calibration() : toggle_transfer();
        break;
      case 6:
        draw_integer(2) == 0 ? repeat_request_after_pause() : toggle_transfer();
        break;
      default:
        toggle_transfer();
    }
  }

  const bool has_several_areas = GetParam() % 2 == 1;
  int action_count = 0;

 private:
  // By substation and feeder, of those that are supplied through their tie.
  std::map<std::pair<int, int>, int> open_positions_;
  std::vector<Json> model_versions_{Json(1)};
};

INSTANTIATE_TEST_SUITE_P(Seed, MixedOperationsTest, testing::Range(0, 4), testing::PrintToStringParamName());

TEST_P(MixedOperationsTest, ChangesAlarmsAndCasesStayTrue) {
  for (const auto& [id, alarm] : settle_alarms()) {
    ASSERT_EQ(post_body(fmt::format("/v1/alarms/{}/acknowledgement", id), "").status, 200);
  }
  const std::map<std::int64_t, Json> expected_alarms = read_alarms();
  ASSERT_EQ(expected_alarms.size(), 6);
  for (int step = 0; step < kStepCount && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    run_random_step();
    expect_switch_states();
    const SnapshotId snapshot_id = publish_snapshots(1 + draw_integer(3));
    expect_reproducible_case(*this, snapshot_id, 0);
    EXPECT_EQ(get_json(fmt::format("/v1/estimates/{}/audit", snapshot_id)).at("confirmed"), true);
  }
  EXPECT_EQ(read_alarms(), expected_alarms);

  std::multiset<std::string> request_ids;
  int update_count = 0;
  for (const Json log = get_json("/v1/topology/changes"); const Json& change : log.at("changes")) {
    if (change.at("author") == "admin") {
      request_ids.insert(change.at("request_id").get<std::string>());
    }
    update_count += change.value("calibration_action", "") == "update" ? 1 : 0;
  }
  EXPECT_EQ(request_ids.size(), get_request_count() + action_count);
  EXPECT_EQ(std::ranges::adjacent_find(request_ids), request_ids.end());
  EXPECT_GT(update_count, 0);
}

}  // namespace
}  // namespace gridse::api
