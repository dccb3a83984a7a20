# A viewer's requests made the cluster skip snapshots: fixed in part

**Found by** a developer's review of the [fix for overloaded gateways](bug-overloaded-gateways.md).

**How it showed.** A viewer asked both gateways for all voltages in 18 ways: three media types, with and without `area=0`, and three values of `allow_absent`.
Real processes, 40,000 buses, gateways at a duty cycle of 0.06 for the last 15 of 17 snapshots, on one loaded core:

| Readers | Code | Skipped | Published with shed feeders | Longest wait, ms |
|---|---|---|---|---|
| One query | Before | 0 | 0 | 294 |
| 18 queries | Before | 7 | 3 | 1,862 |
| 18 queries | After, two runs | 0 | 0 | 331 |

**Cause.** Each of those queries was standard, so its encoding counted as the gateway's delivery. Each had its own cache entry, although only three responses differ.

**Fix.** Standard queries with the same response share one encoding. The areas are checked first, so errors are unchanged. Cost: a cached response also needs the cached layout index.

**Tests.** `GatewayOverloadTest.EquivalentQueriesCauseNoSkip`.

## Further media types and other queries: an attempt that was removed

A viewer could still add two media types, and the whole network besides each area. Other queries delayed the delivery too: running responses held both threads of the read path,
and the encoding of a topology version and the decoding of inputs and foreign areas even had the priority of the alarms.

**Attempt**, in commit 98299e2f. The delivery is one encoding of each area, in the cheapest media type that is read. A further reader of an area can only make that cheaper. The delivery and the cluster's other tasks get
one more thread while readers occupy the others, and no response starts during a delivery. A response yields to only one, or a slow gateway would never answer it.
A pool with a lower priority of the kernel was not built: on a shared machine any other program would starve the readers.

**Cost.** A response can start one encoding later. Readers of a costlier media type than another reader's get late estimates instead of skips.
Readers still share the gateway's cores, and an area's only reader still counts, since [an overload must shed or skip](bug-overloaded-gateways.md).

It passed `FurtherMediaTypesCauseNoSkip` and a test with random viewers.

## Still open: shared cores

Simulated threads share no core. Real ones do, so running responses still delay the delivery. With 120,000 buses, two clusters at once on three cores of a loaded machine:

| Readers; gateways' duty cycle | Measure | Before | After |
|---|---|---|---|
| Binary; 0.12 | Skips | Not run | 0 |
| Binary, JSON and CSV; 0.12 | Skips | 3 | 2 |
| The same; 0.15 and 0.18 | Skips | 0 | 0 |
| JSON and CSV; 0.055 ([connectors9-5](bug-skips-hide-readers.md)) | The JSON readers' longest wait, s | 16, 14, 17, 27, 13, 17 | 25 |

So these runs show no gain, and the last row a loss. Its cause is not isolated. Three variants did not remove it, and were not kept:

| Variant | Longest wait, s |
|---|---|
| JSON counts instead of CSV, which costs about the same | 43, 18, 26 |
| Also the other media types count, one snapshot later | 29, 48 |
| All media types count again, with the new priorities | 38, 26 |

That leaves the priorities, which slow a reader that has fallen behind. So the attempt was removed, except that a topology version's encoding keeps the lowest priority.

A fix must preempt a running response. The kernel's priorities do not under a CPU quota. Encoders that pause for the cluster's tasks were not built.

Expected to fail: `FurtherMediaTypesCauseNoSkip` and `ViewerThatSaturatesTheOnlyCoreCausesNoSkip`.
