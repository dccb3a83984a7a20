#include "unit/api/service_fixture.h"

#include <spdlog/spdlog.h>

#include "api/http/request.h"
#include "grid/network_json.h"

namespace gridse::api {
namespace {

constexpr Duration kTimeout{60'000};

class RecordingResponder final : public net::HttpResponder {
 public:
  RecordingResponder(protocol::Environment& environment, std::shared_ptr<Exchange> exchange)
      : environment_(environment), exchange_(std::move(exchange)) {}
  ~RecordingResponder() override { exchange_->is_finished = true; }

  void send_response(net::HttpResponse response) override {
    exchange_->status = response.status;
    exchange_->body = *response.body;
  }
  void start_stream(int status, net::HttpHeaders /*headers*/, std::function<void()> /*on_close*/) override {
    exchange_->status = status;
  }
  bool write_stream(net::SharedBytes data) override {
    exchange_->body += *data;
    environment_.set_timer(Duration(1), [exchange = exchange_] {
      if (!exchange->is_stalled) {
        exchange->on_drain();
      }
    });
    return true;
  }
  [[nodiscard]] std::size_t get_queued_bytes() const override { return 0; }
  void set_drain_handler(std::function<void()> on_drain) override { exchange_->on_drain = std::move(on_drain); }

 private:
  protocol::Environment& environment_;
  std::shared_ptr<Exchange> exchange_;
};

}  // namespace

std::vector<Json> Exchange::parse_events() const {
  constexpr std::string_view kPrefix = "data: ";
  std::vector<Json> events;
  for (const std::string& line : split_text(body, '\n')) {
    if (line.starts_with(kPrefix)) {
      events.push_back(Json::parse(line.substr(kPrefix.size())));
    }
  }
  return events;
}

void ServiceCluster::start_services(const grid::Network& model, const grid::PlannerOptions& options) {
  spdlog::set_level(spdlog::level::off);
  set_network(grid::format_network(model), options);
  start_all_nodes();
  for (int gateway = 0; gateway < std::ssize(gateways); ++gateway) {
    start_gateway(gateway);
  }
  for (int gateway = 0; gateway < std::ssize(gateways); ++gateway) {
    EXPECT_TRUE(
        simulation.run_until([&] { return send_request({.target = "/readyz"}, gateway).status == 200; }, kTimeout));
  }
}

void ServiceCluster::start_gateway(int gateway) {
  using enum AccessRole;
  protocol::SimulatedNode& node = simulation.start_node(fmt::format("gateway-{}", gateway));
  node.add_role(protocol::make_membership_follower(node, cluster, protocol::NodeRole::kGateway));
  std::unique_ptr<Service> service = make_service(
      node, cluster,
      {{"viewer", kViewer}, {"ingest", kIngest}, {"operator", kOperator, "desk-1"}, {"admin", kAdmin, "admin"}},
      /*cluster_id=*/"", [this] { return available_memory_bytes; });
  configure_service(*service, node);
  services_[gateway] = &node.add_role(std::move(service));
  if (do_all_nodes_answer_pings) answer_pings(node, *services_[gateway]);
}

Exchange& ServiceCluster::start_request(net::HttpRequest request, int gateway) {
  request.headers.emplace_back("Authorization", "Bearer admin");
  if (!request.body) {
    request.body = net::share_bytes("");
  }
  const auto exchange = exchanges_.emplace_back(std::make_shared<Exchange>());
  protocol::SimulatedNode& node = simulation.get_node(fmt::format("gateway-{}", gateway));
  const net::HttpAdmissionOrRefusal result = services_.at(gateway)->check_headers(request);
  if (const auto* admission = std::get_if<net::HttpAdmission>(&result);
      admission != nullptr && request.body->size() > admission->max_body_bytes) {
    exchange->status = 413;
    return *exchange;
  }
  services_.at(gateway)->handle_request(std::move(request), std::make_shared<RecordingResponder>(node, exchange));
  return *exchange;
}

Exchange& ServiceCluster::send_request(net::HttpRequest request, int gateway) {
  Exchange& exchange = start_request(std::move(request), gateway);
  EXPECT_TRUE(simulation.run_until([&] { return exchange.status != 0; }, kTimeout));
  return exchange;
}

Exchange& ServiceCluster::post_body(const std::string& target, std::string body) {
  return send_request({.method = "POST", .target = target, .body = net::share_bytes(std::move(body))});
}

Json ServiceCluster::get_json(const std::string& target) {
  const Exchange& exchange = send_request({.target = target});
  EXPECT_EQ(exchange.status, 200) << target << ": " << exchange.body;
  return exchange.parse_body();
}

SnapshotId ServiceCluster::begin_snapshot() {
  const SnapshotId snapshot_id = cluster.round_up_to_snapshot(simulation.get_time_ms() + 1);
  simulation.run_for(Duration(snapshot_id - simulation.get_time_ms()));
  return snapshot_id;
}

SnapshotId ServiceCluster::publish_snapshot() {
  const SnapshotId snapshot_id = begin_snapshot();
  for (const auto& [stream, sensor_ids] : network.get_network().streams) {
    std::vector<grid::SensorUpdate> frame = network.make_frame(stream, snapshot_id);
    edit_frame(frame);
    const std::string target = fmt::format("/v1/snapshots/{}/streams/{}", snapshot_id, stream);
    EXPECT_EQ(post_body(target, grid::encode_json_frame(frame)).status, 202);
  }
  get_json(fmt::format("/v1/estimates/{}?wait_ms=5000&table=zones", snapshot_id));
  return snapshot_id;
}

void ServiceCluster::open_line(Id line_id) {
  const std::string body =
      fmt::format(R"({{"request_id": "open-{0}", "update": {{"line": [{{"id": {0}, "from_status": 0}}]}}}})", line_id);
  EXPECT_EQ(post_body("/v1/topology/changes", body).status, 200);
}

void ServiceCluster::lose_messages(const std::function<bool(const std::string&, const protocol::Envelope&)>& is_lost) {
  simulation.get_fault_model().get_message_delays = [is_lost](const auto&, const auto& receiver, const auto& message) {
    return std::vector<Duration>(is_lost(receiver, message) ? 0 : 1, Duration(1));
  };
}

void ServiceCluster::disconnect_etcd(const std::string& node_name) {
  simulation.get_fault_model().get_transaction_delays = [node_name](const std::string& sender, const auto&) {
    return protocol::FaultModel::TransactionDelays{sender == node_name ? std::nullopt : std::optional(Duration(1))};
  };
}

}  // namespace gridse::api
