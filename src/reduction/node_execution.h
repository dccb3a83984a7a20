#pragma once

// One inner node of the reduction tree on one of its twins. Upward it reduces its children's factors. Downward it
// expands the correction of each solve, and passes the shard reports of its leaves back in few messages. Destruction
// cancels both.

#include "cluster/density_monitor.h"
#include "estimation/reduction_tree.h"
#include "reduction/correction_sender.h"
#include "reduction/factor_collector.h"

namespace gridse::protocol {

class NodeExecution {
 public:
  using FactorHandler = std::function<void(SubtreeFactor)>;

  // Requests the factors of the children of `node`.
  NodeExecution(Environment& environment, const ClusterDescription& cluster, DensityMonitor& density,
                const MessageTimes& last_message_times, HedgeDelay& hedge_delay, SnapshotId snapshot_id,
                ReductionNode node, FactorHandler on_factor);

  void add_factors(const std::string& worker, const SubtreeFactorBatch& batch);
  // `parent` receives the shard reports. If it repeats a correction, they and the children's corrections are resent.
  void add_correction(const std::string& parent, const Digest& solve_digest, const CorrectionBatch::Entry& entry);
  void add_shard(const ShardReport& report);

 private:
  struct Solve {
    CorrectionBatch::Entry correction;
    // Null until the correction is expanded.
    std::unique_ptr<CorrectionSender> sender;
    std::vector<ShardReport> reports;
    // The number of `reports` that each parent has been sent.
    std::map<std::string, std::size_t> sent_counts;
  };

  // The input of the downward pass.
  struct UpwardPass {
    ChildFactors factors;
    estimation::Reduction reduction;
  };

  void start_reduction();
  void start_expansion(const Digest& solve_digest);
  void send_reports();

  Environment& environment_;
  DensityMonitor& density_;
  const MessageTimes& last_message_times_;
  HedgeDelay& hedge_delay_;
  // Reports wait this long for the remaining ones. All levels together take less than a resend interval.
  Duration report_linger_;
  FactorHandler on_factor_;
  FactorCollector collector_;
  CancellationScope scope_{environment_};
  Trigger report_trigger_{environment_, [this] { send_reports(); }};

  // Both are empty until the reduction has ended.
  std::shared_ptr<const UpwardPass> pass_;
  Digest reduction_digest_;
  // By solve digest.
  std::map<Digest, Solve> solves_;
};

}  // namespace gridse::protocol
