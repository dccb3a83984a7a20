# A rollback during a loss of meters held an alarm

**Found by** black-box testing. It came with 0e6aed3f.

**How it showed.** During an undervoltage, tripled specified powers were rolled back while the meters were silent. They returned and the feeder recovered, but the alarm stayed active.

**Cause.** The conversion used the estimate with the loss, so a part of that loss's growth stayed in the stored exposures.

**Fix.** a41bc1a5 reverted 0e6aed3f, which reopens [the bug that it had fixed](partial-power-correction-holds-alarm.md).

**Test.** `RollbackDuringALossHidesNoLaterRecovery`, which fails before the revert. The reproduction case passes on a cluster after it.
