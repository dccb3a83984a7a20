# The exposures delayed alarms at short periods

**Found** in the [measurement of the fixes' cost](cost-of-fixes.md). It came with the [exposure](alarm-exposure.md).

**Cause.** With an alarm in every feeder of 40,000 buses, an evaluation took over a second. A profile showed mostly Eigen's scalar ordering and factorization, and its copies of the matrix and of the right sides.
The monitor evaluated each snapshot in full, so at a shorter period it fell behind until it omitted snapshots.

**Fix.** A solver for 2 by 2 blocks takes about a third of that time. That alone only moves the limit. So after two evaluations of over half a period, only the newest waiting snapshot gets exposures. The others can raise and extend alarms, but not end them.
An element that joins there and loses its readings before that newest snapshot has no exposure, and leaves as in release 0.2.0.

**Test.** `EvaluationKeepsUpWhileInputsTakeLongerThanAPeriod`, in the simulator, which fails without the fix.
