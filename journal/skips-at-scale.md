# Four causes of misses at 4 million buses

[The runs on 50 machines](where-the-time-goes.md#5-50-machines-of-8-cores-4-million-buses-hold-until-the-first-calibration) left four observations without a cause. I looked for each in the simulator or on one machine.
In [the next run](where-the-time-goes.md#7-50-machines-of-8-cores-with-the-calibration), the burst was in time, but **the first two snapshots were skipped again**.

**The model in the simulator** has 20 areas in three levels, two areas per area node, 80 ms per task of the tree, and another failed stream in each of 64 snapshots. One machine is paused in each, at a random time. Times are virtual.
**The processes** are 80,000 buses on three loopback hosts with TLS and five cores of a busy machine, so only their CPU times mean much.

## The first two snapshots were skipped

The workers took over twice the CPU time for the first snapshot. A profile that subtracts the next two snapshots showed elimination orders and page faults.

| Change | Workers' CPU ms for the first snapshot; later ones take 650 to 950 |
|---|---|
| Before | 1,468; 1,704; 1,602; 1,582; 1,417 |
| **No gain:** the pass without readings, which calibrated feeders had, for all feeders | 1,489; 1,615; 1,614 |
| **No gain by itself:** that pass on readings of no load | 1,537; 1,483; 1,550 |
| A primary also connects to its backups before the first snapshot | 1,297; 1,082; 1,536; 1,031; 1,289 |

A count of the cache misses explained both failures. Without readings, every zone has the variables of the load priors, and so another order. So that warm-up was useless with dense metering.
With readings, the primaries were warm, but 671 of 1,388 zones were compiled again by their backups. The first `ProgressNotice` had waited up to 200 ms for a TLS handshake, and a backup waits 20.
The assignment now names the backups, and says which plans to compile, so a backup compiles nothing at the start either.

**The second skip** probably came from the cutoffs. A speculative attempt was never timed, so a slow tree kept the input cutoff at 950 ms until a snapshot could not speculate in time, and was skipped.
In the model, one snapshot with frames at 450 ms delayed the next one's speculation, and cost it.

| Option | Verdict |
|---|---|
| Assume a duration per level of the tree until one is measured | Not built. It would drop punctual frames of the first snapshots on a guess |
| Record every speculative attempt | Not built. Its results may have awaited the cutoff, so only a lower bound is known, and the shortest of three would undo a needed shift |
| **Record that lower bound if it does not fit between the cutoffs** | Chosen. 1 skip became 0, and the longest commit went from 1,403 to 1,259 ms |

## A pause skipped the snapshot in flight

A large request goes to one host of the child. Once that had accepted it, the twin was asked only after 150 ms per level below, which is 750 ms at the top of 100 areas.
I had assumed that the other coordinator's path covers that. But an area node with two areas is the first host of one and the second of the other, so one machine is on both paths.

A working host repeats its acceptance every 75 ms, so the twin is now asked after 150 ms without one. The model is too shallow for a skip. Its longest commit went from 1,280 to 1,183 ms, and with tasks of 100 ms from 1,360 to 1,323.
Those runs had the change of the cutoffs too. Alone, this one has a test in which both coordinators lose a partner: 576 ms before, and under 514 after.

## A burst of 500 switch changes skipped its snapshot

The changes arrive a second before their snapshot, but a version was planned only 95 ms before it, so that a storm plans no version twice. The burst's ingest ended about 350 ms later than usual.

The first layout for a snapshot may now start at the previous one's commit cutoff, 600 ms ahead. Later changes get a second layout, which plans only their feeders. A storm still waits, because the delay grows with the superseded versions.
The price is up to one more `LayoutIndex` and etcd write per snapshot.

With stores that take 200 ms, the simulated wait fell from 139 to under 50 ms. On processes, a burst of 100 events took 422, 457 and 443 ms before, and 358, 389 and 461 after, which is within the noise.

## Frames were lost after the kill of a coordinator's machine

**Not reproduced:** not in 60 such kills in the model, and not in 13 faults of hosts on processes with 10 areas. In that run the input cutoff had moved to 475 ms, and the slowest gateway finished at about 500.
A gateway announces a frame only after decoding it. So the likely cause is the early cutoff, and any lost machine would do.

## Issues that stay open

| Issue | Why |
|---|---|
| K15 | Heartbeats and frame notices alone exceed the test's capacity of a coordinator, and shedding removes neither |
| K21 | An election of 460 ms fits into 750 only with a freeze at 270 ms. Reports between that and 380 ms would then miss their snapshot, which is [worse](switching-storms.md#the-restart-window) |
| K24 | No part of it is cheap; see below |

**The top factors in the simulator grow because of islands.** [That cause](tree-traffic.md#why-factors-grow) was unknown. At 100 areas the largest factor had 65 variables, each a voltage in a fragment of its own, and no row.
They are angle references, which every level passes on to the root, even for an island that is complete. So a network whose substations have their own sources and open ties gets a dense factor with one variable per island.
At 249 areas a coordinator receives 1,076 kB of factors and takes 41 ms per snapshot, against 10 kB and 2.6 ms at 9. The Cuvara preset is one island, and does not show it.

A level could finish a complete island itself. It would have to fix the reference, turn the angles and score the open ties as the root does, which changes the estimator at its most delicate place. I did not build it. [The islands now go up beside the factor](tree-arithmetic.md#islands).
