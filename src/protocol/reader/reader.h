#pragma once

// The gateway's read path. Reads other than an audit use at most three compute threads, which leaves at least one for
// frames. Bulk reads (histories and network models) have their own thread and caches, so that they neither delay nor
// evict live estimates.

#include "protocol/reader/estimate_loader.h"
#include "protocol/reader/network_loader.h"
#include "protocol/reader/status_probe.h"

namespace gridse::protocol {

struct Reader final : Role {
  Reader(Environment& node_environment, const ClusterDescription& description)
      : environment(node_environment), cluster(description) {}

  void start() override;
  void handle_message(const std::string& sender, const Envelope& message) override;
  // Caches the plans of this gateway's areas and connects to their stores, for which a read would otherwise wait.
  Future<std::monostate> preload_plans(const BlobReference& layout);
  // The same for the newest topology version. Retries until it succeeds.
  void preload_initial_plans();

  Environment& environment;
  const ClusterDescription& cluster;
  BlobClient blobs{environment};
  LogFollower log{environment, blobs};
  StatusProbe status{environment, blobs, log};
  TaskQueue tasks{environment, 2};
  TaskQueue bulk_tasks{environment, 1};
  PlanLoader plans{environment, blobs, tasks};
  EstimateLoader estimates{environment, blobs, tasks, plans};
  EstimateLoader bulk_estimates{environment, blobs, bulk_tasks, plans};
  NetworkLoader networks{environment, blobs, bulk_tasks, log};
  bool has_preloaded_plans = false;
};

}  // namespace gridse::protocol
