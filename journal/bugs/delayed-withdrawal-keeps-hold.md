# A delayed message without a time left the previous value held for one more snapshot

- **Found by** a randomized script on real processes.
- **Symptom.** A stall ended 0.6 s after a snapshot. Its estimate had a value that the meter had withdrawn 5.5 s before.
- **Cause.** The withdrawal counted from its arrival, although it could be as old as the stall.
- **Fix.** A value is not held if its withdrawal may be from before the snapshot. Doing so for any different value [lost them all](delayed-values-never-held.md).
- **Cost.** That snapshot lacks the point unless the other gateway has it.
- **Test.** `CollectorTest.WithdrawalThatMayHaveWaitedEndsAHoldFromItsEarliestTime`.

Suspected during black-box testing: the next value of the same period replaced the withdrawal's record, and the hold returned. The withdrawn record now keeps its own end
(`ValueInThePeriodOfADelayedWithdrawalDoesNotReviveTheHold`).

The unit tests of the fix fail with its lines reverted.
