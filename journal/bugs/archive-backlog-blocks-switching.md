# An archive backlog made every switching get 503 for minutes

Found by an independent tester (limits-1): after a burst of 3,000 changes a second and a restart of the coordinators.

**Causes.** etcd visits every key of a range, whatever its limit, and each range of 32 topology records ended at the end of the log. So a page cost the whole backlog, and the backlog slowed its own archiving.
An archive also needed 17 such reads in a row, each of which waits in etcd's queue.

**Fix.** A range of the topology log covers only the versions that it needs. If it lacks one, an unbounded range follows, which is cheap at the end of the log and passes a gap.
After a record of format 2, whose large updates are in blobs, a range has 256 records, so an archive needs 3 reads.

**Wrong guess.** That the first half suffices. With it alone, on a busy machine, 60% of the changes were archived in time instead of 30%, and changes were refused for 34 s instead of over 60.
With both, the archives kept up, and a change was accepted 7 s after the restarts.

**The other ranges with a limit** were read and left. The commit log grows by one record per period, and one read archives 256. The hints, the frozen verdicts, the alarms' evictions and exchanges,
and the scrub of a joining member visit their whole prefix per page, but none of them slows its own removal below its growth.

**Tests.** `StoredRecordsTest`. **Cost.** A read that asks for more versions than exist takes a second round trip.
