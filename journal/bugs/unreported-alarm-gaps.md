# The alarm list did not say what it lacked

**Found by** the review of the promises (C14).

**How it showed.** After a backlog of over 64 snapshots, or if an estimate expired first, its violations were never evaluated. Unacknowledged cleared alarms could be evicted. The list looked complete in both cases.

**Cause.** Both limits are needed, but neither left a trace.

**Fix.** Each area stores the newest range that it omitted, and counts the evicted unacknowledged alarms. The list has `unevaluated_snapshots` and `dropped_alarm_count`, beside `untracked_element_count`.
An outage in which nothing was published is no gap, if a skip record shows that.

**Test.** `AlarmsTest.ListNamesTheSnapshotsThatALongBacklogOmitted`. **Cost.** None.
