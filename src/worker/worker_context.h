#pragma once

// The state that all tasks of one worker share.

#include <set>

#include "blob_store/blob_client.h"
#include "cluster/density_monitor.h"
#include "cluster/parent_link.h"
#include "cluster/scheduling.h"
#include "cluster/schema/messages.pb.h"
#include "worker/cost_meter.h"
#include "worker/keepalive_sender.h"
#include "worker/stall_detector.h"

namespace gridse::protocol {

struct BlobWrite {
  Blob blob;
  // Not called if the write fails.
  Callback on_durable;
  // They get a copy after the stores, which saves their readers a request.
  std::set<std::string> gateways;
};

struct WorkerContext {
  WorkerContext(Environment& environment, const ClusterDescription& cluster, WorkerOptions options,
                Callback on_stall_change);

  // For the blobs of one pass.
  [[nodiscard]] std::vector<std::string> select_stores(Id feeder_id) const;

  Environment& environment;
  ClusterDescription cluster;
  WorkerOptions options;
  StorePool stores;
  // As a coordinator last reported them, and the monotonic time of that.
  std::set<std::string> unwritable_stores;
  Duration unwritable_stores_time{};
  std::vector<NodeDescription> gateways = cluster.get_nodes(NodeRole::kGateway);
  NodeTree tree{cluster};
  // The recipients of heartbeats.
  ParentLink parents{environment, cluster, tree, kQuietParentTimeout};
  BlobClient blobs;
  CostMeter costs;
  StallDetector stalls;
  // The compute task of each downward pass holds a copy until it has ended.
  std::shared_ptr<const void> task_token = std::make_shared<bool>();
  KeepaliveSender keepalives{environment};
  DensityMonitor density{environment, cluster};

  // Each batch becomes one message per peer.
  // Each with its recipients.
  Batcher<std::pair<std::vector<std::string>, FactorReport>> factor_reports;
  // Each with the sender of the correction that it answers.
  Batcher<std::pair<std::string, ShardReport>> shard_reports;
  Batcher<BlobWrite> input_writes;
  Batcher<BlobWrite> shard_writes;
};

}  // namespace gridse::protocol
