#pragma once

// One pass over one feeder with fixed inputs. Upward, it is one compute task, because a zone takes less time than the
// scheduling of a task. Downward, each solve that used the pass gets one shard. Destruction cancels both.

#include <map>
#include <memory>

#include "common/digest.h"
#include "worker/lazy_estimator.h"
#include "worker/worker_context.h"

namespace gridse::protocol {

class PassExecution {
 public:
  // Starts the upward pass. `on_end` runs when it has ended. It has no factor then if it was refused, or if
  // fault injection ended it.
  PassExecution(WorkerContext& context, std::shared_ptr<LazyEstimator> estimator, FeederInputs inputs,
                std::vector<Id> stale_zone_ids, const Callback& on_end);

  // Requires has_factor(). Idempotent, and implied by a correction.
  void store_inputs();
  // Requires has_factor().
  void report_factor(Index area, std::vector<std::string> hosts);
  // Computes the shard, calls `on_computed`, writes it, copies it to `gateways`, reports it to `parent`, and then calls
  // `on_shard`. For a repeated correction it only repeats the report, and returns false.
  bool apply_correction(const std::string& parent, const Digest& solve_digest, const std::string& correction,
                        const std::set<std::string>& gateways, Callback on_computed, Callback on_shard);

  [[nodiscard]] bool has_factor() const { return feeder_pass_ != nullptr; }
  // Whether the feeder is too densely meshed.
  [[nodiscard]] bool is_refused() const { return is_refused_; }
  // Covers the upward pass.
  [[nodiscard]] const CpuTimer& get_cpu_timer() const { return cpu_timer_; }
  // Empty until has_factor().
  [[nodiscard]] const Digest& get_pass_digest() const { return factor_report_.pass_digest(); }

 private:
  struct ShardState {
    // Empty until the shard is durable.
    std::optional<ShardReport> report;
    // The senders of the correction that lack the report.
    std::map<std::string, KeepaliveSender::Token> waiting_parents;
  };

  void report_shard(const Digest& solve_digest);

  WorkerContext& context_;
  // Null until has_factor().
  EstimatorPointer estimator_;
  Id feeder_id_;
  CancellationScope scope_;
  CpuTimer cpu_timer_{context_.options};

  // Its content is empty once the write has started.
  Blob inputs_blob_;
  bool are_inputs_durable_ = false;
  bool is_refused_ = false;
  std::shared_ptr<const estimation::GroupPass> feeder_pass_;
  FactorReport factor_report_;
  // By solve digest.
  std::map<Digest, ShardState> shards_;
};

}  // namespace gridse::protocol
