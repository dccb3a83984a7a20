#include "protocol/worker/pass_execution.h"

#include "estimation/factor_codec.h"
#include "protocol/border_check.h"
#include "protocol/frame_list.h"
#include "protocol/placement.h"
#include "protocol/record_codec.h"
#include "protocol/slices.h"
#include "results/shard_codec.h"

namespace gridse::protocol {
namespace {

FactorReport describe_inputs(Id feeder_id, const FeederInputs& inputs) {
  FactorReport report;
  report.set_feeder_id(feeder_id);
  report.set_snapshot_id(inputs.snapshot_id());
  report.set_model_version(inputs.model_version());
  report.set_plan_digest(inputs.plan_digest());
  for (const Slice& slice : inputs.slices()) {
    append_frame(slice.stream(), slice.frame_digest(), *report.mutable_frames());
  }
  return report;
}

using ZonePasses = std::vector<std::shared_ptr<const estimation::ZonePass>>;

std::shared_ptr<const estimation::ZonePass> estimate_zone(const estimation::GroupEstimator& estimator, Index zone,
                                                          std::span<const grid::Reading> readings,
                                                          const WorkerOptions& options, SnapshotId snapshot_id) {
  if (options.before_zone_estimate) {
    options.before_zone_estimate(snapshot_id, estimator.get_plan().zones[zone].id);
  }
  return estimator.estimate_zone(zone, readings);
}

// Completes `report`.
std::shared_ptr<const estimation::GroupPass> combine_zones(const estimation::GroupEstimator& estimator,
                                                           const ZonePasses& zones, const Digest& inputs_digest,
                                                           FactorReport& report) {
  for (Index zone = 0; zone < zones.size(); ++zone) {
    if (!zones[zone]) {
      report.add_stale_zone_ids(estimator.get_plan().zones[zone].id);
    }
  }
  auto feeder_pass = estimator.combine_zones(zones);
  report.set_factor(estimation::encode_factor(estimation::get_border_factor(*feeder_pass)));
  report.set_pass_digest(compute_digest(inputs_digest + report.SerializeAsString()));
  return feeder_pass;
}

std::pair<Blob, ShardReport> encode_shard(const estimation::GroupEstimator& estimator,
                                          const estimation::FeederResult& result, const Digest& plan_digest,
                                          const Digest& solve_digest, const BlobReference& inputs) {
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

PassExecution::PassExecution(WorkerContext& context, std::shared_ptr<const estimation::GroupEstimator> estimator,
                             FeederInputs inputs, Callback on_factor)
    : context_(context),
      estimator_(std::move(estimator)),
      on_factor_(std::move(on_factor)),
      scope_(context.environment),
      zone_scope_(context.environment),
      factor_report_(describe_inputs(estimator_->get_plan().id, inputs)) {
  inputs.set_format_version(kRecordFormatVersion);
  prepare_inputs_ = [inputs = std::make_shared<const FeederInputs>(std::move(inputs)), estimator = estimator_,
                     stores = select_nodes(context.stores, estimator_->get_plan().id, kCopyCount)] {
    return std::pair(
        std::make_shared<const std::vector<grid::Reading>>(assemble_readings(*inputs, estimator->get_plan().zones)),
        make_blob(inputs->SerializeAsString(), inputs->snapshot_id(), stores));
  };
}

void PassExecution::start_upward_pass() {
  if (std::ranges::any_of(estimator_->get_plan().zones,
                          [this](const auto& zone) { return is_zone_stalled(zone.id); })) {
    isolate_zones();
    return;
  }
  zone_scope_.run_task(
      [prepare_inputs = prepare_inputs_, estimator = estimator_, timer = cpu_timer_, &options = context_.options,
       report = factor_report_]() mutable {
        return timer.measure_task([&] {
          auto [readings, blob] = prepare_inputs();
          ZonePasses zones(estimator->get_plan().zones.size());
          for (Index zone = 0; zone < zones.size(); ++zone) {
            zones[zone] = estimate_zone(*estimator, zone, *readings, options, report.snapshot_id());
          }
          auto feeder_pass = combine_zones(*estimator, zones, blob.reference().digest(), report);
          return std::tuple(std::move(blob), std::move(feeder_pass), std::move(report));
        });
      },
      [this](auto result) {
        auto& [blob, feeder_pass, report] = result;
        inputs_blob_ = std::move(blob);
        finish_upward_pass(std::move(feeder_pass), std::move(report));
      });
}

void PassExecution::isolate_zones() {
  if (has_factor() || std::exchange(are_zones_isolated_, true)) {
    return;
  }
  zone_scope_.cancel_pending_work();
  scope_.run_task(prepare_inputs_, [this](std::pair<Readings, Blob> prepared) {
    inputs_blob_ = std::move(prepared.second);
    start_zones(prepared.first);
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

void PassExecution::start_zones(const Readings& readings) {
  const std::vector<grid::ZonePlan>& zones = estimator_->get_plan().zones;
  zone_passes_.resize(zones.size());
  for (Index zone = 0; zone < zones.size(); ++zone) {
    if (!is_zone_stalled(zones[zone].id)) {
      start_zone(zone, readings);
    }
  }
  combine_zones_if_due();
}

// A zone that is still stalled in an earlier pass is not started again, so it cannot occupy one thread after another.
bool PassExecution::is_zone_stalled(Id zone_id) const {
  const auto oldest = context_.zone_tasks.lower_bound({zone_id, Duration::min()});
  return oldest != context_.zone_tasks.end() && oldest->first == zone_id &&
         context_.environment.get_monotonic_time() - oldest->second > context_.cluster.cutoffs.zones;
}

void PassExecution::start_zone(Index zone, const Readings& readings) {
  const Id zone_id = estimator_->get_plan().zones[zone].id;
  const auto zone_pass = std::make_shared<std::shared_ptr<const estimation::ZonePass>>();
  const auto run_zone = [zone, zone_pass, readings, estimator = estimator_, timer = cpu_timer_,
                         snapshot_id = factor_report_.snapshot_id(), &options = context_.options] {
    *zone_pass = timer.measure_task([&] { return estimate_zone(*estimator, zone, *readings, options, snapshot_id); });
  };
  const Callback collect_zone = zone_scope_.guard_callback([this, zone, zone_pass] {
    zone_passes_[zone] = *zone_pass;
    --running_zone_count_;
    combine_zones_if_due();
  });
  ++running_zone_count_;
  const auto task = context_.zone_tasks.emplace(zone_id, context_.environment.get_monotonic_time());
  context_.environment.run_compute_task(zone_scope_.guard_callback(run_zone),
                                        [&tasks = context_.zone_tasks, task, collect_zone] {
                                          tasks.erase(task);
                                          collect_zone();
                                        });
}

void PassExecution::start_zone_timeout() {
  isolate_zones();
  scope_.set_timer(context_.cluster.cutoffs.get_stage_timeout(), [this] {
    has_timed_out_ = true;
    combine_zones_if_due();
  });
}

void PassExecution::combine_zones_if_due() {
  if (zone_passes_.empty() || (running_zone_count_ > 0 && !has_timed_out_)) {
    return;
  }
  zone_scope_.cancel_pending_work();
  scope_.run_task(
      [estimator = estimator_, timer = cpu_timer_, zones = std::exchange(zone_passes_, {}), report = factor_report_,
       inputs_digest = inputs_blob_.reference().digest()]() mutable {
        const auto feeder_pass =
            timer.measure_task([&] { return combine_zones(*estimator, zones, inputs_digest, report); });
        return std::pair(feeder_pass, std::move(report));
      },
      [this](auto result) { finish_upward_pass(std::move(result.first), std::move(result.second)); });
}

void PassExecution::finish_upward_pass(std::shared_ptr<const estimation::GroupPass> feeder_pass, FactorReport report) {
  feeder_pass_ = std::move(feeder_pass);
  factor_report_ = std::move(report);
  on_factor_();
}

void PassExecution::report_factor(bool omits_content) {
  if (has_factor() && factor_report_.stale_zone_ids_size() < std::ssize(estimator_->get_plan().zones)) {
    FactorReport report = factor_report_;
    if (omits_content) {
      report.clear_factor();
    }
    context_.factor_reports.add_item(std::move(report));
  }
}

bool PassExecution::apply_correction(const std::string& coordinator, const Digest& solve_digest,
                                     const std::string& correction, const std::set<std::string>& gateways,
                                     Callback on_shard) {
  const auto [entry, is_new] = shards_.try_emplace(solve_digest);
  entry->second.waiting_coordinators.insert(coordinator);
  if (!is_new) {
    report_shard(solve_digest);
    return false;
  }
  entry->second.keepalive_token = context_.keepalives.acquire_token();
  store_inputs();
  context_.input_writes.flush_items();
  scope_.run_task(
      [estimator = estimator_, feeder_pass = feeder_pass_, inputs = inputs_blob_.reference(),
       plan_digest = factor_report_.plan_digest(), solve_digest, correction] {
        const auto result = estimator->apply_correction(*feeder_pass, estimation::decode_correction(correction));
        return encode_shard(*estimator, result, plan_digest, solve_digest, inputs);
      },
      [this, gateways, on_shard = std::move(on_shard)](std::pair<Blob, ShardReport> shard) {
        const Callback on_durable = scope_.guard_callback([this, on_shard, report = std::move(shard.second)] {
          shards_.at(report.solve_digest()).report = report;
          report_shard(report.solve_digest());
          on_shard();
        });
        context_.shard_writes.add_item({std::move(shard.first), on_durable, gateways});
      });
  return true;
}

void PassExecution::report_shard(const Digest& solve_digest) {
  if (ShardState& shard = shards_.at(solve_digest); shard.report && are_inputs_durable_) {
    shard.keepalive_token.reset();
    for (const std::string& coordinator : std::exchange(shard.waiting_coordinators, {})) {
      context_.shard_reports.add_item({coordinator, *shard.report});
    }
  }
}

}  // namespace gridse::protocol
