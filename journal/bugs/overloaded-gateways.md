# Overloaded gateways built a backlog: fixed in part

Recorded by the project as K30; overload.md has the analysis. Estimates reached readers up to 9 s late, and the shedding often never started.

| Cause | Fix |
|---|---|
| A round knew only the heartbeats that arrived during it, and needed two gateways' reports | `DeliveryMonitor` keeps each gateway's last report for 2 s |
| A late delivery counted only if the snapshot's own work took over 300 ms, which batches hide | It always counts, except once per overload, when a fast snapshot suggests the end |
| A recovery counted as confirmed before its estimate's delivery was known | It takes two unsaturated snapshots |
| A reader that was over 6 s behind, or asked less than once per snapshot, caused no prefetch, so its gateway reported no delay | Standard queries stay registered for 6 s, whichever estimate they read |
| The fastest gateway of any area hid an overloaded pair | The slowest area's faster gateway counts, and only the late areas shed |
| Nothing bounded the backlog when shedding was not enough | While every gateway is encoding an estimate past its commit cutoff, the next is held, and skipped as `delivery_backlog` |

Judging by area would let a reader of the whole network shed the area of the gateways that it uses, so such a query counts only on a gateway that has all areas.

`benchmarks/overload.py --roles gateway --frames-per-request 32 --snapshots 20`, on three cores of a host with a load of 90 to 150:

| Duty cycle; buses | Code | Published; of those, late | Median and longest wait, ms | Hits of 4 from the second snapshot after it |
|---|---|---|---|---|
| 0.04; 40,000 | 0.2.0 | 20; 4 | 1,193; 3,840 | 4 |
| | Changed | 20; 1 | 1,001; 1,564 | 4 |
| 0.06; 120,000 | 0.2.0 | 5; 5 | 6,170; 8,499 | 4 |
| | Changed, two runs, the second under a profiler | 15; 11 and 15; 9 | 2,837; 6,820 and 3,429; 7,980 | 3 and 0 |
| 0.025; 40,000 | 0.2.0 | 8; 8 | 6,165; 7,836 | 4 |
| | Changed | 3; 3, and 7 not received | 6,028; 8,062 | 4 |

Only the middle rows show the fix: neither release shed much in the first, and in the last most frames never reached a coordinator.

Cost: after a failed recovery the shedding [outlasts the overload](shedding-oscillates.md). A snapshot that would have been published late can be skipped.

## Encoding before the commit

A gateway that cannot meet the deadline with a sixteenth of the feeders still delivered late, because it must read every frame and encode a row for every bus.
Skipping was rejected at first, since the history loses what was estimated. But a late estimate breaks the deadline, and a reported skip does not.

Gateways already encode a proposal before its commit. Once all have missed the deadline during shedding, the commit now waits until one has encoded the proposal.
Proposals go on, so the first one that is in time is published. A subscriber's query stays registered during skips; without that, the gateways seemed idle after 6 s.
A first version waited only directly after a late delivery, which leaves the estimate after each timely one unchecked. The wait now lasts until the overload ends.

With a duty cycle of 0.1 and 120,000 buses, one run each, at a host load of about 300:

| Code | Published of 20; of those, late | Late after shedding had started | Not received | Hits of 4 from the second snapshot after it |
|---|---|---|---|---|
| Before | 7; 4 | 2 | 2 | 4 |
| After | 2; 1 | 0 | 2 | 4 |

Cost: such an overload leaves no estimates in the history, and so none for the alarms. Partial ones were published before.

## Still open

The first estimates of an overload are late. Always waiting for a gateway would add its encoding to every commit, and let a pause of the gateways cost snapshots.
A gateway without readers reports no delay, so it hides a twin that has them all; otherwise one faulty machine could cause shedding. A saturated main thread also delays the reports of skips.

Tests: `GatewayOverloadTest`, `DeliveryTest`, `AreaOverloadTest` and `StreamTimingTest.SlowGatewayWhoseTwinIsDownStartsShedding`. Expected to fail: `FirstEstimatesOfAnOverloadAreNotLate`.
