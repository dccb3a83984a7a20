# A topology change switched another element after a renumbering

**Found by** a reviewer and two independent testers (models-7, faults-3).

**How it showed.** A change that was pending during an activation got 200, and opened the neighboring line.

**Cause.** The gateway repeated it under the new model, and a client could not say which model it meant.

**Fix.** The coordinator checks each ID against the [stored mappings](../element-mapping.md), and refuses the change if the ID has another meaning in the named model, or without a name in any earlier one. Telemetry files and calibration rollbacks that are pending during a renumbering are refused too.

**Test.** `RenumberingTest`: `PendingChangeIsRefused`, `ChangeNamesItsModelOnlyIfItsIdHasChangedItsMeaning`, `ReusedIdNeedsItsModelUnlessItsElementHasReturned`.

**Cost.** After a renumbering, clients must send `model_version` for the affected IDs. `ModelActivation` has the new field `history`.
