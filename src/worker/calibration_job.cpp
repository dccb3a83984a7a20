#include "worker/calibration_job.h"

#include <set>

#include "blob_store/blob_client.h"
#include "calibration/codec.h"
#include "calibration/plan_elements.h"
#include "cluster/readings/slices.h"
#include "cluster/record_codec.h"
#include "cluster/tolerance_record.h"
#include "records/calibration/index.h"
#include "records/plan_cache.h"
#include "results/shard_codec.h"

namespace gridse::protocol {
namespace {

// The element, the kind, and the offset of a wrong tap.
using FindingKeys = std::set<std::tuple<Id, calibration::FindingKind, float>>;

FindingKeys list_finding_keys(const calibration::Calibration& merged) {
  FindingKeys keys;
  for (const calibration::Finding& finding : merged.findings) {
    keys.emplace(finding.id, finding.kind,
                 finding.kind == calibration::FindingKind::kWrongTap ? finding.estimated.value_or(0) : 0);
  }
  return keys;
}

// Returns the proposal that removes the entries of the findings of `earlier` that `later` lacks.
calibration::Proposal withdraw_findings(const FindingKeys& earlier, const FindingKeys& later) {
  calibration::Proposal proposal;
  for (const auto& key : earlier) {
    if (!later.contains(key)) {
      proposal.element_ids.push_back(std::get<Id>(key));
    }
  }
  return proposal;
}

// Returns one proposal per feeder of `plan`. It lists all of its elements, so de-energized ones keep their entries.
Proposals split_calibration(const calibration::Calibration& merged, const grid::FeederPlan& plan) {
  Proposals proposals;
  for (const auto& [feeder_id, element_ids] : list_feeder_elements(plan)) {
    proposals.push_back({feeder_id, element_ids, restrict_calibration(merged, element_ids)});
    for (calibration::Finding& finding : proposals.back().calibration.findings) {
      finding.feeder_id = feeder_id;
    }
  }
  return proposals;
}

}  // namespace

std::optional<CalibrationOutput> CalibrationComputation::run_step() {
  if (!sources_.shards.empty()) {
    decode_sources();
    return std::nullopt;
  }
  if (!pending_samples_.empty()) {
    const auto feeder = pending_samples_.extract(pending_samples_.begin());
    calibrate_feeder(feeder.key(), feeder.mapped());
    return std::nullopt;
  }
  CalibrationOutput output;
  output.blobs.push_back(make_blob(encode_record(std::move(states_)), sources_.expiry_snapshot_id, sources_.stores));
  CalibrationState& state = *output.report.mutable_state() = sources_.job.state();
  state.set_snapshot_id(sources_.job.snapshot_id());
  *state.mutable_calibrators() = output.blobs.front().reference();
  list_selection(output.report);
  if (!new_proposals_.empty() || (!sources_.selection.is_exact && !sources_.job.calibration().digest().empty())) {
    add_entry(output);
  }
  return output;
}

void CalibrationComputation::decode_sources() {
  plan_ = sources_.estimator->get_or_compile()->get_plan().copy_plan();
  calibration_ = merge_selected_proposals(sources_.selection.proposals);
  readings_.reserve(sources_.shards.size());
  results_.reserve(sources_.shards.size());
  for (const auto& [shard, input_bytes] : std::exchange(sources_.shards, {})) {
    if (shard.plan_digest() == sources_.job.plan().digest()) {
      add_samples(shard, input_bytes, plan_);
    } else if (const auto earlier = sources_.earlier_plans.find(shard.plan_digest());
               earlier != sources_.earlier_plans.end()) {
      add_samples(shard, input_bytes, decode_group_plan(earlier->second));
    }
  }
  sources_.earlier_plans.clear();
  FeederParts states = sources_.calibrators ? decode_record<FeederParts>(*sources_.calibrators) : FeederParts();
  for (FeederParts::Part& part : *states.mutable_parts()) {
    previous_states_[part.feeder_id()] = std::move(*part.mutable_content());
  }
}

void CalibrationComputation::add_samples(const Shard& shard, const std::string& input_bytes,
                                         const grid::FeederPlan& plan) {
  const auto inputs = decode_record<FeederInputs>(input_bytes);
  readings_.push_back(assemble_received_readings(inputs, plan.zones));
  results_.push_back(results::decode_feeder_result(shard.result()));
  for (calibration::Sample& sample : calibration::split_samples(
           shard.snapshot_id(), plan, readings_.back(), results_.back(), decode_tolerances(inputs.tolerances()))) {
    const Id feeder_id = sample.zones.front().feeder_id;
    const std::span<const grid::ZonePlan> zones =
        std::ranges::equal_range(plan_.zones, feeder_id, {}, &grid::ZonePlan::feeder_id);
    if (&plan == &plan_ ||
        std::ranges::equal(calibration::remove_calibration({feeder_id, {zones.begin(), zones.end()}}).zones,
                           sample.zones)) {
      sample.zones = zones;
      pending_samples_[feeder_id].push_back(sample);
    }
  }
}

void CalibrationComputation::calibrate_feeder(Id feeder_id, const std::vector<calibration::Sample>& samples) {
  const auto state = previous_states_.extract(feeder_id);
  calibration::FeederCalibrator calibrator = state ? calibration::FeederCalibrator(state.mapped(), sources_.options)
                                                   : calibration::FeederCalibrator(sources_.options);
  if (auto proposal = calibration::remove_obsolete_entries(calibration_, samples.back())) {
    new_proposals_.push_back(std::move(*proposal));
  }
  for (const calibration::Sample& sample : samples) {
    if (std::optional<calibration::Proposal> proposal = calibrator.add_sample(sample)) {
      new_proposals_.push_back(std::move(*proposal));
    }
  }
  FeederParts::Part& part = *states_.add_parts();
  part.set_feeder_id(feeder_id);
  part.set_content(calibrator.encode_state());
}

void CalibrationComputation::list_selection(CalibrationReport& report) const {
  const std::vector<Id> element_ids = list_plan_elements(plan_);
  for (std::size_t index = 0; const BlobReference& reference : sources_.selection.references) {
    report.add_selected_digests(reference.digest());
    if (std::ranges::includes(element_ids, list_proposal_elements(*sources_.selection.proposals[index++]))) {
      report.add_covered_digests(reference.digest());
    }
  }
}

void CalibrationComputation::add_entry(CalibrationOutput& output) {
  const CalibrationJob& job = sources_.job;
  Proposals proposals;
  calibration::Calibration own;
  const auto apply_proposals = [&](std::span<const calibration::Proposal> changes) {
    calibration::Calibration merged = calibration_;
    calibration::merge_proposals(changes, merged);
    proposals = split_calibration(merged, plan_);
    own = {};
    calibration::merge_proposals(proposals, own);
  };
  apply_proposals(new_proposals_);
  const FindingKeys previous_keys = list_finding_keys(calibration_);
  if (const FindingKeys keys = list_finding_keys(own);
      !(keys == previous_keys ? job.allows_improvement() : job.allows_new_findings())) {
    // An outdated correction gives wrong estimates. Each withdrawal ends a finding, so the limit bounds these too.
    const calibration::Proposal withdrawal = withdraw_findings(previous_keys, keys);
    if (withdrawal.element_ids.empty()) {
      return;
    }
    apply_proposals({&withdrawal, 1});
  }

  CalibrationIndex::Entry& entry = *output.report.mutable_entry() = make_entry(plan_);
  const auto add_blob = [&](std::string content) {
    return output.blobs.emplace_back(make_blob(std::move(content), kPermanentSnapshotId, sources_.stores)).reference();
  };
  entry.set_snapshot_id(new_proposals_.empty() ? 0 : job.snapshot_id());
  *entry.mutable_proposals() = add_blob(encode_proposals(proposals));
  entry.set_finding_count(own.findings.size());
  if (!own.findings.empty()) {
    *entry.mutable_findings() = add_blob(calibration::encode_calibration({.findings = std::move(own.findings)}));
  }
}

}  // namespace gridse::protocol
