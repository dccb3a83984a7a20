#pragma once

// Applies each published estimate to the stored alarms of this gateway's areas, in order. Of an area's gateways, the
// one that evaluated last continues, and the other takes over when the stored state stops following the commit log.

#include "alarms/alarm_store.h"
#include "protocol/reader/reader.h"

namespace gridse::alarms {

class Monitor {
 public:
  Monitor(protocol::Reader& reader, AlarmStore& store, protocol::Duration period);

  // Schedules the next poll, which schedules the one after it.
  void schedule_poll();

 private:
  struct AreaProgress {
    protocol::SnapshotId last_polled_id = 0;
    // Consecutive polls that found the stored state behind the commit log, at last_polled_id.
    int stalled_poll_count = 0;
    bool is_polling = false;
  };

  void poll_area(Id area);
  bool should_evaluate(const StoredState& stored, AreaProgress& progress) const;
  // Returns whether the result was stored.
  Future<bool> evaluate_backlog(Id area, const StoredState& stored);
  Future<AlarmState> apply_record(Id area, const protocol::CommitRecord& record, AlarmState state);
  // Includes the areas to which switching may have moved an element of an open alarm.
  Future<protocol::Estimate> load_estimate(Id area, const protocol::Publication& publication, const AlarmState& state);

  protocol::Reader& reader_;
  AlarmStore& store_;
  protocol::Duration period_;
  std::uint64_t evaluator_id_;
  std::map<Id, AreaProgress> areas_;
};

}  // namespace gridse::alarms
