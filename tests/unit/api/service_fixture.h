#pragma once

// Runs the HTTP API on the gateways of a simulated cluster.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "api/service.h"
#include "support/simulated_cluster.h"
#include "support/three_feeder_network.h"
#include "wire/report.h"

namespace gridse::api {

using protocol::Duration;
using protocol::SnapshotId;
using protocol::ThreeFeederNetwork;

// The client's side of one request.
struct Exchange {
  int status = 0;
  std::string body;
  bool is_finished = false;
  // While set, a stream does not drain.
  bool is_stalled = false;
  std::function<void()> on_drain;

  [[nodiscard]] Json parse_body() const { return Json::parse(body); }
  // Returns the data of each server-sent event.
  [[nodiscard]] std::vector<Json> parse_events() const;
};

class ServiceCluster : public protocol::SimulatedCluster {
 public:
  // Starts every node, and waits until the gateways are ready.
  void start_services(const grid::Network& model, const grid::PlannerOptions& options = {});

  // Starts or restarts the gateway.
  void start_gateway(int gateway);
  // The secret of each token is the name of its role; the default is "admin".
  Exchange& start_request(net::HttpRequest request, int gateway);
  // Returns once the status has arrived.
  Exchange& send_request(net::HttpRequest request, int gateway = 0);
  Exchange& post_body(const std::string& target, std::string body);
  // Expects the status 200.
  Json get_json(const std::string& target);
  // Runs until the next snapshot's time, and returns its ID.
  SnapshotId begin_snapshot();
  // Runs until the next snapshot is decided, and returns its ID.
  SnapshotId publish_snapshot();
  void open_line(Id line_id);
  // Loses each message for which is_lost(receiver, message) holds.
  void lose_messages(const std::function<bool(const std::string&, const protocol::Envelope&)>& is_lost);
  void disconnect_etcd(const std::string& node_name);

  ThreeFeederNetwork network;
  std::uint64_t available_memory_bytes = std::numeric_limits<std::uint64_t>::max();
  std::function<void(std::vector<grid::SensorUpdate>&)> edit_frame = [](auto&) {};
  // Called before a gateway's service starts.
  std::function<void(Service&, protocol::SimulatedNode&)> configure_service = [](auto&, auto&) {};

 private:
  std::map<int, Service*> services_;
  std::list<std::shared_ptr<Exchange>> exchanges_;
};

class ServiceTest : public testing::Test, public ServiceCluster {
 public:
  ServiceTest() { start_services(network.get_network()); }
};

}  // namespace gridse::api
