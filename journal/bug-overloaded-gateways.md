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

Cost: after a failed recovery the shedding [outlasts the overload](bug-shedding-oscillates.md). A snapshot that would have been published late can be skipped.

## Still open

A gateway that cannot meet the deadline with a sixteenth of the feeders still delivers late. It must read every frame and encode a row for every bus. Its profile was
flat, with 46% in the kernel, much of it the benchmark's own signals. Skipping every snapshot then was rejected: the skip reaches the reader no sooner, and the history
would lose what was estimated. A fix needs sources that omit shed streams and responses without stale rows, which change the API. A gateway without readers reports no
delay, so it still hides a twin that has them all; otherwise one faulty machine could cause shedding.

Tests: `DeliveryTest`, `AreaOverloadTest` and `StreamTimingTest.SlowGatewayWhoseTwinIsDownStartsShedding`. Expected to fail: `EstimateThatNoSheddingMakesTimelyIsSkipped`.
