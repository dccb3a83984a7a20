# One unreadable aggregate stopped aggregation and expiry under a healthy status

An independent tester (operations-5) restored a backup with one corrupt blob of an interval. Its merge failed for ever, reads gave 503, and nothing named a range for `accept-loss`.

No check read the aggregates, and a failing aggregation was a warning of one gateway only. A scrubber on each area's first gateway now checks every block: the unmerged ones at once, and one merged
block per minute, which is 1.4 MB/s at 40,000 buses. A failed read or merge has its blocks checked next. Ranges and errors travel in the node reports, so each gateway's status and metrics have them as problems.

After an accepted loss that includes a block's start times, reads and merges omit only its unreadable buckets. Before, a merge dropped the whole interval for any overlapping loss, and reads omitted nothing.

The blocks of the alarm log had the same fault (operator-4), and get the same check and omission.

Not done: aggregates still get no substitute while a store is down, and a backup omits accepted losses.

Tests: `UnreadableIntervalIsReportedUntilItsLossIsAccepted` and `LostBlockIsReportedAndOmittedOnceItsLossIsAccepted`.
