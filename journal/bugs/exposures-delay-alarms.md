# The exposures delayed alarms at short periods

**Found** in the [measurement of the fixes' cost](../cost-of-fixes.md). It came with the [exposure](../alarm-exposure.md).

**Cause.** With an alarm in every feeder of 40,000 buses, an evaluation took over a second. A profile showed mostly Eigen's scalar ordering and factorization, and its copies of the matrix and of the right sides.
The monitor evaluated each snapshot in full, so at a shorter period it fell behind until it omitted snapshots.

**Fix.** A solver for 2 by 2 blocks takes about a third of that time. That alone only moves the limit. So after two evaluations of over half a period, only the newest waiting snapshot gets exposures. The others can raise and extend alarms, but not end them.
That [cleared alarms wrongly](lag-clears-alarm.md) and [hid short recoveries](lag-hides-recovery.md), so they now get the exposures of the feeders in which an alarm changes.

The 40,000-bus demo ran on three cores of a loaded machine, once for each row. The lag is the age of `complete_snapshot_id` during 22 s with about 240 alarms.

| Build | Period, ms | Lag, s | Gateways' CPU ms per snapshot: with about 25 alarms | With 240 |
|---|---|---|---|---|
| 0.2.0 | 500 | 0.4 to 0.9 | 127 | 142 |
| Before the fix | 500 | 3 to 23, still growing | 327 | 533 |
| After | 500 | 2.4 to 7.8 | 294 | 347 |
| After | 2,000 | 2.2 to 3.9, which is no backlog | 315 | 730 |

So the lag is bounded, but exceeds that of 0.2.0 on a saturated machine, and most of the additional CPU time with few alarms remains. A period of 250 ms needs more than three cores, and was not measured.

**Test.** `EvaluationKeepsUpWhileInputsTakeLongerThanAPeriod`, in the simulator, which fails without the fix.
