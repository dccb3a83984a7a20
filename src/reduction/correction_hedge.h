#pragma once

// Decides when a feeder's correction also goes to its other worker: once the first worker is silent, or takes four
// times as long as the median worker. A hedge repeats both passes and the writes, so it must not fire only because all
// workers or stores are slow (journal/twins-or-hedging.md).

#include <map>
#include <unordered_map>

#include "cluster/scheduling.h"
#include "grid/types.h"
#include "reduction/hedge_delay.h"

namespace gridse::protocol {

// Of a worker that owes a shard.
inline constexpr Duration kKeepaliveInterval{10};

// Monotonic times, by sender.
using MessageTimes = std::unordered_map<std::string, Duration>;

class CorrectionHedge {
 public:
  using HedgeHandler = std::function<void(const std::vector<Id>& feeder_ids)>;

  // Call it after sending `byte_count` bytes of corrections to `first_workers`, which is keyed by feeder ID. `on_hedge`
  // receives each feeder at most once.
  CorrectionHedge(Environment& environment, const MessageTimes& last_message_times, HedgeDelay& delay,
                  SnapshotId snapshot_id, std::map<Id, std::string> first_workers, std::size_t byte_count,
                  Duration round_trip, HedgeHandler on_hedge);

  // At most once per feeder.
  void record_shard(Id feeder_id);

 private:
  void hedge_overdue_feeders();

  Environment& environment_;
  const MessageTimes& last_message_times_;
  HedgeDelay& delay_;
  SnapshotId snapshot_id_;
  // Of the feeders that have no shard and are not hedged yet.
  std::map<Id, std::string> first_workers_;
  HedgeHandler on_hedge_;
  // By first worker: the shards that it has not delivered.
  std::map<std::string, int> pending_counts_;
  std::ptrdiff_t workers_until_median_ = 0;
  // By feeder ID: the worker whose silence caused a hedge, and the monotonic time of that.
  std::map<Id, std::pair<std::string, Duration>> silent_workers_;
  // Monotonic times.
  Duration start_time_;
  Duration straggler_time_ = Duration::max();
  Trigger trigger_{environment_, [this] { hedge_overdue_feeders(); }};
};

}  // namespace gridse::protocol
