# Draining a store let two wrong clocks move the cluster time

Found by the simulator, in 1 of 20,000 seeds (73018565). Two of the five stores that give the time were in one site, whose clocks were 1.4 s fast. A drain left three such stores, and so a quorum of two.
That quorum also applied to a probe that had gone to the five, and the two fast replies skipped a snapshot 0.4 s before its time.

Each probe now keeps the quorum of the stores that it was sent to.

Test: `ClusterClockTest.ProbeKeepsTheQuorumOfItsSources`.
