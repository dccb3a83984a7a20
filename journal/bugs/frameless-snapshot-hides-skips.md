# The status was healthy after each snapshot without frames, although all others were skipped

**Found by** a review of [the status of lasting skips](healthy-without-estimates.md).

**How it showed.** Sources send less than once per period, and every snapshot with frames is skipped. The status was unhealthy for one period after each, and healthy in between.

**Cause.** It judged only the head of the commit log, which then is a skip for the lack of frames.

**Fix.** It reads the skips of the last 256 snapshots from the log, so a restarted gateway gives the same answer. The newest one that had frames is a problem until a publication,
or until further frames are 10 s overdue. The sources' interval is the longest one between those skips.

| Rejected | Why |
|---|---|
| A problem until the next publication | A cluster whose sources were stopped after one skip would never be healthy |
| A fixed 10 s | It hides the skips of a source that sends once a minute |
| The last such skip in each commit record | A change of the stored format |

**Cost.** After lasting skips, a cluster whose sources have stopped is healthy 10 s plus their interval later than before. An idle gateway that has just started reads etcd once more
per status, and waits at most 1 s for that. A source's interval is known from its second skip, and only below 256 periods.

**Tests.** `StallStatusTest.SnapshotWithoutFramesDoesNotHideLastingSkips` and `SkipsOfSlowSourcesAreAProblemUntilTheirFramesAreOverdue`.
