# Two stopped area nodes stopped all publication (faults-1)

**Found by** an independent tester, with 18 areas on three hosts. `/readyz` stayed 200.

**Cause.** Only a child's report created the root's round, and only a round replaces silent children. With the hosts of all its children down, the coordinators never learned of a frame.

| Option | Verdict |
|---|---|
| Start a round for every snapshot, by the clock | Not built. A snapshot without any frame would be estimated instead of skipped, and nothing would confirm the time |
| Gateways send their notices to the coordinators too | Not built. The coordinators' messages would grow with the network |
| **Heartbeats carry the announced snapshots** | Chosen. They already avoid dead parents, and area nodes merge them |

**Cost.** About 6 bytes per undecided snapshot in a heartbeat. Such a round starts up to 100 ms per level later than a child's report would start it. The nodes' protocol has version 5.

**Tests.** `AreasTest.RoundStartsWithoutAnyReportOfTheRootsChildren` and `CoordinatorsRunEveryRangeOnceAllAreaNodesHaveFailed`.
