#pragma once

// Tracks which workers are alive, keeps the placement in etcd current, and tells each worker which plans to load.
// Nothing here is on a snapshot's critical path: a feeder's twin covers a failure until the feeder has been moved.

#include <map>
#include <set>

#include "cluster/worker_index.h"
#include "coordinator/coordinator_context.h"
#include "coordinator/placement/cost_model.h"
#include "coordinator/placement/eviction_timeout.h"
#include "coordinator/placement/rebalance_backoff.h"

namespace gridse::protocol {

class WorkerPool {
 public:
  explicit WorkerPool(CoordinatorContext& context);

  // A worker is alive while this coordinator or a peer hears it, so the coordinators do not undo each other's moves.
  void record_heartbeat(const std::string& sender, const Heartbeat& heartbeat);
  // Called once per heartbeat interval.
  void start_interval();
  void advance_pool();
  // Whether every feeder is placed on a live worker that has loaded its plans.
  [[nodiscard]] bool is_ready() const { return is_ready_; }

 private:
  struct WorkerState {
    // Intervals since this coordinator, and since any coordinator, heard the worker.
    int missed_count = 0;
    int shared_missed_count = 0;
    bool has_been_heard = false;
    bool has_loaded_plans = false;
    // Indices into assigned_layout_->feeders.
    std::set<int> feeder_indices;
    Assignment assignment;
  };

  void update_workers();
  void relay_to_silent_peers(Envelope heartbeat);
  void update_assignments(const std::shared_ptr<const Layout>& layout);
  void assign_calibration(TopologyVersion model_version, const ToleranceRecord& tolerances);
  void update_assignment(const std::string& worker);
  void send_assignment(const std::string& worker);
  [[nodiscard]] std::vector<NodeDescription> get_live_workers() const;
  // Returns the workers of the feeders whose twins have all been silent for the failure timeout.
  [[nodiscard]] std::set<std::string_view> list_uncovered_workers() const;
  void retain_remote_worker(std::vector<NodeDescription>& live_workers) const;
  bool check_idle_phase();
  void update_placement(const Layout& layout);
  void write_placement(Placement placement);

  CoordinatorContext& context_;
  WorkerIndex index_{context_.cluster};
  std::map<std::string, WorkerState> workers_;
  int intervals_since_placement_ = 0;
  // Consecutive intervals at whose start a majority of the stores was reachable.
  int intervals_with_quorum_ = 0;
  // By coordinator: the intervals since its last direct heartbeat.
  std::map<std::string, int> peer_missed_counts_;
  EvictionTimeout eviction_timeout_;
  CostModel costs_;
  RebalanceBackoff rebalance_backoff_{context_.cluster.period};
  // The placement revision and the layout of the assignments.
  std::int64_t assigned_revision_ = 0;
  std::shared_ptr<const Layout> assigned_layout_;
  // The result of bundle_feeders, and its argument.
  Layout bundles_;
  std::shared_ptr<const Layout> bundled_layout_;
  // The model version, and the digests of the calibration, the load priors and the causes.
  std::tuple<TopologyVersion, Digest, Digest, Digest> assigned_sources_;
  bool is_placement_check_due_ = false;
  bool is_writing_placement_ = false;
  bool is_ready_ = false;
};

}  // namespace gridse::protocol
