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

**Still open.** A viewer can add the other two media types and, on a gateway that has all of several areas, the whole network besides each area.
That is at most three or six encodings of each bus instead of 18. Counting only one of them would leave the readers of the others with late estimates and no shedding.
A flood of downloads that saturates both gateways' main threads was not measured.

**Tests.** `GatewayOverloadTest.EquivalentQueriesCauseNoSkip`. Expected to fail: `FurtherMediaTypesCauseNoSkip`.
