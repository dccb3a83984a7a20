# Under lag, a loss directly after the first violation cleared an alarm

**Found by** black-box testing. It came with the [limit of the lag](exposures-delay-alarms.md).

**How it showed.** While the evaluation lagged, a meter showed an overload in one snapshot and then turned to pseudo values. In the simulator, 6 of 8 such alarms cleared.

**Cause.** An element that joined in a snapshot without exposures had none, so no growth could be found later.

**Fix.** Such a snapshot is evaluated without inputs first. If an element joins, it is evaluated again with the exposures of that feeder.

**Rejected, by reasoning.** An exposure of 0 for such an element would hold alarms in sparsely metered feeders.

**Test.** `LossDirectlyAfterTheFirstViolationDoesNotClearUnderLag`, which fails without the fix.

**Cost,** together with that of the [short recoveries](lag-hides-recovery.md). In one run of 80 snapshots of the 40,000-bus preset with 230 open alarms, 17.5 feeders per snapshot needed exposures.
Both passes took 0.11 s of CPU time, against 0.45 s with all exposures. That excludes the reading of the inputs.
