# Overloaded gateways deliver late: fixed in part

Recorded by the project as K30; overload.md has the analysis. Two of its causes are fixed.

A round knew only the heartbeats that arrived during it, and needed two gateways' reports, or took the delivery wait as 0. An overloaded gateway sends few heartbeats,
and one whose twin is down could never start the shedding. Coordinators now keep each gateway's last report for 2 s, and take the shortest of those. The rule of two
gateways existed so that one paused gateway sheds nothing, which the healthy twin's kept report now ensures.

Test: `StreamTimingTest.SlowGatewayWhoseTwinIsDownStartsShedding`.

## Still open

Estimates can still arrive late. `benchmarks/overload.py --roles gateway --frames-per-request 32 --capacity 0.2 --snapshots 20`, on three cores of a busy host, one run each:

| Duty cycle | Code | Published; of those, late | Longest wait, ms |
|---|---|---|---|
| 0.05 | 0.2.0 | 20; 0 | 1,218 |
| 0.05 | Changed | 20; 2 | 1,576 |
| 0.02 | 0.2.0 | 4; 4 | 5,934 |
| 0.02 | Changed | 0; 0, all skipped | |

These runs show no gain that noise could not explain. A late delivery counts only if the snapshot's own work took over 300 ms, and the fastest gateway of any area hides
an overloaded pair. Dropping the first condition was tried before, and left 10 of 19 late. Shedding cannot remove the cost of receiving frames, so a full fix must refuse
them unread, or skip snapshots while the gateways have a backlog. Neither was built.

Test, expected to fail: `KnownIssuesTest.DISABLED_LateDeliveryStartsSheddingOrSkips`.
