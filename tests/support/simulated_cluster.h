#pragma once

// The production stores, coordinators, workers and gateway write paths in a Simulation.

#include <fmt/format.h>

#include "area/area_node.h"
#include "blob_store/store_role.h"
#include "cluster/membership/membership_follower.h"
#include "cluster/placement/failure_domains.h"
#include "coordinator/coordinator.h"
#include "gateway/ingest.h"
#include "support/memory_blob_disk.h"
#include "support/simulation.h"
#include "worker/worker.h"

namespace gridse::protocol {

// Has two coordinators. Node ROLE-I runs on machine-I, and its URL is its name.
inline ClusterDescription describe_test_cluster(Duration period = kDefaultPeriod, int worker_count = 3,
                                                int gateway_count = 2, int store_count = 3, int area_node_count = 0) {
  ClusterDescription cluster{.period = period, .cutoffs = scale_cutoffs(period)};
  const auto add_nodes = [&cluster](std::string_view prefix, NodeRole role, int count) {
    for (int index = 0; index < count; ++index) {
      const std::string name = fmt::format("{}-{}", prefix, index);
      cluster.nodes.push_back({.name = name, .role = role, .machine = fmt::format("machine-{}", index), .url = name});
    }
  };
  add_nodes("store", NodeRole::kStore, store_count);
  add_nodes("coordinator", NodeRole::kCoordinator, 2);
  add_nodes("gateway", NodeRole::kGateway, gateway_count);
  add_nodes("worker", NodeRole::kWorker, worker_count);
  add_nodes("area", NodeRole::kArea, area_node_count);
  return cluster;
}

struct SimulatedCluster {
  void set_network(const std::string& network_json, const grid::PlannerOptions& options = {}) {
    coordinator_options.load_initial_version = [model = compile_model(network_json, options)](const StorePool& stores) {
      return plan_initial_version(model, stores);
    };
  }

  void answer_pings(SimulatedNode& node, const Role& role) const {
    node.add_message_handler([&node, &role, digest = compute_failure_domains_digest(cluster)](const std::string& sender,
                                                                                              const Envelope& message) {
      if (message.has_ping()) {
        Envelope reply;
        reply.mutable_pong()->set_nonce(message.ping());
        reply.mutable_pong()->mutable_report()->set_failure_domains_digest(digest);
        role.fill_report(*reply.mutable_pong()->mutable_report());
        node.send_message(sender, reply);
      }
    });
  }

  // Starts the node, or kills and restarts it. A store keeps its disk.
  void start_node(const NodeDescription& description) {
    SimulatedNode& node = simulation.start_node(description.name);
    node.add_role(make_membership_follower(node, cluster, description.role));
    if (description.role == NodeRole::kStore) {
      const auto disk = disks.try_emplace(description.name, std::make_shared<MemoryBlobDisk>()).first->second;
      const Role& role = node.add_role(
          make_store_role(node, description.name, cluster.get_node_names(NodeRole::kStore), disk, cluster.period));
      if (do_all_nodes_answer_pings) answer_pings(node, role);
    } else if (description.role == NodeRole::kCoordinator) {
      answer_pings(node, node.add_role(make_coordinator(node, cluster, coordinator_options)));
    } else if (description.role == NodeRole::kArea) {
      answer_pings(node, node.add_role(make_area_node(node, cluster)));
    } else if (description.role == NodeRole::kGateway) {
      gateways[description.name] = &node.add_role(make_ingest(node, cluster));
    } else {
      const Role& role = node.add_role(make_worker(node, cluster, worker_options));
      if (do_all_nodes_answer_pings) answer_pings(node, role);
    }
  }

  void start_all_nodes() {
    for (const NodeDescription& description : cluster.nodes) {
      start_node(description);
    }
  }

  Simulation simulation;
  ClusterDescription cluster = describe_test_cluster();
  CoordinatorOptions coordinator_options;
  WorkerOptions worker_options;
  // Otherwise only the coordinators do.
  bool do_all_nodes_answer_pings = false;
  std::map<std::string, std::shared_ptr<MemoryBlobDisk>> disks;
  // An entry is valid while its node is alive.
  std::map<std::string, Ingest*> gateways;
};

}  // namespace gridse::protocol
