#pragma once

// Applies each published estimate to the stored alarms, in order. Every gateway runs a Monitor. The one that evaluated
// last continues, and another takes over when the stored state stops following the commit log.

#include "alarms/alarm_store.h"
#include "protocol/reader/reader.h"

namespace gridse::alarms {

class Monitor {
 public:
  Monitor(protocol::Reader& reader, AlarmStore& store, protocol::Duration period);

  // Schedules the next poll, which schedules the one after it.
  void schedule_poll();

 private:
  bool should_evaluate(const StoredState& stored);
  // Returns whether the result was stored.
  Future<bool> evaluate_backlog(const StoredState& stored);
  Future<AlarmState> apply_record(const protocol::CommitRecord& record, AlarmState state);

  protocol::Reader& reader_;
  AlarmStore& store_;
  protocol::Duration period_;
  std::uint64_t evaluator_id_;
  protocol::SnapshotId last_polled_id_ = 0;
  // Consecutive polls that found the stored state behind the commit log, at last_polled_id_.
  int stalled_poll_count_ = 0;
};

}  // namespace gridse::alarms
