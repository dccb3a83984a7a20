#include "worker/standby.h"

#include "reduction/correction_hedge.h"

namespace gridse::protocol {

Standby::Standby(Environment& environment, const ClusterDescription& cluster, HedgeDelay& delay, SnapshotId snapshot_id,
                 std::function<void(const Digest&)> on_due)
    : environment_(environment),
      delay_(delay),
      snapshot_id_(snapshot_id),
      on_due_(std::move(on_due)),
      late_time_(environment.get_monotonic_time() + cluster.cutoffs.get_freeze_cutoff()) {}

void Standby::begin_own_pass(Id feeder_id, const std::vector<std::string>& backups) {
  if (own_passes_.empty()) {
    own_start_time_ = environment_.get_monotonic_time();
    notice_trigger_.schedule_run();
  }
  own_passes_[feeder_id] = backups;
}

void Standby::end_own_pass(Id feeder_id, bool is_reported) {
  const auto pass = own_passes_.find(feeder_id);
  if (pass == own_passes_.end()) {
    return;
  }
  for (const std::string& backup : is_reported ? pass->second : std::vector<std::string>()) {
    unsent_reported_ids_[backup].push_back(feeder_id);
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
  for (const auto& [backup, feeder_ids] : std::exchange(unsent_reported_ids_, {})) {
    messages[backup].mutable_progress_notice()->mutable_feeder_ids_with_factor()->Add(feeder_ids.begin(),
                                                                                      feeder_ids.end());
  }
  for (const auto& [feeder_id, backups] : own_passes_) {
    for (const std::string& backup : backups) {
      messages[backup].mutable_progress_notice()->add_pending_feeder_ids(feeder_id);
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
  for (const Id feeder_id : notice.pending_feeder_ids()) {
    feeders_[feeder_id].notice_time = time;
  }
  for (const Id feeder_id : notice.feeder_ids_with_factor()) {
    BackupFeeder& feeder = feeders_[feeder_id];
    feeder.is_reported = true;
    if (time < feeder.needless_time) {
      delay_.record_needless_hedge(snapshot_id_);
    }
  }
}

Duration Standby::compute_due_time(const BackupFeeder& feeder) const {
  const Duration delay = delay_.get_delay(snapshot_id_);
  const Duration ready_time = feeder.ready_time.value();
  const Duration start_time =
      std::min(ready_time + delay, std::max(ready_time, late_time_) + delay - delay_.get_minimum());
  if (!feeder.notice_time) {
    return start_time;
  }
  return std::max(start_time, std::min(*feeder.notice_time, ready_time + (2 * get_own_duration())) + delay);
}

bool Standby::check_pass_due(const FeederLayout& layout) {
  BackupFeeder& feeder = feeders_[layout.feeder_id()];
  const Duration time = environment_.get_monotonic_time();
  feeder.ready_time = feeder.ready_time.value_or(time);
  const Duration due_time = compute_due_time(feeder);
  if (!feeder.is_reported && time < due_time) {
    feeder.waiting_plan_digests.insert(layout.plan().digest());
    due_trigger_.schedule_run(due_time - time);
  }
  return !feeder.is_reported && time >= due_time;
}

void Standby::release_due_feeders() {
  const Duration time = environment_.get_monotonic_time();
  std::vector<Digest> plan_digests;
  Duration next_time = Duration::max();
  for (auto& [feeder_id, feeder] : feeders_) {
    if (feeder.is_reported || feeder.waiting_plan_digests.empty()) {
      continue;
    }
    if (const Duration due_time = compute_due_time(feeder); time < due_time) {
      next_time = std::min(next_time, due_time);
    } else {
      std::ranges::copy(std::exchange(feeder.waiting_plan_digests, {}), std::back_inserter(plan_digests));
    }
  }
  if (next_time != Duration::max()) {
    due_trigger_.schedule_run(next_time - time);
  }
  std::ranges::for_each(plan_digests, on_due_);
}

void Standby::record_hedge_end(Id feeder_id) {
  Duration& time = feeders_[feeder_id].needless_time;
  time = std::min(time, environment_.get_monotonic_time() + delay_.get_minimum());
}

}  // namespace gridse::protocol
