#pragma once

// Applies one estimate to the alarms of an area, together with the examinations that it calls for.

#include "alarms/archive_store.h"
#include "alarms/evaluation.h"
#include "alarms/examiner.h"

namespace gridse::alarms {

struct ExaminationHistory : ExaminationLoad {
  // Doubt::bound at the last examination with that reach, if it has found no violation.
  std::map<std::pair<FeederKey, Reach>, double> doubt_bounds;
  // The violations that need trusted sensors, and were last found within Reach::kNeighbors.
  std::set<FeederKey> local_violations;
  // By feeder ID: those whose examination is outstanding.
  std::map<Id, Interruption> interruptions;
  // The groups that a later topology version must have. A group without causes withdraws one.
  protocol::KeptCauses cause_changes;
  Archives archives;
};

struct EvaluationContext : ExaminerContext {
  std::shared_ptr<ExaminationHistory> history;
  Index area = 0;
  std::shared_ptr<const ForeignAlarms> foreign = std::make_shared<const ForeignAlarms>();
  // Those of the estimate's topology version.
  std::shared_ptr<const protocol::KeptCauses> kept_causes;
  // The snapshots from the first to before the second are in the older half of the retention.
  std::pair<std::int64_t, std::int64_t> expiring_ids;
  std::function<protocol::Future<std::shared_ptr<const Archive>>(const ArchiveEntry&)> load_archive;
};

// An examination that fails leaves its alarm as it is.
protocol::Future<AlarmState> evaluate_observations(EvaluationContext context, Observations observations,
                                                   AlarmState state);

// Applies `changes`, and removes what the alarms of the area of `state` no longer need.
void update_kept_causes(const protocol::KeptCauses& changes, const AlarmState& state, protocol::KeptCauses& record);
// Removes those that the alarms of `state` no longer need.
void remove_needless_archives(const AlarmState& state, const protocol::KeptCauses& causes, Archives& archives);

}  // namespace gridse::alarms
