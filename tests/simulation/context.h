#pragma once

// The cluster under test, and the state that the workload, the fault injector and the checkers of one run share.

#include <map>
#include <string>
#include <vector>

#include "api/service.h"
#include "simulation/random_network.h"
#include "simulation/run_log.h"
#include "simulation/scenario.h"
#include "support/simulated_cluster.h"

namespace gridse::simulation {

using protocol::Callback;

inline constexpr const char* kAccessToken = "simulation";

struct Model {
  explicit Model(RandomNetwork random_network);

  RandomNetwork generator;
  std::string json;
  // As the nodes parse it, which fixes the sensor indices.
  grid::Network network;
  grid::SensorCatalog catalog{network};
};

struct Context {
  Context(std::uint64_t seed, bool traces_messages, const ScenarioSource& make_scenario = draw_scenario);

  // Starts the node, or kills and restarts it. It keeps its disk and its clock's error.
  void start_node(const std::string& name);
  void set_clock_offset(const std::string& name, Duration offset);
  // Of all nodes, in addition to their own offsets.
  void set_clock_step(Duration step);
  // Also of an added node.
  [[nodiscard]] const protocol::NodeDescription& get_description(const std::string& name) const {
    return descriptions.at(name);
  }

  // As etcd holds it now.
  [[nodiscard]] protocol::Membership read_membership() const;
  [[nodiscard]] std::int64_t get_time_ms() const { return simulation.get_time_ms(); }
  void schedule_at(std::int64_t time_ms, Callback callback) const {
    simulation.schedule_event(Duration(time_ms - get_time_ms()), std::move(callback));
  }

  Random random;
  const Scenario scenario;
  // The initial model, then those that the operator may activate.
  const std::vector<Model> models;
  const std::vector<std::string> gateways = scenario.cluster.get_node_names(NodeRole::kGateway);
  protocol::SimulatedCluster cluster;
  protocol::Simulation& simulation = cluster.simulation;
  RunLog log;
  // By gateway. An entry is valid while its node is alive.
  std::map<std::string, api::Service*> services;
  std::map<std::string, protocol::NodeDescription> descriptions;
  std::map<std::string, Duration> clock_offsets;
  Duration clock_step{};
  // By store: the contents of its disk before each fault that destroyed data.
  std::map<std::string, std::vector<protocol::MemoryBlobDisk>> destroyed_disks;
};

}  // namespace gridse::simulation
