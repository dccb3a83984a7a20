#include "reduction/correction_hedge.h"

namespace gridse::protocol {
namespace {

// No worker counts as silent before the corrections can have arrived at this rate.
constexpr std::size_t kCorrectionBytesPerMillisecond = 64'000;

}  // namespace

CorrectionHedge::CorrectionHedge(Environment& environment, const MessageTimes& last_message_times,
                                 std::map<Id, std::string> first_workers, std::size_t byte_count, Duration round_trip,
                                 HedgeRule rule, HedgeHandler on_hedge)
    : environment_(environment),
      last_message_times_(last_message_times),
      first_workers_(std::move(first_workers)),
      on_hedge_(std::move(on_hedge)),
      rule_(rule),
      shards_until_median_(std::ssize(first_workers_) / 2),
      start_time_(environment.get_monotonic_time()) {
  const Duration transfer_duration(byte_count / kCorrectionBytesPerMillisecond);
  trigger_.schedule_run(round_trip + std::max(kHedgeDelay, transfer_duration + kKeepaliveInterval));
}

void CorrectionHedge::record_shard(Id feeder_id) {
  first_workers_.erase(feeder_id);
  if (rule_ == HedgeRule::kSilentOrSlow && --shards_until_median_ == 0) {
    const Duration median_duration = environment_.get_monotonic_time() - start_time_;
    straggler_time_ = start_time_ + (2 * median_duration) + kHedgeDelay;
    trigger_.schedule_run(median_duration + kHedgeDelay);
  }
}

void CorrectionHedge::hedge_overdue_feeders() {
  const Duration time = environment_.get_monotonic_time();
  std::vector<Id> feeder_ids;
  Duration next_time = Duration::max();
  for (const auto& [feeder_id, worker] : first_workers_) {
    const auto message = last_message_times_.find(worker);
    const Duration silence_start_time = message == last_message_times_.end() ? start_time_ : message->second;
    const Duration due_time = std::min(straggler_time_, silence_start_time + kHedgeDelay);
    if (time >= due_time) {
      feeder_ids.push_back(feeder_id);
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
