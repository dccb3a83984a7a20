#pragma once

// Applies one estimate to the alarms of an area, together with the examinations that it calls for.

#include "alarms/cause_changes.h"
#include "alarms/evaluation.h"
#include "alarms/scope.h"

namespace gridse::alarms {

struct EvaluationContext {
  FeederLoader load_feeders;
  // Runs a computation that owns all that it reads.
  std::function<protocol::Future<bool>(std::function<bool()>)> run_task;
  Index area = 0;
  std::shared_ptr<const ForeignAlarms> foreign = std::make_shared<const ForeignAlarms>();
  // Those of the estimate's topology version.
  std::shared_ptr<const protocol::KeptCauses> kept_causes = std::make_shared<const protocol::KeptCauses>();
  // A later estimate is waiting, so the examinations that only repeat earlier ones are omitted.
  bool has_successor = false;
  // Receives what a later topology version must have.
  std::shared_ptr<CauseChanges> cause_changes = std::make_shared<CauseChanges>();
};

// An examination that fails leaves its alarm as it is.
protocol::Future<AlarmState> evaluate_observations(EvaluationContext context, Observations observations,
                                                   AlarmState state);

// Applies `changes`, and removes the groups of the alarms of `state` that have cleared.
void update_kept_causes(const CauseChanges& changes, const AlarmState& state, protocol::KeptCauses& record);

}  // namespace gridse::alarms
