#pragma once

// The gateway's read path. Live reads use at most half of the compute threads, which leaves others for frames. Bulk
// reads (old estimates, histories and network models) have background threads and their own caches, so that they
// neither delay nor evict live estimates.

#include "reader/calibration_loader.h"
#include "reader/estimate_loader.h"
#include "reader/history_loader.h"
#include "reader/network_loader.h"
#include "reader/read_queue.h"
#include "reader/status_probe.h"

namespace gridse::protocol {

struct PlannedVersion;

struct Reader final : Role {
  static constexpr int kRunningBulkReadLimit = 4;

  Reader(Environment& node_environment, const ClusterDescription& description)
      : environment(node_environment), cluster(description) {}

  void start() override;
  void handle_message(const std::string& sender, const Envelope& message) override;
  // Caches the plans of this gateway's areas and connects to their stores, for which a read would otherwise wait.
  Future<std::monostate> preload_plans(const BlobReference& layout);
  // The same for the newest topology version. Retries until it succeeds.
  void preload_initial_plans();
  // How long the blobs and responses of a live estimate stay cached after their last use.
  [[nodiscard]] Duration get_live_cache_timeout() const { return std::max(cluster.period * 3 / 2, Duration(1500)); }
  // Whether the live reads have a backlog, which only the newest estimate may then add to.
  [[nodiscard]] bool is_behind() const { return tasks.get_urgent_wait() > cluster.cutoffs.get_resend_interval(); }

  Environment& environment;
  const ClusterDescription& cluster;
  BlobClient blobs{environment};
  LogFollower log{environment, blobs};
  StatusProbe status{environment, blobs, log};
  BackgroundWindow background_window{environment, cluster.period};
  TaskQueue tasks{environment, std::max(environment.get_core_count() / 2, 2), /*reserved_thread_count=*/1,
                  TaskThreads::kByPriority, &background_window};
  TaskQueue bulk_tasks{environment, std::max(environment.get_core_count() / 4, 1), /*reserved_thread_count=*/0,
                       TaskThreads::kBackground, &background_window};
  PlanLoader plans{environment, blobs, tasks};
  EstimateLoader estimates{environment, blobs, tasks, plans};
  EstimateLoader bulk_estimates{environment, blobs, bulk_tasks, plans};
  HistoryLoader histories{blobs, bulk_tasks, plans};
  // Reads of different snapshots share no blob, so only a few run at a time. That bounds their memory, and the load
  // that they put on the stores.
  ReadQueue bulk_reads{environment, kRunningBulkReadLimit};
  // For the versions that this gateway plans itself. The cache keeps only the last.
  ReadQueue plannings{environment, /*running_read_limit=*/1, kReadWaitTimeout};
  FutureCache<std::shared_ptr<const PlannedVersion>> planned_versions{environment, 0};
  NetworkLoader networks{environment, blobs, bulk_tasks, log};
  CalibrationLoader calibrations{environment, blobs, bulk_tasks, log};
  // Returns the bytes that the process can still allocate.
  std::function<std::uint64_t()> probe_memory = std::numeric_limits<std::uint64_t>::max;
  bool has_preloaded_plans = false;
  // Unless all of this gateway's areas have readers, a shard copy is decoded only when something reads it.
  DecodingTime shard_decoding_time = DecodingTime::kAtFirstRead;

 private:
  void refresh_plans(const BlobReference& layout);

  // Since the outcome of `preload_snapshot_id_`.
  std::set<Digest> preloaded_layouts_;
  SnapshotId preload_snapshot_id_ = 0;
};

}  // namespace gridse::protocol
