#pragma once

// Sends the corrections of one solve from one node of the reduction tree to its children, and tracks which of its
// leaves lack a shard. An inner child's twins both receive theirs at once. A leaf's second worker receives it only as a
// hedge.

#include "reduction/correction_hedge.h"
#include "reduction/tree_plan.h"

namespace gridse::protocol {

class CorrectionSender {
 public:
  // Returns the workers of the child with that index, the preferred one first.
  using WorkerLookup = std::function<std::vector<std::string>(std::size_t child)>;

  // Sends `corrections`, which has one entry per child of `node`.
  CorrectionSender(Environment& environment, const MessageTimes& last_message_times, HedgeDelay& hedge_delay,
                   const ReductionNode& node, CorrectionBatch corrections, Duration round_trip, HedgeRule hedge_rule,
                   WorkerLookup list_workers);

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
  // Null if the children are inner nodes.
  std::unique_ptr<CorrectionHedge> hedge_;
};

}  // namespace gridse::protocol
