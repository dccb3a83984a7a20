# `complete_snapshot_id` went back when an activation restored an area

**Found by** black-box testing.

**How it showed.** It went back by 90 s for about 3 s, so a display would warn of a lagging list. For a new area it became null.

**Cause.** The list took the minimum over the areas of the newest model. The state of a restored area still had the snapshot of its removal.

**Fix.** An area that the last activation has added counts as evaluated up to the snapshot before that activation. Until its first evaluation, a list request reads two more topology records and the previous layout index.
If those reads fail, or a further activation comes first, the list has the older value.

**Test.** `MovingAlarmsTest.CompleteSnapshotIdDoesNotDecreaseWhenAnActivationAddsOrRestoresAnArea`, in the simulator.
