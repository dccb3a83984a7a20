#pragma once

// Applies one estimate to the alarms of an area, together with the examinations that it calls for.

#include "alarms/evaluation.h"
#include "alarms/examiner.h"

namespace gridse::alarms {

// What the examinations of an area pass from one snapshot to the next. Losing it only repeats some of them.
struct ExaminationHistory {
  std::size_t debt = 0;  // see Examiner
  // Doubt::bound at the last examination, if that has found no violation.
  std::map<FeederKey, double> doubt_bounds;
  // The groups and archives that a later topology version must have. A group without causes withdraws one.
  protocol::KeptCauses cause_changes;
};

struct EvaluationContext {
  FeederLoader load_feeders;
  TaskRunner run_task;
  std::shared_ptr<ExaminationHistory> history;
  Index area = 0;
  std::shared_ptr<const ForeignAlarms> foreign = std::make_shared<const ForeignAlarms>();
  // Those of the estimate's topology version.
  std::shared_ptr<const protocol::KeptCauses> kept_causes;
  // The snapshots from the first to before the second are in the older half of the retention.
  std::pair<std::int64_t, std::int64_t> expiring_ids;
  // A later estimate is waiting.
  bool has_successor = false;
};

// An examination that fails leaves its alarm as it is.
protocol::Future<AlarmState> evaluate_observations(EvaluationContext context, Observations observations,
                                                   AlarmState state);

// Applies `changes`, and removes what the alarms of the area of `state` no longer need.
void update_kept_causes(const protocol::KeptCauses& changes, const AlarmState& state, protocol::KeptCauses& record);

}  // namespace gridse::alarms
