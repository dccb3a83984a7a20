# Shedding oscillated under a constant overload

Suspected during black-box testing: shedding ended after one to four snapshots, and up to four skips followed each time.

It ends when the work time divided by the admitted fraction fits the commit cutoff. That assumes proportional work, but a small fraction can run within a CPU
quota's burst, or on the cores of otherwise idle workers. Nothing remembered that the same step had just failed.

The commit record now does. After a failed recovery, the extrapolated time must fit twice, and until then the fraction grows by at most 15% per snapshot.

A model of a CPU quota, with skips in 100 snapshots, chose the rule:

| Rule after a failed recovery | Burst 300 of 1,300 ms | 600 of 1,300 ms |
|---|---|---|
| Unchanged | 61 | 51 |
| Only a stricter test for the end (the first guess) | 52 | 21 |
| Also growth of at most 25% | 17 | 12 |
| Also growth of at most 15% | 10 | 7 |

The first guess failed because the ordinary growth overshoots too. These rows required the time to fit four times. On real processes that delayed the end of an overload
by one snapshot, so it became twice.

`benchmarks/overload.py --roles worker --duty-cycle 0.04 --capacity 0.32 --snapshots 25`, on three cores of a busy host, one run each. The second also has this release's other changes.

| Code | Skipped of 25 | Longest series after the start | Bus values on time | Hits from the second snapshot after the overload |
|---|---|---|---|---|
| 0.2.0 | 13 | 3 | 4% | 4 of 4 |
| Fixed | 7 | 1 | 19% | 4 of 4 |

Cost: after a failed recovery, a cluster with large fixed costs can shed for several snapshots beyond the overload, at most 30. In the model with a fixed 55 ms, that
was 7. Growth that accelerates would make it 4, but gave 27 skips in 100 instead of 10.

Test: `LoadSheddingTest.FailedRecoveryIsNotRepeatedUnderTheSameLoad`.
