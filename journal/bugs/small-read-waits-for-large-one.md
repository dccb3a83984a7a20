# A small filtered read waited for a large one

**Found by** black-box testing, as a regression of the [reserved thread](viewer-causes-skips.md). Beside one reader of the flows of 40,000 buses, a read of one zone took 241 ms instead of 6.

**Cause.** On up to five cores the read path has two threads. All other queries shared one of them in their order of arrival, while the reserved one was idle.

**Fix.** A response whose feeders have at most 4,096 buses has its own priority, above the large ones. Each of the two kinds leaves one thread to the others, so no thread is added.
Undoing the reservation would have let large reads cause shedding again.

The reproduction script, alternately on five cores of a machine with a load of about 85. Medians of 14 snapshots:

| ms | Before | After |
|---|---|---|
| A new read of one zone | 136, 152, 120 | 26, 11, 13 |
| A waiting reader of one zone, from the snapshot's time | 252, 274, 188 | 292, 196, 184 |
| All voltages as JSON | 33, 33, 31 | 46, 31, 31 |

**Cost.** Beside a large response, the delivery can wait for one small one. Two large ones still run one after the other on such a gateway.

**Test.** `AreaOverloadTest.OnlyASmallReadPassesALargeOne` fails if no response counts as small. It also requires that a second large one waits.
