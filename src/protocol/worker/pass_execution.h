#pragma once

// One pass over one feeder with fixed inputs. Upward, it is normally one compute task, because a zone takes less time
// than the scheduling of a task. A late pass starts again with one task per zone, so that a stalled zone delays no
// other. Downward, each solve that used the pass gets one shard.

#include <map>
#include <memory>

#include "common/digest.h"
#include "estimation/group_estimator.h"
#include "protocol/worker/worker_context.h"

namespace gridse::protocol {

class PassExecution {
 public:
  // `on_factor` runs when the upward pass has ended.
  PassExecution(WorkerContext& context, std::shared_ptr<const estimation::GroupEstimator> estimator,
                FeederInputs inputs, Callback on_factor);

  void start_upward_pass();
  // Starts or restarts the upward pass. Zones that are unfinished one stage timeout from now are stale.
  void start_zone_timeout();
  // Requires has_factor(). Idempotent, and implied by a correction.
  void store_inputs();
  // Does nothing before the upward pass has ended, or if every zone is stale.
  void report_factor(bool omits_content = false);
  // Writes the shard, copies it to `gateways`, reports it to `coordinator`, and then calls `on_shard`. For a repeated
  // correction it only repeats the report, and returns false.
  bool apply_correction(const std::string& coordinator, const Digest& solve_digest, const std::string& correction,
                        const std::set<std::string>& gateways, Callback on_shard);

  [[nodiscard]] bool has_factor() const { return feeder_pass_ != nullptr; }
  // Covers the upward pass.
  [[nodiscard]] const CpuTimer& get_cpu_timer() const { return cpu_timer_; }
  // Empty until has_factor().
  [[nodiscard]] const Digest& get_pass_digest() const { return factor_report_.pass_digest(); }

 private:
  using Readings = std::shared_ptr<const std::vector<grid::Reading>>;

  struct ShardState {
    // Empty until the shard is durable.
    std::optional<ShardReport> report;
    std::set<std::string> waiting_coordinators;
    KeepaliveSender::Token keepalive_token;
  };

  void isolate_zones();

  void start_zones(const Readings& readings);
  void start_zone(Index zone, const Readings& readings);
  [[nodiscard]] bool is_zone_stalled(Id zone_id) const;
  void combine_zones_if_due();
  void finish_upward_pass(std::shared_ptr<const estimation::GroupPass> feeder_pass, FactorReport report);
  void report_shard(const Digest& solve_digest);

  WorkerContext& context_;
  std::shared_ptr<const estimation::GroupEstimator> estimator_;
  Callback on_factor_;
  CancellationScope scope_;
  // Of the tasks that estimate zones.
  CancellationScope zone_scope_;
  CpuTimer cpu_timer_{context_.options};

  // Thread-safe. Returns the reading vector and the blob of the inputs.
  std::function<std::pair<Readings, Blob>()> prepare_inputs_;
  bool are_zones_isolated_ = false;
  // Its content is empty once the write has started.
  Blob inputs_blob_;
  bool are_inputs_durable_ = false;
  // One entry per zone while the zones run; empty before and after.
  std::vector<std::shared_ptr<const estimation::ZonePass>> zone_passes_;
  std::size_t running_zone_count_ = 0;
  bool has_timed_out_ = false;
  std::shared_ptr<const estimation::GroupPass> feeder_pass_;
  FactorReport factor_report_;
  // By solve digest.
  std::map<Digest, ShardState> shards_;
};

}  // namespace gridse::protocol
