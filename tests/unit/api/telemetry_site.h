#pragma once

// A simulated cluster with the production telemetry, whose meters and breaker report through the broker `meters`.
//
// Source 4 supplies node 1, line 5 leads to node 2 and line 6 to node 3. Loads 7 and 8 are at these two.

#include <source_location>

#include "common/file_io.h"
#include "grid/network_json.h"
#include "support/simulated_link.h"
#include "support/temporary_directory.h"
#include "telemetry/mqtt/payload.h"
#include "telemetry/pipeline.h"
#include "unit/api/service_fixture.h"

namespace gridse::api {

// Runs on its gateway's main thread.
class SimulatedPipeline final : public telemetry::Pipeline {
 public:
  using Link = simulation::telemetry::Link;
  using LinkFactory = std::function<std::unique_ptr<Link>(telemetry::Collector&, Link::Clock)>;

  SimulatedPipeline(protocol::SimulatedNode& node, telemetry::PipelineOptions options, LinkFactory make_link)
      : node_(node),
        options_(std::move(options)),
        make_link_(std::move(make_link)),
        collector_(*options_.model, options_.timing, options_.time_ms, options_.handlers, options_.list_peers()) {}

  void set_time(std::int64_t time_ms) override { clock_offset_ms_ = time_ms - node_.get_wall_time_ms(); }
  void post_task(Task task) override {
    scope_.set_timer({}, [this, task] { task(collector_, get_time_ms()); });
  }
  void connect_sources() override {
    post_task([this](telemetry::Collector& collector, std::int64_t /*time_ms*/) {
      link_ = make_link_(collector, [this] { return get_time_ms(); });
      release_due_frames();
    });
  }
  void stop(Task last_task) override {
    post_task([this, last_task](telemetry::Collector& collector, std::int64_t time_ms) {
      link_.reset();
      last_task(collector, time_ms);
    });
  }

 private:
  [[nodiscard]] std::int64_t get_time_ms() const { return node_.get_wall_time_ms() + clock_offset_ms_; }

  void release_due_frames() {
    if (!link_) return;
    const std::int64_t time_ms = get_time_ms();
    scope_.set_timer(Duration(collector_.release_due_frames(time_ms) - time_ms), [this] { release_due_frames(); });
  }

  protocol::SimulatedNode& node_;
  telemetry::PipelineOptions options_;
  std::int64_t clock_offset_ms_ = 0;
  LinkFactory make_link_;
  telemetry::Collector collector_;
  std::unique_ptr<Link> link_;
  protocol::CancellationScope scope_{node_};
};

class TelemetrySiteTest : public testing::Test, public ServiceCluster {
 public:
  static constexpr Duration kPeriod{1000};
  // For a restart, an activation's turns, or a status that reflects a change.
  static constexpr Duration kSettlingDuration{7000};
  static constexpr Id kBreaker = 6;
  static constexpr Id kVoltageSensor = 20;
  static constexpr Id kHeadMeter = 21;
  static constexpr Id kLoadMeter = 22;
  static constexpr Id kSecondLoadMeter = 23;
  static constexpr std::string_view kHeader = "address,sensor,unit,hold_s,on_change,ratio,good_values,quality_key\n";
  static constexpr std::string_view kConfig = R"(format_version = 1
points = "points.csv"
[sources.meters]
protocol = "mqtt"
address = "broker.test:1883"
)";

  ~TelemetrySiteTest() override {
    for (const int gateway : {0, 1}) get_gateway(gateway).kill();
  }

  // The source's voltage has a row before `rows`, and is reported in every period.
  void start_site(std::string_view rows, std::string_view settings = "") {
    write_own_file("points.csv", point_map = fmt::format("{}meters/source#u,20,V,3600\n{}", kHeader, rows));
    write_own_file("telemetry.toml", config = fmt::format("{}{}", kConfig, settings));
    cluster = protocol::describe_test_cluster(kPeriod);
    do_all_nodes_answer_pings = true;
    configure_service = [this](Service& service, protocol::SimulatedNode& node) {
      service.add_telemetry({directory_.get_path() / "telemetry.toml",
                             [&node](protocol::Callback callback) { node.set_timer({}, std::move(callback)); },
                             std::bind_front(&TelemetrySiteTest::make_pipeline, this, std::ref(node))});
    };
    start_services(grid::parse_network(model.dump()));
    publish_voltages();
    simulation.run_for(2 * kPeriod);
  }

  // The gateways share their own files.
  void write_own_file(const std::string& name, std::string_view text) {
    write_file_atomically(directory_.get_path() / name, text);
    const std::chrono::sys_time<Duration> time{Duration(simulation.get_time_ms())};
    last_write_time(directory_.get_path() / name, std::chrono::file_clock::from_sys(time));
  }

  void publish_text(const std::string& topic, std::string_view payload, bool is_retained = false) {
    simulation::telemetry::Publication publication{telemetry::mqtt::decode_payload(payload), std::string(payload)};
    publication.message.group = topic;
    if (is_retained) broker.retained[topic] = publication;
    for (const auto& [name, subscriber] : broker.subscribers) subscriber(publication);
  }

  // `members` get a time, which is `offset` ahead.
  void publish_timed(const std::string& topic, Json members, bool is_retained = false, Duration offset = {}) {
    members["time_ms"] = simulation.get_time_ms() + offset.count();
    publish_text(topic, members.dump(), is_retained);
  }

  protocol::SimulatedNode& get_gateway(int gateway) { return simulation.get_node(fmt::format("gateway-{}", gateway)); }
  void run_until_settled() { simulation.run_for(kSettlingDuration); }

  void restart_each_gateway() {
    for (const int gateway : {0, 1}) {
      start_gateway(gateway);
      simulation.run_for(2 * kPeriod);
    }
  }

  // No gateway receives what `action` publishes.
  void restart_both_gateways(const std::function<void()>& action = [] {}) {
    for (const int gateway : {0, 1}) get_gateway(gateway).kill();
    action();
    for (const int gateway : {0, 1}) start_gateway(gateway);
    simulation.run_for(2 * kPeriod);
  }

  Exchange& post_json(std::string_view path, const Json& body) {
    return post_body(fmt::format("{}?request_id=r{}", path, ++request_count_), body.dump());
  }

  void submit_change(Json body) {
    body["request_id"] = fmt::format("r{}", ++request_count_);
    EXPECT_EQ(post_body("/v1/topology/changes", body.dump()).status, 200);
    simulation.run_for(kPeriod);
  }
  void enter_status(int status) {
    submit_change({{"update", {{"line", {{{"id", kBreaker}, {"from_status", status}}}}}}});
  }

  void activate_model(const Json& revision) {
    const Exchange& exchange = post_json("/v1/models", revision);
    EXPECT_EQ(exchange.status, 200) << exchange.body;
    run_until_settled();
  }

  Exchange& post_files() { return post_json("/v1/telemetry", {{"config", config}, {"points", point_map}}); }
  void activate_files() {
    EXPECT_EQ(post_files().status, 200);
    run_until_settled();
  }

  Json get_telemetry(int gateway) { return send_request({.target = "/v1/telemetry"}, gateway).parse_body(); }
  Json get_source(int gateway) { return get_telemetry(gateway).at("sources").at(0); }
  Json get_status() { return send_request({.target = "/v1/status"}).parse_body(); }

  // Returns the number of gateways for which the point is missing, after a period.
  int count_gateways_without(const std::string& address) {
    simulation.run_for(kPeriod);
    int count = 0;
    for (const int gateway : {0, 1}) {
      const std::vector<std::string> addresses = get_source(gateway).at("missing_points");
      count += static_cast<int>(std::ranges::count(addresses, address));
    }
    return count;
  }

  std::vector<int> list_logged_statuses() {
    simulation.run_for(kPeriod);
    std::vector<int> statuses;
    for (const Json log = get_json("/v1/topology/changes"); const Json& change : log.at("changes")) {
      for (const Json& line : change.value(Json::json_pointer("/update/line"), Json::array())) {
        statuses.push_back(line.at("from_status"));
      }
    }
    return statuses;
  }

  // Returns a column of the sensor's first reading, or null if the estimate lacks that.
  Json read_input(SnapshotId snapshot_id, Id sensor_id, const std::string& column) {
    const Json readings = get_json(fmt::format("/v1/estimates/{}/inputs?wait_ms=5000", snapshot_id)).at("readings");
    const std::vector<Id> ids = readings.at("id");
    const auto row = std::ranges::find(ids, sensor_id);
    return row == ids.end() ? Json() : readings.at(column).at(row - ids.begin());
  }

  // Each of the next three estimates must have this active power, or none.
  void expect_power(Id sensor_id, std::optional<int> expected_kw,
                    std::source_location location = std::source_location::current()) {
    const testing::ScopedTrace trace(location.file_name(), static_cast<int>(location.line()), "expect_power");
    simulation.run_for(Duration(200));
    for (int count = 0; count < 3; ++count) {
      const Json power = read_input(begin_snapshot(), sensor_id, "value");
      EXPECT_EQ(power.is_null() ? std::nullopt : std::optional(std::lround(power.get<double>() * 1000)), expected_kw);
    }
  }

  Json model = Json::parse(R"({"version": "1.0", "type": "input", "is_batch": false, "data": {
    "node": [{"id": 1, "u_rated": 2e4}, {"id": 2, "u_rated": 2e4}, {"id": 3, "u_rated": 2e4}],
    "source": [{"id": 4, "node": 1, "status": 1}],
    "line": [{"id": 5, "from_node": 1, "to_node": 2, "from_status": 1, "to_status": 1, "r1": 0.2, "x1": 0.1, "c1": 0, "tan1": 0},
             {"id": 6, "from_node": 2, "to_node": 3, "from_status": 1, "to_status": 1, "r1": 0.2, "x1": 0.1, "c1": 0, "tan1": 0}],
    "sym_load": [{"id": 7, "node": 2, "status": 1, "type": 0, "p_specified": 3e5, "q_specified": 1e5},
                 {"id": 8, "node": 3, "status": 1, "type": 0, "p_specified": 3e5, "q_specified": 1e5}],
    "sym_voltage_sensor": [{"id": 20, "measured_object": 1, "u_sigma": 40}],
    "sym_power_sensor": [{"id": 21, "measured_object": 5, "measured_terminal_type": 0, "p_sigma": 5e3, "q_sigma": 5e3},
                         {"id": 22, "measured_object": 7, "measured_terminal_type": 4, "p_sigma": 5e3, "q_sigma": 5e3},
                         {"id": 23, "measured_object": 8, "measured_terminal_type": 4, "p_sigma": 5e3, "q_sigma": 5e3}]}})");
  // The files that post_files sends.
  std::string config;
  std::string point_map;
  simulation::telemetry::Broker broker;
  std::map<std::string, simulation::telemetry::LinkFaults> links;  // by gateway
  std::map<std::string, std::optional<std::string>> usernames;     // of each gateway's newest pipeline
  bool is_voltage_reported = true;

 private:
  std::unique_ptr<telemetry::Pipeline> make_pipeline(protocol::SimulatedNode& node,
                                                     telemetry::PipelineOptions options) {
    usernames[node.get_node_name()] = options.model->config.sources.front().find_broker_options()->username;
    if (broker.options.state_topics.empty()) {
      broker.options.state_topics = options.model->config.sources.front().find_broker_options()->state_topics;
    }
    return std::make_unique<SimulatedPipeline>(
        node, std::move(options),
        [this, &node](telemetry::Collector& collector, SimulatedPipeline::Link::Clock get_time_ms) {
          return std::make_unique<SimulatedPipeline::Link>(simulation, node, 0, broker, links[node.get_node_name()],
                                                           collector, std::move(get_time_ms), [](const auto&) {});
        });
  }

  void publish_voltages() {
    simulation.schedule_event(kPeriod - Duration(simulation.get_time_ms()) % kPeriod, [this] {
      // A constant would count as frozen.
      if (is_voltage_reported) publish_timed("source", {{"u", 20'000 + simulation.get_time_ms() / 1000 % 7}});
      publish_voltages();
    });
  }

  TemporaryDirectory directory_;
  int request_count_ = 0;
};

}  // namespace gridse::api
