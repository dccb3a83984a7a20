# A late exception in a correction cost the whole group, or the snapshot

**Found by** a review as a lead. No known reading triggers it, so it was shown only with injected exceptions.

**Symptom.** With the first attempt at the factor cutoff, two feeders of one group threw on the way down. The rest of that group was stale too.

**Cause.** The worker sent nothing for a correction that had thrown. The area noticed it only when the shard was overdue, at least 150 ms later, and each attempt reveals only one such feeder per group.

**Fix.** The worker answers with a `ShardReport` without a shard. The area excludes that pass, and starts the next attempt when the repeated pass has arrived, or else at the factor cutoff, but no sooner than 50 ms after the report.

**Test.** `GroupPassesTest.LateExceptionsInDownwardPassMakeOnlyTheirFeedersStale`.

**Cost.** None without an exception. One that leaves no time for another attempt still skips the snapshot.
