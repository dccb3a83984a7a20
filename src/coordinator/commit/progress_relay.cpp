#include "coordinator/commit/progress_relay.h"

#include <ranges>

namespace gridse::protocol {
namespace {

constexpr Duration kNoticeLinger{5};
// A worker with this few feeders has time for all of them, and the notices would only load the coordinator.
constexpr std::size_t kMinFeedersPerWorker = 8;

}  // namespace

void ProgressRelay::relay_reports(const std::string& sender, const Envelope& message) {
  // A worker starts up to one more pass for each millisecond that the notices linger.
  const std::size_t started_count = kMinFeedersPerWorker + context_.cluster.get_notice_linger().count();
  if (const Placement& placement = context_.view.get_placement();
      context_.cluster.get_quorums().twin_count * placement.feeders_size() <=
      started_count * placement.workers_size()) {
    return;
  }
  for (const FactorReport& report : message.factor_batch().reports()) {
    const std::vector<std::string> workers = context_.view.get_workers(report.feeder_id());
    if (workers.empty() || workers.front() != sender) {
      continue;
    }
    for (const std::string& backup : workers | std::views::drop(1)) {
      trigger_.schedule_run(kNoticeLinger + context_.cluster.get_notice_linger());
      ProgressNotice& notice = *unsent_notices_[{backup, report.snapshot_id()}].mutable_progress_notice();
      notice.set_snapshot_id(report.snapshot_id());
      notice.add_feeder_ids_with_factor(report.feeder_id());
    }
  }
}

void ProgressRelay::send_notices() {
  for (const auto& [key, message] : std::exchange(unsent_notices_, {})) {
    context_.environment.send_message(key.first, message);
  }
}

}  // namespace gridse::protocol
