# A rollback that waited for another activation closed an opened line

**Found by** black-box testing.

**How it showed.** A line was opened. A rollback arrived while an activation that removed the line was pending, and the line returned closed, although the reply listed it as open.

**Cause.** The gateway derived the restored states from the version at the request's arrival, which still had the line. The coordinator recorded them under any later model.

**Fix.** The request carries that version. A coordinator whose planner starts after it, at an activation or a checkpoint, asks the gateway to derive the states again.
The repetition has the same `request_id` and arrival, so it is recorded once even if the other coordinator has accepted the first.

**Rejected, by reasoning.** Requiring the rollback to be the next version would let switch telemetry starve it.

**Test.** `RollbackRestoresAnElementThatAnActivationRemovesWhileItWaits`, which fails without the fix.

**Cost.** An overtaken rollback compiles its model again.
