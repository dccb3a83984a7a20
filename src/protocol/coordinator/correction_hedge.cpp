#include "protocol/coordinator/correction_hedge.h"

namespace gridse::protocol {
namespace {

// No worker counts as silent before the corrections can have arrived at this rate.
constexpr std::size_t kCorrectionBytesPerMillisecond = 64'000;

}  // namespace

CorrectionHedge::CorrectionHedge(CoordinatorContext& context, std::map<Id, std::string> first_workers,
                                 std::size_t byte_count, HedgeHandler on_hedge)
    : context_(context),
      first_workers_(std::move(first_workers)),
      on_hedge_(std::move(on_hedge)),
      shards_until_median_(std::ssize(first_workers_) / 2),
      silence_timeout_(kHedgeDelay + context.cluster.get_first_keepalive_delay()),
      start_time_(context.environment.get_monotonic_time()) {
  const Duration transfer_duration(byte_count / kCorrectionBytesPerMillisecond);
  trigger_.schedule_run(std::max(silence_timeout_, transfer_duration + context.cluster.get_keepalive_interval()));
}

void CorrectionHedge::record_shard(Id feeder_id) {
  first_workers_.erase(feeder_id);
  if (--shards_until_median_ == 0) {
    const Duration median_duration = context_.environment.get_monotonic_time() - start_time_;
    straggler_time_ = start_time_ + (2 * median_duration) + silence_timeout_;
    trigger_.schedule_run(median_duration + silence_timeout_);
  }
}

void CorrectionHedge::hedge_overdue_feeders() {
  const Duration time = context_.environment.get_monotonic_time();
  std::vector<Id> feeder_ids;
  Duration next_time = Duration::max();
  for (const auto& [feeder_id, worker] : first_workers_) {
    const Duration due_time = std::min(straggler_time_, context_.last_message_times[worker] + silence_timeout_);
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
