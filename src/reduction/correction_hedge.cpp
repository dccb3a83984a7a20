#include "reduction/correction_hedge.h"

namespace gridse::protocol {
namespace {

// No worker counts as silent before the corrections can have arrived at this rate.
constexpr std::size_t kCorrectionBytesPerMillisecond = 64'000;
// A twin needs an upward pass first, so it overtakes only a worker that is late by that too. The limit leaves it the
// time until the commit cutoff.
constexpr int kUpwardCostRatio = 2;
constexpr Duration kUpwardCostLimit{150};

}  // namespace

CorrectionHedge::CorrectionHedge(Environment& environment, const MessageTimes& last_message_times, HedgeDelay& delay,
                                 SnapshotId snapshot_id, std::map<Id, std::string> first_workers,
                                 std::size_t byte_count, Duration round_trip, HedgeHandler on_hedge)
    : environment_(environment),
      last_message_times_(last_message_times),
      delay_(delay),
      snapshot_id_(snapshot_id),
      first_workers_(std::move(first_workers)),
      on_hedge_(std::move(on_hedge)),
      start_time_(environment.get_monotonic_time()) {
  for (const auto& [feeder_id, worker] : first_workers_) {
    ++pending_counts_[worker];
  }
  workers_until_median_ = std::ssize(pending_counts_) / 2;
  // A sole worker has no median to be compared with, and its keepalives go on while it cannot reach the stores.
  if (pending_counts_.size() == 1) {
    constexpr int kSoleWorkerDelayCount = 3;
    straggler_time_ = start_time_ + (2 * round_trip) + (kSoleWorkerDelayCount * delay.get_delay(snapshot_id));
  }
  const Duration transfer_duration(byte_count / kCorrectionBytesPerMillisecond);
  trigger_.schedule_run(round_trip + std::max(delay.get_delay(snapshot_id), transfer_duration + kKeepaliveInterval));
}

void CorrectionHedge::record_shard(Id feeder_id) {
  if (const auto silent = silent_workers_.extract(feeder_id)) {
    const auto message = last_message_times_.find(silent.mapped().first);
    if (message != last_message_times_.end() && message->second >= silent.mapped().second) {
      delay_.record_needless_hedge(snapshot_id_);
    }
  }
  const auto worker = first_workers_.extract(feeder_id);
  if (worker && --pending_counts_[worker.mapped()] == 0 && --workers_until_median_ == 0) {
    const Duration time = environment_.get_monotonic_time();
    const Duration median = time - start_time_;
    straggler_time_ =
        time + median + std::min(kUpwardCostRatio * median, kUpwardCostLimit) + delay_.get_delay(snapshot_id_);
    trigger_.schedule_run(straggler_time_ - time);
  }
}

void CorrectionHedge::hedge_overdue_feeders() {
  const Duration time = environment_.get_monotonic_time();
  const Duration delay = delay_.get_delay(snapshot_id_);
  std::vector<Id> feeder_ids;
  Duration next_time = Duration::max();
  for (const auto& [feeder_id, worker] : first_workers_) {
    const auto message = last_message_times_.find(worker);
    const Duration silence_start_time = message == last_message_times_.end() ? start_time_ : message->second;
    const Duration due_time = std::min(straggler_time_, silence_start_time + delay);
    if (time >= due_time) {
      feeder_ids.push_back(feeder_id);
      if (time < straggler_time_) {
        silent_workers_[feeder_id] = {worker, time};
      }
    } else {
      next_time = std::min(next_time, due_time);
    }
  }
  for (const Id feeder_id : feeder_ids) {
    first_workers_.erase(feeder_id);
  }
  on_hedge_(feeder_ids);
  if (!first_workers_.empty()) {
    trigger_.schedule_run(next_time - time);
  }
}

}  // namespace gridse::protocol
