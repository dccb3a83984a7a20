#include "reduction/correction_sender.h"

#include <ranges>

namespace gridse::protocol {

CorrectionSender::CorrectionSender(Environment& environment, std::span<const Id> feeder_ids,
                                   CorrectionBatch corrections, WorkerLookup list_workers)
    : environment_(environment), corrections_(std::move(corrections)), list_workers_(std::move(list_workers)) {
  std::map<std::string, std::set<int>> children;
  for (int index = 0; index < std::ssize(feeder_ids); ++index) {
    pending_children_[feeder_ids[index]] = index;
    children[first_workers_[feeder_ids[index]] = list_workers_(index).front()].insert(index);
  }
  send_batches(children);
}

void CorrectionSender::start_hedge(const MessageTimes& last_message_times, HedgeDelay& hedge_delay,
                                   Duration round_trip) {
  if (first_workers_.empty()) {
    return;
  }
  std::size_t byte_count = 0;
  for (const auto& [feeder_id, index] : pending_children_) {
    byte_count += corrections_.entries(index).correction().size();
  }
  hedge_ = std::make_unique<CorrectionHedge>(environment_, last_message_times, hedge_delay, corrections_.snapshot_id(),
                                             std::exchange(first_workers_, {}), byte_count, round_trip,
                                             std::bind_front(&CorrectionSender::send_to_all_workers, this));
}

void CorrectionSender::resend_corrections() {
  const auto feeder_ids = pending_children_ | std::views::keys;
  send_to_all_workers({feeder_ids.begin(), feeder_ids.end()});
}

bool CorrectionSender::record_shard(const ShardReport& report) {
  if (report.solve_digest() != corrections_.solve_digest() || pending_children_.erase(report.feeder_id()) == 0) {
    return false;
  }
  first_workers_.erase(report.feeder_id());
  if (hedge_) {
    hedge_->record_shard(report.feeder_id());
  }
  return true;
}

std::optional<Duration> CorrectionSender::find_hedge_time(Id feeder_id) const {
  const auto entry = hedge_times_.find(feeder_id);
  return entry == hedge_times_.end() ? std::nullopt : std::optional(entry->second);
}

void CorrectionSender::send_to_all_workers(const std::vector<Id>& feeder_ids) {
  std::set<int> indices;
  for (const Id feeder_id : feeder_ids) {
    hedge_times_.try_emplace(feeder_id, environment_.get_monotonic_time());
    indices.insert(pending_children_.at(feeder_id));
  }
  std::map<std::string, std::set<int>> children;
  for (const int index : indices) {
    for (const std::string& worker : list_workers_(index)) {
      children[worker].insert(index);
    }
  }
  send_batches(children);
}

void CorrectionSender::send_batches(const std::map<std::string, std::set<int>>& children) const {
  for (const auto& [worker, indices] : children) {
    Envelope message;
    CorrectionBatch& batch = *message.mutable_correction_batch();
    batch.set_snapshot_id(corrections_.snapshot_id());
    batch.set_solve_digest(corrections_.solve_digest());
    for (const int index : indices) {
      *batch.add_entries() = corrections_.entries(index);
    }
    environment_.send_message(worker, message);
  }
}

}  // namespace gridse::protocol
