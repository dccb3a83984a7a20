#pragma once

// Sends the corrections of one solve from an area to its workers, and tracks which feeders lack a shard. A feeder's
// second worker receives its correction only as a hedge.

#include <span>

#include "cluster/schema/messages.pb.h"
#include "reduction/correction_hedge.h"

namespace gridse::protocol {

class CorrectionSender {
 public:
  // Returns the workers of the child with that index, the preferred one first.
  using WorkerLookup = std::function<std::vector<std::string>(std::size_t child)>;

  // Sends `corrections`, which has one entry for each of `feeder_ids`.
  CorrectionSender(Environment& environment, std::span<const Id> feeder_ids, CorrectionBatch corrections,
                   WorkerLookup list_workers);

  // For the feeders that lack a shard. Only the first call has an effect.
  void start_hedge(const MessageTimes& last_message_times, HedgeDelay& hedge_delay, Duration round_trip);
  // Sends the corrections of the children that lack a shard to all their workers.
  void resend_corrections();
  // Returns whether `report` is the first for this solve and one of the node's leaves.
  bool record_shard(const ShardReport& report);

  [[nodiscard]] bool has_all_shards() const { return pending_children_.empty(); }
  // Returns the monotonic time at which the correction of a leaf without a shard was first hedged or resent.
  [[nodiscard]] std::optional<Duration> find_hedge_time(Id feeder_id) const;

 private:
  void send_to_all_workers(const std::vector<Id>& feeder_ids);
  // `children` is keyed by worker.
  void send_batches(const std::map<std::string, std::set<int>>& children) const;

  Environment& environment_;
  CorrectionBatch corrections_;
  WorkerLookup list_workers_;
  // The index of the child, by the feeder ID of each leaf without a shard.
  std::map<Id, int> pending_children_;
  // By feeder ID.
  std::map<Id, Duration> hedge_times_;
  // Until start_hedge: the recipient of each correction without a shard, by feeder ID.
  std::map<Id, std::string> first_workers_;
  std::unique_ptr<CorrectionHedge> hedge_;
};

}  // namespace gridse::protocol
