# The coordinator at 4 million buses

[Scaling](scaling.md) ended with a coordinator that used 1.6 s of CPU time per snapshot for 1,400 groups. The aim was
0.2 s. **That is missed.** A one-core coordinator of 902 nodes used 0.5 to 0.6 s, still with two eliminations and
both twins' factors. The border solve is the largest part, and it is much slower on degraded input.

[The reduction tree](reduction-tree.md) has since replaced the serial solve and the factors on request.

Local times are from a shared machine, where one binary's time varies by up to a factor of two. Only the rows of one table
are comparable.

## Larger groups made it worse

The plan was to reduce several neighboring substations on one worker, so that the coordinator sees 100 to 200 factors.

| Buses per group | Groups | Border buses per group | Factors | Corrections | Solve, structure cached | A group's pass |
|---|---|---|---|---|---|---|
| One substation | 1,400 | 11 | 5.2 MB | 4.0 MB | 302 to 304 ms | 4 ms |
| 10,000 | 400 | 28 | 7.7 MB | 6.0 MB | 532 to 702 ms | 14 ms |
| 20,000 | 200 | 41 | 7.9 MB | 6.1 MB | 718 to 729 ms | 33 ms |
| 40,000 | 100 | 57 | 8.5 MB | 6.1 MB | 642 to 786 ms | 57 ms |

The wrong guess was that an area has an interior. The high-voltage grid is a planar mesh, so most of an area's 14
substations lie on its perimeter, and its factor is dense in all of them. So a group stays one substation.

## Messages

A send costs a one-core virtual machine 0.1 to 0.3 ms, and a received megabyte about 14 ms, with the network tunnel.

| Change | Its own gain | Source |
|---|---|---|
| Area manifests go to the root manifest's stores, and to gateways with the proposal | Up to 300 write requests become 3, and the proposal need not wait for them | Count |
| Two relays per set forward broadcasts | 200 commit notices took 60 ms, and now under 10; the workers' expiry notice 35 to 50 ms, and now 2 to 6 | Traces of 902 nodes |
| Frames are named by 64-bit fingerprints | Frame notices fall from 1.7 to 0.46 MB | Traces |
| Shard reports have only the borders between groups, and go only to the coordinator that asked | 4.6 to 0.76 MB; a better hedge is part of that | Traces |
| A group joins its island fragments | Factors fall from 6.2 to 5.7 MB | `border_benchmark` |
| Backups omit the factor | A coordinator's traffic falls from 1.31 to 1.02 MB | Simulator, 240,000 buses |

The last is a trade-off: a failed or slow primary now costs a round trip. So clusters of up to 32 workers still send both
copies. Requesting a factor as soon as the backup's report arrives would fetch about half of them twice, since twins finish
together. So the coordinator waits until every group has a report.

## One plan per feeder

A group's plan was one blob of 0.5 to 1.1 MB, and a switch rewrote and recompiled all of it. It is now a list of references.
In `AreasTest.TrafficPerNodeDoesNotGrowWithTheNetwork` with 60,000 buses, a snapshot with a switch costs the busiest store
1.7 MB instead of 10.9, and a coordinator 0.8 MB instead of 3.7. Workers and routers pay one more read for the list.

## The solve

At this size every rare path is taken in every snapshot. A few groups always lack an injection, which made the whole
solve take a damped step. Medians of 16 alternating runs on one set of factors, with the structure cache invalid. Each row
adds to the one above:

| Change | Solve |
|---|---|
| Start: four eliminations | 594 ms |
| Householder reflections in blocks of 16 columns, on a copy that fits the L1 cache | 506 ms |
| Covariance roots in reverse order, so that Gram-Schmidt skips trailing zeros | 492 ms |
| The rank analysis leaves out unknowns that one factor determines | 310 ms |
| Two eliminations | 178 ms |

Two more changes were compared in one process, on other snapshots:

- **One elimination: 171 to 178 ms become 130 to 146.** Groups name the border buses that they know to 1.5e-3 pu. With those
  fixed, 1,283 of about 5,070 buses remain, in small clusters. The step from their solution is 2 to 3e-3 pu, and the result is
  within 2.4e-6 pu of two eliminations, or 1.4e-5 pu with dense meshing. Sparse metering takes the old path.
- **A threshold that grows with the number of tests.** The coordinator tests 6,664 flows. A false rejection doubled the solve
  in 2 of 8 clean snapshots, and once moved a magnitude by 1.9 sigma. The threshold is now 5.3 sigma there instead of 4.6.

One elimination is 1.1 Gflop. Its inner loop runs at about 47 Gflop/s and takes half of its time, so the kernel has less than
a factor of two left.

### What failed

| Attempt | Result |
|---|---|
| Nested dissection by METIS instead of CAMD | 19.3 million panel operations instead of 17.4 |
| Merging fronts with similar separators | 17.5 to 26 million, by the threshold |
| Conjugate gradients with limited row weights for the first step | 19 to 41 iterations left errors of 0.008 to 0.02 pu, at half the cost of an elimination or more |
| Fixing the buses that a group determines *structurally* | Worked at scale 12, but at scale 100 some were 0.02 pu off, which cost a third elimination. Hence the numerical test |
| Keeping freed memory, since a solve faults in about 30 MB | 555 against 609 ms per snapshot on two different machines, which proves nothing. Not adopted |

## What remains

1. **Degraded input.** With 1% of the streams missing, some border buses are undetermined, and the whole problem iterates:
   11 eliminations and three covariance passes, 0.9 to 1.6 s. With 2% gross errors it takes 6 s. Iterating only the affected
   buses, with the others fixed as above, should remove most of that. A few missing groups cost nothing.
2. **The solve is serial.** Its 11 largest fronts hold 42% of the operations. A level of 8 to 16 regional coordinators could
   take the rest, and most of the fan-in. That is an estimate; it needs its own twins, digests and cutoff.
3. **Corrections and shard reports** are two messages per worker: about 170 ms with 336 workers.
