#include "worker/standby.h"

#include "reduction/correction_hedge.h"

namespace gridse::protocol {

Standby::Standby(Environment& environment, const ClusterDescription& cluster, HedgeDelay& delay, SnapshotId snapshot_id,
                 Duration expected_own_duration, std::function<void(const Digest&)> on_due)
    : environment_(environment),
      delay_(delay),
      snapshot_id_(snapshot_id),
      expected_own_duration_(expected_own_duration),
      on_due_(std::move(on_due)),
      late_time_(environment.get_monotonic_time() + (cluster.cutoffs.inputs * 3 / 4)) {}

void Standby::begin_own_pass(const Digest& plan_digest, InputFingerprint inputs,
                             const std::vector<std::string>& backups) {
  if (own_passes_.empty()) {
    own_start_time_ = environment_.get_monotonic_time();
    notice_trigger_.schedule_run();
  }
  own_passes_[plan_digest] = {inputs, backups};
}

void Standby::end_own_pass(const Digest& plan_digest, std::optional<InputFingerprint> reported_inputs) {
  const auto pass = own_passes_.find(plan_digest);
  if (pass == own_passes_.end()) {
    return;
  }
  if (reported_inputs) {
    for (const std::string& backup : pass->second.backups) {
      unsent_reports_[backup].push_back(*reported_inputs);
    }
  }
  if (own_passes_.size() == 1) {
    own_duration_ = get_own_duration();
    notice_trigger_.schedule_run();
    due_trigger_.schedule_run();
  }
  own_passes_.erase(pass);
}

Duration Standby::get_own_duration() const {
  return own_duration_ + (own_passes_.empty() ? Duration(0) : environment_.get_monotonic_time() - own_start_time_);
}

void Standby::send_notices() {
  std::map<std::string, Envelope> messages;
  for (const auto& [backup, inputs] : std::exchange(unsent_reports_, {})) {
    messages[backup].mutable_progress_notice()->mutable_reported_inputs()->Add(inputs.begin(), inputs.end());
  }
  for (const auto& [plan_digest, pass] : own_passes_) {
    for (const std::string& backup : pass.backups) {
      messages[backup].mutable_progress_notice()->add_pending_inputs(pass.inputs);
    }
  }
  for (auto& [backup, message] : messages) {
    message.mutable_progress_notice()->set_snapshot_id(snapshot_id_);
    environment_.send_message(backup, message);
  }
  if (!own_passes_.empty()) {
    notice_trigger_.schedule_run(kKeepaliveInterval);
  }
}

void Standby::add_notice(const ProgressNotice& notice) {
  const Duration time = environment_.get_monotonic_time();
  for (const InputFingerprint inputs : notice.pending_inputs()) {
    passes_[inputs].notice_time = time;
  }
  for (const InputFingerprint inputs : notice.reported_inputs()) {
    BackupPass& pass = passes_[inputs];
    pass.is_reported = true;
    if (time < pass.needless_time) {
      delay_.record_needless_hedge(snapshot_id_);
    }
  }
}

Duration Standby::compute_due_time(const BackupPass& pass) const {
  const Duration delay = delay_.get_delay(snapshot_id_);
  const Duration ready_time = pass.ready_time.value();
  const Duration start_time =
      std::min(ready_time + delay, std::max(ready_time, late_time_) + delay - delay_.get_minimum());
  if (!pass.notice_time) {
    return start_time;
  }
  const Duration overdue_time =
      std::max(ready_time + (2 * get_own_duration()), std::min(ready_time + (2 * expected_own_duration_), late_time_));
  return std::max(start_time, std::min(*pass.notice_time, overdue_time) + delay);
}

bool Standby::check_pass_due(const Digest& plan_digest, InputFingerprint inputs) {
  BackupPass& pass = passes_[inputs];
  const Duration time = environment_.get_monotonic_time();
  pass.ready_time = pass.ready_time.value_or(time);
  const Duration due_time = compute_due_time(pass);
  if (!pass.is_reported && time < due_time) {
    pass.waiting_plan_digest = plan_digest;
    due_trigger_.schedule_run(due_time - time);
  }
  return !pass.is_reported && time >= due_time;
}

void Standby::release_due_passes() {
  const Duration time = environment_.get_monotonic_time();
  std::vector<Digest> plan_digests;
  Duration next_time = Duration::max();
  for (auto& [inputs, pass] : passes_) {
    if (pass.is_reported || !pass.waiting_plan_digest) {
      continue;
    }
    if (const Duration due_time = compute_due_time(pass); time < due_time) {
      next_time = std::min(next_time, due_time);
    } else {
      plan_digests.push_back(*std::exchange(pass.waiting_plan_digest, std::nullopt));
    }
  }
  if (next_time != Duration::max()) {
    due_trigger_.schedule_run(next_time - time);
  }
  std::ranges::for_each(plan_digests, on_due_);
}

void Standby::record_hedge_end(InputFingerprint inputs) {
  Duration& time = passes_[inputs].needless_time;
  time = std::min(time, environment_.get_monotonic_time() + delay_.get_minimum());
}

}  // namespace gridse::protocol
