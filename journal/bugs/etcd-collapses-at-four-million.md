# etcd collapsed in the first calibration round of 4 million buses

**Found by** the [long runs on 450 one-core machines](../one-core-machines.md).

**Symptom.** 3.6 minutes after the start nothing was published any more, until the run was stopped six and two minutes later. The first run had also lost 12 snapshots in its second minute.

**Causes,** in the order in which I found them:

| Cause | Evidence | Fix | Its own effect |
|---|---|---|---|
| Each area's alarms read their topology version through a Raft write and a range read, in every snapshot | With 53 small areas, those were 2,150 of the gateways' 4,300 transactions | A gateway keeps the records of its newest notices | Not measured alone. The first run already had it |
| The election timeout of 100 ms is shorter than one burst of the gateways' requests | Raft reached term 20 within 100 s of the first snapshot | The timeout allowed 1 ms per node, so 550 ms here. The last fix below made that needless | Term 3 until the collapse, and no outage in the second minute |
| Workers wrote a hint, with the blob's content, for each proposal whose third store was 25 ms late. At this size most such writes open a new connection | 2,161 hint parts of up to 16 kB in the log at the onset, against 19 before | With spare stores, proposals get no hints: the job waits for all copies, or fails | The third run passed that point and applied its calibrations, with 28 hint parts in one member's log |

**Wrong guess.** I first blamed the handshakes of the workers, which hedge after 30 ms, and gave them the gateways' longer delays. The second run collapsed at the same time, so I removed that again.

**Costs.** A calibration job whose store is silent for 10 s is lost until the next round.

**Tests.** `LogFollowerTest.OnlyTheNewestNotifiedTopologyVersionsAreReadWithoutEtcd` and `HandoffTest.WriteWithoutHintsNeedsEveryCopy`.
No test covers the worker's choice. No independent tester has seen the last two fixes.

**A third trigger.** The third run collapsed after 9.3 minutes, without hints. That is ten minutes after the members' start, when all five scrubbed their values and compared their databases. This link is only a coincidence in time, and a fourth run, with held meters, passed that mark without a collapse.
The members' intervals now differ. No test covers that.

**The cause behind the triggers.** Once the members were saturated, each had over 700 client connections, and its supervisor stopped it after 7 s without service. The clients' load grew with etcd's latency.
[It now falls](../etcd-load.md), and reaches only a minority of the members. `EtcdThrottlingTest` and `OverloadIsolationTest.LostResponseToACommitCausesNoTransactionOfAnAreaNode` test that. [One run on 450 machines](../etcd-load.md#on-many-machines) had no collapse, and recovered from a provoked overload.
