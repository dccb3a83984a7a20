# A rollback kept an alarm's load ratio too high

**Found by** black-box testing. It came with 0e6aed3f.

**How it showed.** During an undervoltage, a model with a tenth or less of the specified powers was activated and rolled back. Then one redundant meter stopped, and the alarm stayed active after the recovery.

**Cause.** The activation raised the stored load ratio, and the rollback did not lower it. So the exposure of a small loss was ten times too large, or more.

**Fix.** a41bc1a5 reverted 0e6aed3f, which reopens [the bug that it had fixed](partial-power-correction-holds-alarm.md).

**Test.** `RedundantLossAfterARollbackOfSmallerPowersHidesNoRecovery`, which fails before the revert. The reproduction case passes on a cluster after it.
