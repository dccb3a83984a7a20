# Two slow area nodes skipped every snapshot

**Found by** the simulated overloads of `isolation_test.cpp` (K440).

**Symptom.** If the tasks of both hosts of a range were too slow, every snapshot was skipped for all areas.

**Cause.** The hosts kept reporting an offer and accepting the request for its factor. Their parent substituted only for silent hosts.

**Fix.** The parent also substitutes once a factor is overdue, unless most children lack theirs: a uniformly slow tree gains nothing from more work. It then does so from the start of each snapshot, until a host's factor is in time again.
Without that memory, each wait would lengthen the measured attempts, and so the next timeout.

**Test.** `OverloadIsolationTest.OverloadedHostsOfOneAreaCostNoSnapshot`: 5 of 5 snapshots are complete, where all were skipped. The first takes 176 ms instead of 24, and 508 if the nodes also host a region.

**Cost.** While a parent substitutes, the range's workers send their factors to it too. If frames are late, the first snapshot has no time for the substitution.
