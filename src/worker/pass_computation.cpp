#include "worker/pass_computation.h"

#include "blob_store/blob_client.h"
#include "cluster/border_check.h"
#include "cluster/density_monitor.h"
#include "cluster/readings/frame_list.h"
#include "cluster/readings/slices.h"
#include "cluster/record_codec.h"
#include "cluster/tolerance_record.h"
#include "common/fork_join.h"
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

void visit_feeders(const estimation::GroupEstimator& estimator, PassControl& control, const IndexVisitor& visit) {
  fork_and_join(estimator.get_feeder_count(), [&](std::size_t index) {
    try {
      visit(index);
    } catch (const std::exception& error) {
      control.failed_feeder_index = index;
      throw TaskFailure(error, fmt::format("in feeder {}", estimator.get_feeder_plan(index).id));
    }
  });
}

bool have_equal_bits(const grid::Reading& left, const grid::Reading& right) {
  const auto get_bits = [](const grid::Reading& reading) {
    using Bits = std::array<std::uint64_t, 2>;
    return std::tuple(std::bit_cast<Bits>(reading.value), std::bit_cast<Bits>(reading.variance), reading.origin,
                      reading.qualifier, reading.step, reading.is_step_reactive, reading.is_step_compound);
  };
  return get_bits(left) == get_bits(right);
}

// Returns one entry per feeder of `pass`: the pass of `previous` if that feeder's inputs are equal, or else nullptr.
std::vector<std::shared_ptr<const estimation::FeederPass>> find_reusable_feeders(
    const ComputedPass& pass, std::span<const grid::Reading> readings, const ComputedPass* previous) {
  const estimation::GroupEstimator& estimator = *pass.estimator;
  std::vector<std::shared_ptr<const estimation::FeederPass>> feeders(estimator.get_feeder_count());
  if (previous == nullptr || previous->estimator != pass.estimator ||
      previous->inputs.tolerances().SerializeAsString() != pass.inputs.tolerances().SerializeAsString()) {
    return feeders;
  }
  const std::vector<grid::Reading> previous_readings = assemble_readings(previous->inputs, estimator.get_plan().zones);
  const auto has_same_staleness = [&](const grid::ZonePlan& zone) {
    return std::ranges::binary_search(pass.stale_zone_ids, zone.id) ==
           std::ranges::binary_search(previous->stale_zone_ids, zone.id);
  };
  for (std::size_t index = 0; index < feeders.size(); ++index) {
    if (std::ranges::all_of(estimator.get_feeder_plan(index).zones, has_same_staleness) &&
        std::ranges::equal(estimator.select_readings(index, readings),
                           estimator.select_readings(index, previous_readings), have_equal_bits)) {
      feeders[index] = previous->feeders[index];
    }
  }
  return feeders;
}

}  // namespace

UpwardResult run_upward_pass(LazyEstimator& estimator, FeederInputs inputs, std::vector<Id> stale_zone_ids,
                             const ComputedPass* previous, const std::vector<std::string>& stores,
                             std::span<const std::shared_ptr<StallDetector::CurrentZone>> current_zones,
                             PassControl& control) {
  ComputedPass pass{std::move(inputs), std::move(stale_zone_ids), estimator.get_or_compile()};
  const grid::PlanView& plan = pass.estimator->get_plan();
  const std::vector<grid::Reading> readings = assemble_readings(pass.inputs, plan.zones);
  const grid::Tolerances tolerances = decode_tolerances(pass.inputs.tolerances());
  pass.feeders = find_reusable_feeders(pass, readings, previous);
  const bool is_complete_pass = std::ranges::all_of(pass.feeders, std::logical_not());
  const CpuTimer timer = is_complete_pass ? control.timer : CpuTimer(control.options);
  std::atomic_bool is_cancelled = false;
  visit_feeders(*pass.estimator, control, [&](std::size_t index) {
    if (pass.feeders[index] || is_cancelled) {
      return;
    }
    const auto before_zone = [&](std::optional<Id> zone_id) {
      *current_zones[index] = zone_id;
      return !control.stop_token.stop_requested() &&
             (!zone_id || control.options.before_zone_estimate(pass.inputs.snapshot_id(), *zone_id));
    };
    pass.feeders[index] = timer.measure_task(
        [&] { return pass.estimator->estimate_feeder(index, readings, tolerances, pass.stale_zone_ids, before_zone); });
    if (!pass.feeders[index]) {
      is_cancelled = true;
    }
  });
  if (is_cancelled) {
    return {};
  }
  pass.group = timer.measure_task([&] { return pass.estimator->join_passes(pass.feeders); });
  UpwardResult result{.inputs = make_blob(pass.inputs.SerializeAsString(), pass.inputs.snapshot_id(), stores),
                      .report = describe_inputs(plan.id, pass.inputs)};
  result.report.mutable_stale_zone_ids()->Add(pass.stale_zone_ids.begin(), pass.stale_zone_ids.end());
  result.report.set_factor(estimation::encode_factor(estimation::get_border_factor(*pass.group)));
  result.report.set_pass_digest(compute_digest(result.inputs.reference().digest() + result.report.SerializeAsString()));
  result.pass = std::make_shared<const ComputedPass>(std::move(pass));
  return result;
}

std::pair<Blob, ShardReport> run_downward_pass(const ComputedPass& pass, const BlobReference& inputs,
                                               const Digest& solve_digest, const std::string& correction,
                                               PassControl& control) {
  const estimation::GroupEstimator& estimator = *pass.estimator;
  const std::vector<estimation::Correction> corrections =
      estimation::expand_correction(*pass.group, estimation::decode_correction(correction));
  std::vector<estimation::FeederResult> results(corrections.size());
  visit_feeders(estimator, control, [&](std::size_t index) {
    control.options.before_feeder_correction(estimator.get_feeder_plan(index).id, pass.stale_zone_ids);
    results[index] = estimator.correct_feeder(index, *pass.group, corrections[index]);
  });
  return encode_shard(estimator, estimation::join_results(std::move(results)), pass.inputs.plan_digest(), solve_digest,
                      inputs);
}

}  // namespace gridse::protocol
