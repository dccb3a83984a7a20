#include "worker/pass_execution.h"

#include "cluster/border_check.h"
#include "cluster/placement/placement.h"
#include "cluster/readings/frame_list.h"
#include "cluster/readings/slices.h"
#include "cluster/record_codec.h"
#include "cluster/tolerance_record.h"
#include "common/invariant.h"
#include "estimation/factor_codec.h"
#include "results/shard_codec.h"

namespace gridse::protocol {
namespace {

FactorReport describe_inputs(Id feeder_id, const FeederInputs& inputs) {
  FactorReport report;
  report.set_feeder_id(feeder_id);
  report.set_snapshot_id(inputs.snapshot_id());
  report.set_model_version(inputs.model_version());
  report.set_tolerance_version(inputs.tolerances().version());
  report.set_plan_digest(inputs.plan_digest());
  for (const Slice& slice : inputs.slices()) {
    append_frame(slice.stream(), slice.frame_digest(), *report.mutable_frames());
  }
  return report;
}

struct UpwardResult {
  Blob inputs;
  std::shared_ptr<const estimation::GroupPass> pass;
  FactorReport report;
  EstimatorPointer estimator;
};

UpwardResult run_upward_pass(const estimation::GroupEstimator& estimator, const FeederInputs& inputs,
                             const std::vector<std::string>& stores, std::span<const Id> stale_zone_ids,
                             const estimation::ZoneCallback& before_zone) {
  const grid::PlanView& plan = estimator.get_plan();
  const std::vector<grid::Reading> readings = assemble_readings(inputs, plan.zones);
  auto pass = estimator.estimate_zones(readings, decode_tolerances(inputs.tolerances()), stale_zone_ids, before_zone);
  if (!pass) {
    return {};
  }
  UpwardResult result{make_blob(inputs.SerializeAsString(), inputs.snapshot_id(), stores), std::move(pass),
                      describe_inputs(plan.id, inputs)};
  result.report.mutable_stale_zone_ids()->Add(stale_zone_ids.begin(), stale_zone_ids.end());
  result.report.set_factor(estimation::encode_factor(estimation::get_border_factor(*result.pass)));
  result.report.set_pass_digest(compute_digest(result.inputs.reference().digest() + result.report.SerializeAsString()));
  return result;
}

std::pair<Blob, ShardReport> encode_shard(const estimation::GroupEstimator& estimator,
                                          const estimation::FeederResult& result, const Digest& plan_digest,
                                          const Digest& solve_digest, const BlobReference& inputs) {
  check_invariant(std::ranges::equal(result.zones, estimator.get_plan().zones, {}, &estimation::ZoneResult::id,
                                     &grid::ZonePlan::id),
                  "the result of feeder {} does not have the zones of its plan", result.id);
  Shard shard;
  shard.set_snapshot_id(inputs.snapshot_id());
  shard.set_plan_digest(plan_digest);
  shard.set_solve_digest(solve_digest);
  *shard.mutable_inputs() = inputs;
  shard.set_result(results::encode_feeder_result(result));
  Blob blob = make_blob(encode_record(std::move(shard)), inputs.snapshot_id(),
                        {inputs.stores().begin(), inputs.stores().end()});

  ShardReport report;
  report.set_snapshot_id(inputs.snapshot_id());
  report.set_solve_digest(solve_digest);
  report.set_feeder_id(estimator.get_plan().id);
  report.mutable_evidence()->Add(result.evidence.sums.begin(), result.evidence.sums.end());
  *report.mutable_shard() = blob.reference();
  *report.mutable_border() = make_border_report(estimator.get_plan(), estimator.get_border_ids(), result);
  for (const estimation::ZoneResult& zone : result.zones) {
    if (zone.status != estimation::ZoneStatus::kFresh && zone.status != estimation::ZoneStatus::kStale) {
      report.add_unestimated_zone_ids(zone.id);
    }
  }
  return {std::move(blob), std::move(report)};
}

}  // namespace

PassExecution::PassExecution(WorkerContext& context, std::shared_ptr<LazyEstimator> estimator, FeederInputs inputs,
                             std::vector<Id> stale_zone_ids, const Callback& on_end)
    : context_(context), feeder_id_(estimator->get_plan().id), scope_(context.environment) {
  inputs.set_format_version(kFormatVersionOf<FeederInputs>);
  inputs.set_estimator_version(estimation::kEstimatorVersion);
  const estimation::ZoneCallback before_zone =
      [current_zone = context.stalls.track_task(), stop_token = scope_.get_stop_token(),
       snapshot_id = inputs.snapshot_id(), &options = context.options](std::optional<Id> zone_id) {
        *current_zone = zone_id;
        return !stop_token.stop_requested() && (!zone_id || options.before_zone_estimate(snapshot_id, *zone_id));
      };
  context.density.run_task(
      scope_, fmt::format("in feeder {}", feeder_id_),
      [lazy_estimator = std::move(estimator), inputs = std::move(inputs), timer = cpu_timer_, before_zone,
       stale_zone_ids = std::move(stale_zone_ids), stores = context.select_stores(feeder_id_)] {
        EstimatorPointer compiled = lazy_estimator->get_or_compile();
        UpwardResult result =
            timer.measure_task([&] { return run_upward_pass(*compiled, inputs, stores, stale_zone_ids, before_zone); });
        result.estimator = std::move(compiled);
        return result;
      },
      [this, on_end](UpwardResult result) {
        estimator_ = std::move(result.estimator);
        inputs_blob_ = std::move(result.inputs);
        feeder_pass_ = std::move(result.pass);
        factor_report_ = std::move(result.report);
        on_end();
      },
      [this, on_end](const std::string&) {
        is_refused_ = true;
        on_end();
      });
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
                                     Callback on_computed, Callback on_shard) {
  check_invariant(has_factor(), "feeder {} corrects a pass without a factor", feeder_id_);
  const auto [entry, is_new] = shards_.try_emplace(solve_digest);
  entry->second.waiting_parents[parent] = context_.keepalives.acquire_token(parent);
  if (!is_new) {
    report_shard(solve_digest);
    return false;
  }
  store_inputs();
  context_.input_writes.flush_items();
  scope_.run_task(
      [task_token = context_.task_token, estimator = estimator_, feeder_pass = feeder_pass_,
       inputs = inputs_blob_.reference(), plan_digest = factor_report_.plan_digest(), solve_digest, correction] {
        const auto result = estimator->apply_correction(*feeder_pass, estimation::decode_correction(correction));
        return encode_shard(*estimator, result, plan_digest, solve_digest, inputs);
      },
      [this, gateways, on_computed = std::move(on_computed),
       on_shard = std::move(on_shard)](std::pair<Blob, ShardReport> shard) {
        const Callback on_durable = scope_.guard_callback([this, on_shard, report = std::move(shard.second)] {
          shards_.at(report.solve_digest()).report = report;
          report_shard(report.solve_digest());
          on_shard();
        });
        context_.shard_copies.add_item({shard.first.content(), gateways});
        context_.shard_writes.add_item({std::move(shard.first), on_durable});
        on_computed();
      });
  return true;
}

void PassExecution::report_shard(const Digest& solve_digest) {
  if (ShardState& shard = shards_.at(solve_digest); shard.report && are_inputs_durable_) {
    for (const auto& [parent, keepalive_token] : std::exchange(shard.waiting_parents, {})) {
      context_.shard_reports.add_item({parent, *shard.report});
    }
  }
}

}  // namespace gridse::protocol
