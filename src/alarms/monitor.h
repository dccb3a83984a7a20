#pragma once

// Applies each published estimate to the stored alarms of this gateway's areas, in order. Of an area's gateways, the
// one that evaluated last continues, and the other takes over when the stored state stops following the commit log.
// The gateways of area 0 also evaluate the areas of earlier models, until their alarms have cleared.

#include "alarms/alarm_store.h"
#include "alarms/foreign_alarms.h"
#include "alarms/input_scope.h"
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
    // As last read, and empty while they cover no violation of this area.
    std::shared_ptr<const ForeignAlarms> foreign = std::make_shared<const ForeignAlarms>();
    // For load_alarm_estimate.
    std::set<Id> host_feeder_ids;
    // What the last evaluation required.
    InputScope input_scope = InputScope::kAdjacentFeeders;
    // Consecutive evaluations with exposures that took over half a period.
    int slow_evaluation_count = 0;
  };

  void poll_removed_areas();
  void poll_area(Id area);
  bool should_evaluate(const StoredState& stored, AreaProgress& progress) const;
  // Both return whether a state was stored. The first stores it only if an alarm was raised or cleared,
  // or has gained an element.
  Future<bool> evaluate_without_etcd(Id area);
  Future<bool> synchronize_area(Id area);
  // Releases up to 0.2.0 hid the alarms of a removed area, and raised them again in another. Returns `state` without
  // those.
  Future<AlarmState> remove_replaced_alarms(Id area, const AlarmState& state);
  // Like evaluate_backlog, but with the current alarms of the other areas if the result may depend on them.
  // Returns `initial` if another area has claimed a part of the result.
  Future<AlarmState> evaluate_with_other_areas(Id area, const AlarmState& initial, protocol::SnapshotId decided_id);
  Future<AlarmState> evaluate_backlog(Id area, const AlarmState& initial, protocol::SnapshotId decided_id);
  Future<AlarmState> apply_record(Id area, const protocol::CommitRecord& record, bool has_successor, AlarmState state);
  // `estimate` has the inputs of the area's `input_scope`. Adds more and repeats while the result requires that.
  Future<AlarmState> evaluate_with_exposures(Id area, const protocol::Publication& publication, const AlarmState& state,
                                             const ExposedFeeders& exposed, const protocol::Estimate& estimate);
  // Computes exposures only for the feeders in which an element joins an alarm, or an alarm may end.
  Future<AlarmState> evaluate_changes(Id area, const protocol::Publication& publication, const AlarmState& state,
                                      const protocol::Estimate& estimate);
  // `has_successor`: a later estimate is applied before the state is stored.
  Future<AlarmState> apply_estimate(Id area, const protocol::Publication& publication, bool has_successor,
                                    const AlarmState& state, const protocol::Estimate& estimate);
  void record_unevaluated_range(protocol::SnapshotId last_id, AlarmState& state) const;

  protocol::Reader& reader_;
  AlarmStore& store_;
  protocol::Duration period_;
  std::uint64_t evaluator_id_;
  std::int64_t poll_count_ = 0;
  std::map<Id, AreaProgress> areas_;
};

}  // namespace gridse::alarms
