#include "protocol/calibration/job.h"

#include <ranges>
#include <set>

#include "calibration/codec.h"
#include "protocol/calibration/index.h"
#include "protocol/record_codec.h"
#include "protocol/slices.h"
#include "protocol/store/blob_client.h"
#include "protocol/tolerance_record.h"
#include "results/shard_codec.h"

namespace gridse::protocol {
namespace {

auto list_finding_keys(const calibration::Calibration& merged) {
  std::set<std::pair<Id, calibration::FindingKind>> keys;
  for (const calibration::Finding& finding : merged.findings) {
    keys.emplace(finding.id, finding.kind);
  }
  return keys;
}

// Returns the last proposal of each of `feeder_ids`, in the order of `proposals`.
Proposals keep_last_proposals(const Proposals& proposals, std::set<Id> feeder_ids) {
  Proposals kept;
  for (const calibration::Proposal& proposal : std::views::reverse(proposals)) {
    if (feeder_ids.erase(proposal.feeder_id) > 0) {
      kept.push_back(proposal);
    }
  }
  std::ranges::reverse(kept);
  return kept;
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
  if (!new_proposals_.empty()) {
    add_entry(output);
  }
  return output;
}

void CalibrationComputation::decode_sources() {
  const grid::FeederPlan& plan = sources_.estimator->get_plan();
  calibration_ = merge_selected_proposals(sources_.proposals);
  readings_.reserve(sources_.shards.size());
  results_.reserve(sources_.shards.size());
  for (const auto& [shard, input_bytes] : std::exchange(sources_.shards, {})) {
    const auto inputs = decode_record<FeederInputs>(input_bytes);
    readings_.push_back(assemble_readings(inputs, plan.zones));
    results_.push_back(results::decode_feeder_result(shard.result()));
    for (const calibration::Sample& sample : calibration::split_samples(
             shard.snapshot_id(), plan, readings_.back(), results_.back(), decode_tolerances(inputs.tolerances()))) {
      pending_samples_[sample.zones.front().feeder_id].push_back(sample);
    }
  }
  FeederParts states = sources_.calibrators ? decode_record<FeederParts>(*sources_.calibrators) : FeederParts();
  for (FeederParts::Part& part : *states.mutable_parts()) {
    previous_states_[part.feeder_id()] = std::move(*part.mutable_content());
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

void CalibrationComputation::add_entry(CalibrationOutput& output) {
  const CalibrationJob& job = sources_.job;
  calibration::Calibration merged = std::move(calibration_);
  const auto previous_keys = list_finding_keys(merged);
  calibration::merge_proposals(new_proposals_, merged);
  if (!(list_finding_keys(merged) == previous_keys ? job.allows_improvement() : job.allows_new_findings())) {
    return;
  }
  Proposals proposals;
  for (const std::shared_ptr<const Proposals>& part : sources_.proposals) {
    proposals.insert(proposals.end(), part->begin(), part->end());
  }
  // The merged findings have the `since` of the proposals that are replaced.
  for (calibration::Proposal& proposal : new_proposals_) {
    proposal.calibration.findings.clear();
    std::ranges::copy_if(
        merged.findings, std::back_inserter(proposal.calibration.findings),
        [&proposal](Id id) { return std::ranges::binary_search(proposal.element_ids, id); }, &calibration::Finding::id);
    proposals.push_back(std::move(proposal));
  }

  CalibrationIndex::Entry& entry = *output.report.mutable_entry() = make_entry(sources_.estimator->get_plan());
  proposals = keep_last_proposals(proposals, {entry.feeder_ids().begin(), entry.feeder_ids().end()});
  const auto add_blob = [&](std::string content) {
    return output.blobs.emplace_back(make_blob(std::move(content), kPermanentSnapshotId, sources_.stores)).reference();
  };
  entry.set_snapshot_id(job.snapshot_id());
  *entry.mutable_proposals() = add_blob(encode_proposals(proposals));
  calibration::Calibration own;
  calibration::merge_proposals(proposals, own);
  entry.set_finding_count(own.findings.size());
  if (!own.findings.empty()) {
    *entry.mutable_findings() = add_blob(calibration::encode_calibration({.findings = std::move(own.findings)}));
  }
}

}  // namespace gridse::protocol
