# Three faults of the element mapping

**Found by** an independent tester, who read the [mapping's](../element-mapping.md) commits and ran them on a cluster.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One model added a customer and the next removed one. A whole frame with the first model's IDs got 202, and its readings reached other meters. With `model_version` it got 400 | A stream listed a removed sensor only by its last ID, so the frame seemed not to fit its own model | An activation also lists the IDs that the sensor had in the earlier models | `RenumberingTest.FrameMayListARemovedSensorByItsIdInAnyEarlierModel` |
| An active alarm vanished from the list and the log, without clearing, when its feeder's head line was replaced and another feeder's head took that ID | Both alarms then had one feeder ID, and the evaluation keeps one per feeder and kind | Such an alarm gets an unused feeder ID, from 2147483647 down | `RenumberedAlarmsTest.StayActiveIfAnotherFeederTakesTheIdOfTheirs` |
| With stable IDs, one of two meters of a load was replaced under a new ID. Without labels, every meter of the model lost its identity: frames got 400, or with `model_version` 202 and no reading. A replaced parallel cable did the same to all lines | A parallel group that had lost one ID and gained another counted as renumbered. Formerly that only compared states | It does not if another member has kept its ID, each lost or gained ID exists in only one model, and no other ID has moved | `ElementMatchingTest.ParallelLineThatIsReplacedUnderANewIdChangesNoOtherId` |

**Cost.** A removed sensor takes up to one ID per remembered renumbering in the activation's blob, and a few more frames without `model_version` fit two models. Matching indexes the new network once more. None was measured.

**Open.** K320 to K322.
