# Switching into too dense a mesh was neither refused nor named

Recorded by the project as K49. Only a network's file was checked. Closing all ties between 150 buses started an elimination of 2e12 operations in every snapshot,
and the status showed no cause.

The change itself cannot be refused, because the cluster must record the real state of a switch. A separate check after each switch would add a symbolic analysis
inside the deadline. But every level runs that analysis anyway, so `Partition` now applies the limit, before any matrix is allocated. `DensityMonitor` catches the
error on workers and coordinators, and puts it into their reports. A refused feeder is stale. A refused solve between feeders is the reason of the skip.

Resident memory on real processes, one run each. The fixed runs ended once the status named the mesh, so they are shorter:

| Mesh | Role | Before, after about 1 min | After, within 10 s |
|---|---|---|---|
| In one feeder | Worker | 3.0 GB | 0.56 GB |
| Between 150 feeders | Coordinator | 5.1 GB | 0.08 GB |

Repeating a refused pass without the refused zone was built and removed. A complete graph of 120 buses inside one zone is within the limit, so no test reached it.
Costs: the symbolic analysis is repeated in each snapshot while the mesh lasts. The limit now applies to every elimination, so a file just below it can be refused in a pass.

Tests: `DenseSwitchingTest` and `tests/system/cluster/test_dense_switching.py`. The latter now sends frames, because the refusal is that of a pass.
Refusals in the reduction tree and in a calibration have no test.
