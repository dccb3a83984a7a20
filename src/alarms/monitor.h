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
    // The state that this gateway stored last, and the result of the evaluations since then.
    std::optional<AlarmState> stored_state;
    AlarmState current_state;
  };

  void poll_area(Id area);
  bool should_evaluate(const StoredState& stored, AreaProgress& progress) const;
  // Both return whether a state was stored. The first stores it only if an alarm was raised or cleared.
  Future<bool> evaluate_without_etcd(Id area);
  Future<bool> synchronize_area(Id area);
  Future<AlarmState> evaluate_backlog(Id area, const AlarmState& initial, protocol::SnapshotId decided_id);
  Future<AlarmState> apply_record(Id area, const protocol::CommitRecord& record, AlarmState state);
  // Includes the areas to which switching may have moved an element of an open alarm.
  Future<protocol::Estimate> load_estimate(Id area, const protocol::Publication& publication, const AlarmState& state);

  protocol::Reader& reader_;
  AlarmStore& store_;
  protocol::Duration period_;
  std::uint64_t evaluator_id_;
  std::int64_t poll_count_ = 0;
  std::map<Id, AreaProgress> areas_;
};

}  // namespace gridse::alarms
