#include "worker/pass_execution.h"

#include "cluster/record_codec.h"
#include "common/invariant.h"

namespace gridse::protocol {

PassExecution::PassExecution(WorkerContext& context, std::shared_ptr<LazyEstimator> estimator, FeederInputs inputs,
                             std::vector<Id> stale_zone_ids, const PassExecution* previous, const Callback& on_end,
                             FailureHandler on_failure)
    : context_(context),
      estimator_(std::move(estimator)),
      feeder_id_(estimator_->get_plan().id),
      on_failure_(std::move(on_failure)),
      scope_(context.environment) {
  inputs.set_format_version(kFormatVersionOf<FeederInputs>);
  inputs.set_estimator_version(estimation::kEstimatorVersion);
  std::vector<std::shared_ptr<StallDetector::CurrentZone>> current_zones(estimator_->get_feeder_plans().size());
  std::ranges::generate(current_zones, [&context] { return context.stalls.track_task(); });
  context.density.run_task(
      scope_, fmt::format("in feeder {}", feeder_id_),
      [estimator = estimator_, inputs = std::move(inputs), stale_zone_ids = std::move(stale_zone_ids),
       previous_pass = previous != nullptr ? previous->pass_ : nullptr, stores = context.select_stores(feeder_id_),
       current_zones = std::move(current_zones), control = control_]() mutable {
        return run_upward_pass(*estimator, std::move(inputs), std::move(stale_zone_ids), previous_pass.get(), stores,
                               current_zones, *control);
      },
      [this, on_end](UpwardResult result) {
        pass_ = std::move(result.pass);
        inputs_blob_ = std::move(result.inputs);
        factor_report_ = std::move(result.report);
        on_end();
      },
      [this, on_end](const std::string&) {
        is_refused_ = true;
        report_failure();
        on_end();
      });
}

void PassExecution::report_failure() {
  const std::optional<Index> index = control_->failed_feeder_index.exchange(std::nullopt);
  on_failure_(index ? grid::PlanView(*estimator_->get_feeder_plans()[*index]) : estimator_->get_plan());
}

void PassExecution::store_inputs() {
  if (inputs_blob_.content().empty()) {
    return;
  }
  Blob blob = std::exchange(inputs_blob_, {});
  *inputs_blob_.mutable_reference() = blob.reference();
  const Callback on_durable = scope_.guard_callback([this] {
    are_inputs_durable_ = true;
    for (const auto& [solve_digest, shard] : shards_) {
      report_shard(solve_digest);
    }
  });
  context_.input_writes.add_item({std::move(blob), on_durable});
}

void PassExecution::report_factor(Index area, std::vector<std::string> hosts) {
  check_invariant(has_factor(), "feeder {} reports a pass without a factor", feeder_id_);
  FactorReport report = factor_report_;
  report.set_area(area);
  context_.factor_reports.add_item({std::move(hosts), std::move(report)});
}

bool PassExecution::apply_correction(const std::string& parent, const Digest& solve_digest,
                                     const std::string& correction, const std::set<std::string>& gateways,
                                     const Callback& on_computed, const Callback& on_shard) {
  check_invariant(has_factor(), "feeder {} corrects a pass without a factor", feeder_id_);
  const auto [entry, is_new] = shards_.try_emplace(solve_digest);
  entry->second.waiting_parents[parent] = context_.keepalives.acquire_token(parent);
  if (!is_new) {
    report_shard(solve_digest);
    return false;
  }
  store_inputs();
  context_.input_writes.flush_items();
  context_.density.run_task(
      scope_, fmt::format("in feeder {}", feeder_id_),
      [task_token = context_.task_token, pass = pass_, inputs = inputs_blob_.reference(), solve_digest, correction,
       control = control_] { return run_downward_pass(*pass, inputs, solve_digest, correction, *control); },
      [this, gateways, on_computed, on_shard](std::pair<Blob, ShardReport> shard) {
        const Callback on_durable = scope_.guard_callback([this, on_shard, report = std::move(shard.second)] {
          shards_.at(report.solve_digest()).report = report;
          report_shard(report.solve_digest());
          on_shard();
        });
        context_.shard_writes.add_item({std::move(shard.first), on_durable, gateways});
        on_computed();
      },
      [this, solve_digest, on_computed, on_shard](const std::string&) {
        ShardReport& report = shards_.at(solve_digest).report.emplace();
        report.set_snapshot_id(factor_report_.snapshot_id());
        report.set_solve_digest(solve_digest);
        report.set_feeder_id(feeder_id_);
        report_shard(solve_digest);
        on_computed();
        on_shard();
        report_failure();
      });
  return true;
}

void PassExecution::report_shard(const Digest& solve_digest) {
  if (ShardState& shard = shards_.at(solve_digest);
      shard.report && (are_inputs_durable_ || !shard.report->has_shard())) {
    for (const auto& [parent, keepalive_token] : std::exchange(shard.waiting_parents, {})) {
      context_.shard_reports.add_item({parent, *shard.report});
    }
  }
}

}  // namespace gridse::protocol
