# A viewer's requests made the cluster skip snapshots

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

## Further media types and other queries

A viewer could still add two media types, and the whole network besides each area. Other queries delayed the delivery too: running responses held both threads of the read path,
and the encoding of a topology version and the decoding of inputs and foreign areas even had the priority of the alarms.

**Fix.** The delivery is one encoding of each area, in the cheapest media type that is read. A further reader of an area can only make that cheaper. The delivery and the cluster's other tasks get
one more thread while readers occupy the others, and no response starts during a delivery. A response yields to only one, or a slow gateway would never answer it.
A pool with a lower priority of the kernel was not built: on a shared machine any other program would starve the readers.

**Cost.** A response can start one encoding later. Readers of a costlier media type than another reader's get late estimates instead of skips.
Readers still share the gateway's cores, and an area's only reader still counts, since [an overload must shed or skip](bug-overloaded-gateways.md).

**Tests.** `FurtherMediaTypesCauseNoSkip`, `RandomViewerTest` and `TaskPriorityTest`. Each fails with its part of the fix disabled.
