# One area's late shards cost all areas their snapshots

**Found by** the simulated overloads of `isolation_test.cpp`, and by an independent tester on real processes (K441).

**Symptom.** With the workers of one of 20 areas at 2 and 5 times their capacity, 8 and 7 of 12 snapshots were skipped. Overloaded stores skipped more snapshots than under one fraction for all areas.

**Cause.** An area omitted a feeder only after its shards had stopped arriving. Each area also measured only its own shards, in queues that it shares with others, and not its manifest.

**Fix.** One resend interval before the commit cutoff, an area makes a last offer without the feeders whose shards took over 100 ms, and those that share their workers. The first attempt can still win.
Such a withdrawal counts like a skip for that area's shedding. The same overloads now skip none of 12 snapshots, and 85% and 88% of the zones are fresh instead of 28% and 35%. [The measurement changed too](../overload.md#a-uniform-overload-on-real-processes).

**Rejected.** Ending the wait for passes early would need no second attempt. But a large cluster's passes take as long in normal operation, and would become stale. Publishing the slow feeders as stale under the first solve would break the audit.

**Wrong guesses.** Counting every withdrawal as saturation made healthy areas shed when the tree was late (simulator seed 1159 with `--areas`). Withdrawing after half of the remaining time caused a cascade of attempts.
A limit of 50 ms instead of 100 saved more snapshots in one case, but left 20% of the zones fresh instead of 65%.

**Tests.** `OverloadedWorkersOfOneAreaCostNoSnapshot` and `AreasThatShareOverloadedStoresShedTogether` of `OverloadIsolationTest`, and `AreaLoadsTest`.

**Cost.** All areas repeat their downward pass. A complete attempt that would end in the last 75 ms before the commit cutoff can lose against the partial one. An area keeps shedding while another that shares a node with it is still overloaded.

**Open.** With 12 areas, of which 11 use a worker at twice its capacity, 2 of the first 4 snapshots are still skipped. A tree whose attempts take over 150 ms has no time for the last offer. Overloaded stores also hold the manifests, so it does not help against them; an area could write its manifest to other stores.
