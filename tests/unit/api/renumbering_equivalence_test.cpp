// Two clusters get the same readings, switching and load profiles. One also gets renumberings, rollbacks and restarts.
// By their external IDs, both must give the same answers.

#include "support/renumbered_network.h"
#include "unit/api/substation_cluster.h"

namespace gridse::api {
namespace {

// An element is named by its ID in the first model.
class NamedCluster : public SubstationCluster {
 public:
  static constexpr int kSubstationCount = 3;

  explicit NamedCluster(protocol::Duration retention) {
    cluster.retention = retention;
    model_ = make_network({0, 1, 2});
    for (int substation = 0; substation < kSubstationCount; ++substation) {
      model_.sym_loads.push_back({.id = 500 + substation, .node = get_node_id(substation, 1, 3)});
    }
    model_ = grid::add_external_ids(model_);
    for (const auto& [id, external_id] : model_.external_ids) ids_[id] = id;
    earlier_ids_[1] = ids_;
    get_sent_id = [this](Id name) { return ids_.at(name); };
    start_substations(model_);
    put_settings({{"delay_ms", 0}, {"loading_limit", 20}});
  }

  // The frames keep the previous model's IDs until the reply.
  void renumber_elements(std::mt19937& events) {
    std::vector<Id> shuffled;
    shuffled.reserve(ids_.size());
    for (const auto& [name, id] : ids_) shuffled.push_back(id);
    std::ranges::rotate(shuffled, shuffled.begin() + static_cast<int>(events() % 3));
    for (int count = 0; count < 20; ++count) {
      const std::size_t index = events() % shuffled.size();
      std::swap(shuffled[index], shuffled[events() % shuffled.size()]);
    }
    std::map<Id, Id> ids = ids_;
    for (auto next = shuffled.begin(); auto& [name, id] : ids) id = *next++;
    adopt_model(activate_model(grid::renumber_network(model_, [&ids](Id name) { return ids.at(name); })), ids);
  }

  void restore_model(std::mt19937& events) {
    const auto [version, ids] = *std::next(earlier_ids_.begin(), static_cast<int>(events() % earlier_ids_.size()));
    adopt_model(roll_back_model(version), ids);
  }

  void set_status(Id line_name, bool is_closed) {
    change_topology({{"line", {{{"id", ids_.at(line_name)}, {"from_status", is_closed ? 1 : 0}}}}});
  }

  // It covers every hour of a working day.
  void upload_profile(Id load_name, int power_kw) {
    std::string rows = "load,start,kwh\n";
    for (int hour = 0; hour < 24; ++hour) {
      rows += fmt::format("id:{},2027-01-14 {:02}:00,{}\n", ids_.at(load_name), hour, power_kw);
    }
    const std::string target = "/v1/load-profiles?time_zone=UTC&interval_minutes=60&request_id=profile-";
    const Exchange& exchange = post_body(fmt::format("{}{}", target, upload_count_++), rows);
    EXPECT_EQ(exchange.status, 200) << exchange.body;
  }

  Json describe_state() {
    Json state = {{"alarms", Json::object()}, {"cleared_count", 0}};
    for (const auto& [id, alarm] : settle_alarms()) {
      if (alarm.at("state") == "cleared") {
        state["cleared_count"] = state["cleared_count"].get<int>() + 1;
      } else {
        state["alarms"][get_name(alarm.at("element_id"))].push_back(
            {alarm.at("kind"), get_name(alarm.at("feeder_id"))});
      }
    }
    const Json calibration = get_json("/v1/topology/latest/calibration");
    for (const Json& load : calibration.value("loads", Json::array())) {
      state["priors"][get_name(load.at("id"))] = load.at("p");
    }
    for (const Json states = get_json("/v1/topology/latest/states");
         const Json& line : states.at("update").at("line")) {
      state["open"][get_name(line.at("id"))] = true;
    }
    // Unlike Json, it sorts the keys.
    return nlohmann::json::parse(state.dump());
  }

  std::map<std::string, double> publish_voltages(unsigned seed) {
    random.seed(seed);
    const Json estimate = get_json(fmt::format("/v1/estimates/{}", publish_snapshots(1)));
    EXPECT_EQ(estimate.at("missing_streams"), Json::array());
    const Json& buses = estimate.at("buses");
    std::map<std::string, double> voltages;
    for (std::size_t row = 0; row < buses.at("id").size(); ++row) {
      const Json& voltage = buses.at("u_pu").at(row);
      voltages[get_name(buses.at("id").at(row))] = voltage.is_null() ? 0 : voltage.get<double>();
    }
    return voltages;
  }

 private:
  void adopt_model(const Json& version, const std::map<Id, Id>& ids) {
    model_version = version;
    ids_ = earlier_ids_[model_version] = ids;
  }

  [[nodiscard]] std::string get_name(const Json& id) const {
    const auto entry = std::ranges::find(ids_, id.get<Id>(), &std::map<Id, Id>::value_type::second);
    return entry == ids_.end() ? "unknown" : fmt::to_string(entry->first);
  }

  grid::Network model_;
  // By name, in the active model and by model version.
  std::map<Id, Id> ids_;
  std::map<protocol::TopologyVersion, std::map<Id, Id>> earlier_ids_;
  int upload_count_ = 0;
};

class RenumberingEquivalenceTest : public testing::TestWithParam<unsigned> {};

INSTANTIATE_TEST_SUITE_P(Seed, RenumberingEquivalenceTest, testing::Range(0U, 4U));

TEST_P(RenumberingEquivalenceTest, AnswersAreEqualByName) {
  constexpr int kStepCount = 6;
  std::mt19937 events(GetParam());
  // With the shorter one, the alarms need their archived readings.
  const protocol::Duration retention = GetParam() % 2 == 0 ? std::chrono::seconds(3600) : std::chrono::seconds(30);
  NamedCluster reference(retention);
  NamedCluster renumbered(retention);
  for (int step = 0; step < kStepCount; ++step) {
    SCOPED_TRACE(step);
    const int substation = static_cast<int>(events() % NamedCluster::kSubstationCount);
    const bool is_closed = events() % 2 == 0;
    for (NamedCluster* const site : {&reference, &renumbered}) {
      site->publish_snapshots(1);
      site->upload_profile(500 + substation, 1 + step);
      site->set_status(NamedCluster::get_line_id(substation, 1, NamedCluster::kBusesPerFeeder - 1), is_closed);
      // The pseudo values hide the overloads of substation 0, which end with the last step.
      site->pseudo_stream_names = {step + 1 < kStepCount ? "0" : ""};
      site->idle_stream_names = {step + 1 < kStepCount ? "" : "0"};
      site->publish_snapshots(2);
    }
    if (step > 0 && events() % 3 == 0) {
      renumbered.restore_model(events);
    } else {
      renumbered.renumber_elements(events);
    }
    if (events() % 2 == 0) {
      renumbered.start_gateway(1);
    }
    const Json expected = reference.describe_state();
    EXPECT_FALSE(expected.at("alarms").empty());
    EXPECT_EQ(renumbered.describe_state(), expected);
    const std::map<std::string, double> voltages = renumbered.publish_voltages(step);
    for (const auto& [name, voltage] : reference.publish_voltages(step)) {
      EXPECT_NEAR(voltages.at(name), voltage, 1e-4) << name;
    }
  }
}

}  // namespace
}  // namespace gridse::api
