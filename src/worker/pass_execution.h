#pragma once

// One pass over one feeder with fixed inputs. Upward, it is one compute task.
// Downward, each solve that used the pass gets one shard. Destruction cancels both.

#include <map>
#include <memory>

#include "common/digest.h"
#include "worker/pass_computation.h"
#include "worker/worker_context.h"

namespace gridse::protocol {

class PassExecution {
 public:
  // Receives the zones to which an exception of either direction is attributed.
  using FailureHandler = std::function<void(const grid::PlanView&)>;

  // Starts the upward pass, which reuses what it can of `previous`, if that is not null. `on_end` runs when it has
  // ended. It has no factor then if it was refused, or if fault injection ended it.
  PassExecution(WorkerContext& context, std::shared_ptr<LazyEstimator> estimator, FeederInputs inputs,
                std::vector<Id> stale_zone_ids, const PassExecution* previous, const Callback& on_end,
                FailureHandler on_failure);

  // Requires has_factor(). Idempotent, and implied by a correction.
  void store_inputs();
  // Requires has_factor().
  void report_factor(Index area, std::vector<std::string> hosts);
  // Computes the shard, calls `on_computed`, writes it, copies it to `gateways`, reports it to `parent`, and then calls
  // `on_shard`. For a repeated correction it only repeats the report, and returns false. After an exception it calls
  // both callbacks, and reports no shard.
  bool apply_correction(const std::string& parent, const Digest& solve_digest, const std::string& correction,
                        const std::set<std::string>& gateways, const Callback& on_computed, const Callback& on_shard);

  [[nodiscard]] bool has_factor() const { return pass_ != nullptr; }
  // Whether the upward pass has thrown.
  [[nodiscard]] bool is_refused() const { return is_refused_; }
  // Covers the upward pass.
  [[nodiscard]] const CpuTimer& get_cpu_timer() const { return control_->timer; }
  // Empty until has_factor().
  [[nodiscard]] const Digest& get_pass_digest() const { return factor_report_.pass_digest(); }

 private:
  struct ShardState {
    // Empty until the shard is durable or has failed.
    std::optional<ShardReport> report;
    // The senders of the correction that lack the report.
    std::map<std::string, KeepaliveSender::Token> waiting_parents;
  };

  void report_failure();
  void report_shard(const Digest& solve_digest);

  WorkerContext& context_;
  std::shared_ptr<LazyEstimator> estimator_;
  Id feeder_id_;
  FailureHandler on_failure_;
  CancellationScope scope_;
  std::shared_ptr<PassControl> control_ = std::make_shared<PassControl>(context_.options, scope_.get_stop_token());

  // Its content is empty once the write has started.
  Blob inputs_blob_;
  bool are_inputs_durable_ = false;
  bool is_refused_ = false;
  std::shared_ptr<const ComputedPass> pass_;
  FactorReport factor_report_;
  // By solve digest.
  std::map<Digest, ShardState> shards_;
};

}  // namespace gridse::protocol
