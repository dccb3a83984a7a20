#include "protocol/worker/feeder_task.h"

#include <algorithm>

namespace gridse::protocol {

void FeederTask::add_slice(const Slice& slice) {
  const auto existing = slices_.find(slice.stream());
  if (existing == slices_.end() || slice.frame_digest() < existing->second.frame_digest()) {
    slices_[slice.stream()] = slice;
    have_inputs_changed_ = true;
  }
}

void FeederTask::request_factor() {
  is_factor_requested_ = true;
  if (!passes_.empty()) {
    passes_.back().start_zone_timeout();
    passes_.back().report_factor();
  }
  advance_task();
}

void FeederTask::add_correction(const Digest& solve_digest, const CorrectionBatch::Entry& correction) {
  pending_corrections_[solve_digest] = correction;
  advance_task();
}

void FeederTask::advance_task() {
  for (auto entry = pending_corrections_.begin(); entry != pending_corrections_.end();) {
    const auto pass = std::ranges::find(passes_, entry->second.pass_digest(), &PassExecution::get_pass_digest);
    if (pass == passes_.end()) {
      ++entry;
    } else {
      pass->apply_correction(entry->first, entry->second.correction());
      entry = pending_corrections_.erase(entry);
    }
  }
  start_pass_if_due();
}

void FeederTask::start_pass_if_due() {
  const auto estimator = estimators_.find_or_load(feeder_.plan());
  const bool is_due = is_factor_requested_ || std::ssize(slices_) == feeder_.streams_size();
  const bool is_running = !passes_.empty() && !passes_.back().has_factor();
  if (!estimator || !is_due || is_running || !have_inputs_changed_) {
    return;
  }
  have_inputs_changed_ = false;
  FeederInputs inputs;
  inputs.set_snapshot_id(snapshot_id_);
  inputs.set_plan_digest(feeder_.plan().digest());
  for (const auto& [stream, slice] : slices_) {
    *inputs.add_slices() = slice;
  }
  PassExecution& pass =
      passes_.emplace_back(context_, progress_, estimator, std::move(inputs), [this] { advance_task(); });
  if (is_factor_requested_) {
    pass.start_zone_timeout();
  }
}

}  // namespace gridse::protocol
