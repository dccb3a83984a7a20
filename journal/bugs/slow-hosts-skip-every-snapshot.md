# Two slow area nodes skipped every snapshot

**Found by** the simulated overloads of `isolation_test.cpp` (K440).

**Symptom.** If the tasks of both hosts of a range were too slow, every snapshot was skipped for all areas.

**Cause.** The hosts kept reporting an offer and accepting the request for its factor. Their parent substituted only for silent hosts.

**Tried** in `51f2bc2a`. The parent also substitutes once a factor is overdue, unless most children lack theirs: a uniformly slow tree gains nothing from more work. It then does so from the start of each snapshot, until a host's factor is in time again.
Without that memory, each wait would lengthen the measured attempts, and so the next timeout.

In the simulator, 5 of 5 snapshots were then complete, where all had been skipped.

**Undone, so the bug is open.** `benchmarks/node_overload.py area-0,area-1` ran on four cores of a machine with a load average of 120, so small differences are noise.

| Code | Skipped | Hits of the next 6 |
|---|---|---|
| `e090a386` | 3 of 10 | 6 |
| With the substitution | 3 of 10; 5 of 8 | 0; 0 |
| The same code without it | 1 of 8 | 6 |

In the one run whose snapshots I read, about 35 zones stayed stale afterwards, as if an area shed feeders. The cause is not diagnosed.
The guess: a substitute counts the whole ingest as its wait for passes, and reports that as the area's load. It should report none.

**Test.** `OverloadIsolationTest.DISABLED_OverloadedHostsOfOneAreaCostNoSnapshot`, an expected failure.
