#pragma once

// Applies each published estimate to the stored alarms of this gateway's areas, in order. The area's first gateway
// begins, the one that evaluated last continues, and another takes over when the state stops following the commit log.
// The gateways of area 0 also evaluate the areas of earlier models, until their alarms have cleared.

#include "alarms/alarm_log.h"
#include "alarms/evaluator.h"
#include "gateway/ingest.h"
#include "reader/reader.h"

namespace gridse::alarms {

class Monitor {
 public:
  Monitor(protocol::Reader& reader, protocol::Ingest& ingest, AlarmStore& store, AlarmLog& log,
          protocol::Duration period);

  // Schedules the next poll, which schedules the one after it.
  void schedule_poll();
  // Returns those of its own areas that this gateway evaluates.
  [[nodiscard]] std::set<Id> list_evaluated_areas() const;

 private:
  struct AreaProgress {
    protocol::SnapshotId last_polled_id = 0;
    // Consecutive polls that found the stored state behind the commit log, at last_polled_id.
    int stalled_poll_count = 0;
    bool is_polling = false;
    // The last evaluation has run out of time or evicted alarms, so the next follows at once.
    bool has_backlog = false;
    // The state that this gateway stored last, and the result of the evaluations since then.
    std::optional<AlarmState> stored_state;
    AlarmState current_state;
    // As last read, and empty while they cover no violation of this area.
    AreaStates foreign_states;
    // Their index with the IDs of `foreign_model_version`, which is 0 until it is built.
    std::shared_ptr<const ForeignAlarms> foreign;
    protocol::TopologyVersion foreign_model_version = 0;
    RelatedAreas related;
    // The last one that was evaluated.
    protocol::Estimate estimate;
    SearchHistory search_history;
    // The model whose IDs the two histories have.
    protocol::TopologyVersion model_version = 0;
    std::shared_ptr<ExaminationHistory> history = std::make_shared<ExaminationHistory>();
    bool is_writing_causes = false;
    bool is_saving_archives = false;
    bool has_new_evictions = false;
    bool is_archiving_evictions = false;
    // The retention midpoint of the last evaluated record.
    protocol::SnapshotId renewal_id = 0;
  };

  void poll_removed_areas();
  void poll_area(Id area);
  bool should_evaluate(Id area, const StoredState& stored);
  // Both return whether a state was stored. The first stores it only if an alarm was raised or cleared,
  // or has gained an element.
  Future<bool> evaluate_without_etcd(Id area);
  Future<bool> synchronize_area(Id area, bool is_taking_over = false);
  // Reads the area's alarms only if their evaluation has stalled.
  Future<bool> watch_evaluator(Id area);
  // Releases up to 0.2.0 hid the alarms of a removed area, and raised them again in another. Returns `state` without
  // those.
  Future<AlarmState> remove_replaced_alarms(Id area, const AlarmState& state);
  // Like evaluate_backlog, but with the current alarms of the other areas if the result may depend on them.
  // Returns `initial` if another area has claimed a part of the result.
  Future<AlarmState> evaluate_with_other_areas(Id area, const AlarmState& initial, protocol::SnapshotId decided_id);
  Future<AlarmState> evaluate_backlog(Id area, const AlarmState& initial, protocol::SnapshotId decided_id);
  Future<AlarmState> apply_record(Id area, const protocol::CommitRecord& record, bool has_successor, AlarmState state);
  Future<bool> update_foreign_index(Id area, protocol::TopologyVersion model_version);
  // `topology` is the version of the record's estimate. `mapping` leads to its model from that of `state`.
  Future<AlarmState> apply_publication(Id area, const protocol::CommitRecord& record, bool has_successor,
                                       protocol::SnapshotId previous_id, AlarmState state,
                                       const protocol::TopologyRecord& topology, const grid::ElementMapping& mapping);
  Future<AlarmState> apply_estimate(EvaluationContext context, const AlarmState& state,
                                    const protocol::Estimate& previous, const protocol::Estimate& estimate);
  // Returns the last estimate of `area` up to `snapshot_id`, or an empty one if that cannot be read.
  Future<protocol::Estimate> load_previous_estimate(Id area, protocol::SnapshotId snapshot_id);
  Future<protocol::TopologyRecord> read_topology(protocol::TopologyVersion version);
  Future<std::shared_ptr<const protocol::KeptCauses>> load_kept_causes(protocol::TopologyVersion version);
  void write_causes(AreaProgress& progress);
  void write_archives(Id area);
  void archive_evicted_alarms(Id area);
  // Returns whether there is one.
  bool record_unevaluated_range(protocol::SnapshotId last_id, AlarmState& state) const;

  protocol::Reader& reader_;
  protocol::Ingest& ingest_;
  AlarmStore& store_;
  AlarmLog& log_;
  protocol::Duration period_;
  std::uint64_t evaluator_id_;
  std::int64_t poll_count_ = 0;
  std::map<Id, AreaProgress> areas_;
  // Of the last estimate that any area has evaluated.
  protocol::TopologyRecord topology_;
  protocol::TopologyVersion cause_version_ = 0;
  std::shared_ptr<const protocol::KeptCauses> kept_causes_ = std::make_shared<const protocol::KeptCauses>();
};

}  // namespace gridse::alarms
