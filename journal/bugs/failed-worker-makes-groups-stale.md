# With several areas, one failed worker made whole substations stale

Found by black-box testing; the project had recorded its second cause as K34. While a snapshot waited for a missing frame, one worker was
killed. In 6 of 9 trials, 118 to 258 of 697 zones were published as stale, although the twin was healthy.

## Causes

1. A backup omits its pass once a coordinator has the primary's report. A group's report has no factor, so only the primary had it.
   The tree reported its absence only after a resend interval, which was past the factor cutoff.
2. The second attempt, without those groups, waits for the first only if that is in progress. That was judged by the workers' keepalives,
   which go to the area's node instead of the coordinator, and do not exist before the solve.

## Fix

A tree node repeats the request for a missing leaf after 25 ms as a hedge, which ends the backup's standby. And an attempt counts as in progress
wherever silence means nothing, so the one with stale zones waits until 1,300 ms.

| Option | Verdict |
|---|---|
| Backups never omit a group's pass | Not built. It doubles the workers' load in every snapshot |
| Backups run their passes while the snapshot waits | Not built. It misses a failure just after late frames |
| Relay the keepalives through the tree | Not built. It adds traffic at each level to gain about 150 ms after a double failure |

Cost: with several areas, a snapshot in which both twins of a group fail during the attempt is published at 1,300 ms instead of about 1,130.

Tests: `AreasTest.BackupRunsThePassesOfAPrimaryThatFailsAfterItsReports` and `AreasTest.SecondAttemptDoesNotBeatAFirstOneWhoseShardIsSlow`.
A first version of the former only counted stale zones, and passed without the fix: in the simulator the first attempt won the race.
