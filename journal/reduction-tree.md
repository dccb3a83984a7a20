# The reduction tree

The targets were 4 million buses under field conditions on 1,000 one-core machines (150 of 150 hits, p99 600 ms), and on 64 cores.
**Both are missed.** The tree removed the border solve as the bottleneck. The next one is the coordinator's other traffic.

## Problem

With the error model, one solve of the 1,400 groups' factors took 2.0 to 2.5 s under field conditions: six sweeps and a last elimination, because
some verdict always changes somewhere. The high-voltage grid is a triangular lattice. A group has 7.5 boundaries, and defers 2.7 injections.

Local times below are CPU times of the tree's slowest path, from single runs on a loaded machine, where they vary by up to a factor of 1.6.

## The shape

These were experiments on one saved set of factors, with the earlier dense kernel. They were not committed.

| Cut | Levels below the root | Unchecked rows | Time |
|---|---|---|---|
| Breadth-first, as in 0.1.0 | 100 areas | Deferred, as a group does | 6.0 s, worse than no tree |
| The same | 8, 100 | The same | Stopped after a minute |
| The same | 2, 4, 8, 32, 100 | Mostly settled | 840 ms |
| METIS | 8, 64, 100 | The same | 549 ms, of which the root 437 |
| METIS | 4, 16, 64, 100 | The same | 296 ms |
| METIS | 2, 4, 8, 32, 100 | The same | 208 ms |
| **Landmarks and Fiduccia-Mattheyses** | **2, 4, 8, 100** | **Settled** | **169 ms** |

- **Deferred rows accumulate.** A large injection is never "checked", so it reached the root, and an area had 134 border variables instead of 49.
  Deferring only the doubted flows and taps took 607 ms, and changed 1 of 10 verdicts that differ from the flat solve's, of 518 rejections.
- **The cut is worth a factor of 4.** The root's has 125 branches when breadth-first, 66 with METIS and 70 with `bisect_graph`. Debian's METIS
  imports `rand` and `signal`, which is unsafe in a gateway that must get the same areas as its peers.
- **A wide fan-in was the wrong guess.** The cost is cubic in a node's border, so the top is binary.

With the later dense kernel, `border_benchmark` gives 736 to 951 ms for the flat solve and 71 to 109 ms for the tree. The root receives 0.5 MB instead of 12.

Its RMS error at the 6,775 border buses was at first 8.40e-4 pu, against 6.98e-4 for the flat solve. Inner nodes deferred every unchecked voltage, while they
settled the taps, which probably explain some of them. They now defer one only if nothing below them measures the level, which gives 6.96e-4. All cluster runs below precede that change.

## The protocol

Factors are pulled. The coordinator still selects the passes, and the request describes the whole subtree. So inner nodes need no placement record, cutoff or
selection rule, and two coordinators' requests are one computation. Pushing would save about five hops of 1 ms, because the last group sets the time anyway.
Each edge carries four copies, from two twins to two twins; fewer would need a timer on every level.

Four failures appeared only on 8 machines of 8 cores:

| Symptom | Cause | Change | Result |
|---|---|---|---|
| With 100 of 1,400 groups admitted, the way up took 604 ms | Boundaries at stale zones stayed open up to the root | The lowest node that has all holders of a stale bus closes them | 103 ms with half of the groups |
| Commits took up to 2.4 s, with a commit cutoff of 3.9 s | Probably the freshness record, an estimated 350 kB per commit | One part per area, written only when it changes | 26 ms, at the default cutoffs |
| Backups ran passes during the way down | An area's median shard time made healthy workers stragglers | Area nodes hedge only silent workers | Profile samples of those passes fell from 50% of the first passes' to 9%, in runs of different sizes |
| At 2.8 million buses, every second of the first 20 snapshots was skipped | Shedding shortened the attempts, so the cutoffs moved back | They stay early while shedding | Only a unit test; not run again at that size |

## 64 cores

| Buses | Hits | Notes |
|---|---|---|
| 2,000,000 | 29 of 30 | Before the last two changes. Medians: frames 167 ms, factors 546, solve 56, shards 350. One machine sent 74 MB per snapshot |
| 2,800,000 | 5 of 30 | Before the last change. The last six estimates were complete |
| 4,000,000 | 0 of 20 | Up to half of the groups were admitted; 60 to 65% without stream outages |

The cores are idle half of the time, and 300 to 600 ms of that is the wait for the input cutoff. With 21,800 streams, about 1.3 outages start in each snapshot,
and each is awaited three times. **So a p99 of 600 ms contradicts the rule that a frame is in time until the input cutoff.** No faster stage changes that.

## 899 one-core machines

The other 101 machines ran replayers, observers and `init`. Calibration was frozen. Four replays ran on one cluster, at `23e5238`, in this order:

| Replay | Cutoffs | Hits | Notes |
|---|---|---|---|
| Field, from the start | Default | 0 of 12 | The replayers started late. Skips, then shedding |
| Field, 20 events per snapshot, a fault every 10 s | Default for 18 snapshots | 1 of 63 | Planned for 150. Attempts started near 930 ms. I restarted one coordinator with earlier cutoffs, and the fault plan hit the other while it was loading, so I stopped |
| No stream outages, no switching | 450, 700, 1,400 ms | 7 of 22 | The hits took 892 to 1,067 ms. Nine snapshots were lost to a withdrawn layout, and three to restoring the switches |
| Field, 20 events per snapshot, a burst of 500, nine faults | The same | 8 of 60 | The hits took 1,297 to 1,480 ms. The misses began before the first fault |

Medians of the first seven hits of the last replay: frames 360 ms, factors 444, solve 181, shards 220, manifest 36, commit 50.

**A coordinator's core was at least 85% busy from 0 to 1,400 ms, and a sampled worker's about 10% over the period.** Of the coordinator's profile samples, the node had 34%,
and the network tunnel with its kernel thread another 34%. The host took a fifth of the core. No function of the node has more than about 1%.
The tree removed the factors and the shard reports. Every frame notice, pass report, heartbeat and factor request still ends at the coordinator, and
planning shares its core. So the relays, the notice linger and the heartbeat interval that grow with the cluster are still there.

The checker's 100 area observers found nothing in the 13 estimates of the last replay. Of 10 substation observers, one reported the angles of 9 buses in one
estimate, at 118% of the tolerance. The cause is not known. Its weights come from recomputing only one area, which can change those at the area's border.

## The checker and a substation counted twice

A planted bug doubled the weight of the eliminated rows of a third of the groups, at 400,000 buses. `standard_deviations` failed for **1 of the 4** observed substations that
had the bug, and for none of the other 6. Given its high-voltage bus, a substation's voltage sigmas hardly depend on the count. The sigmas of its flows should, but the
HTTP API does not publish them. An audit would find a double count by the protocol, but recomputes the whole network in one gateway.

## What remains

1. Let an area's node collect its frame notices and pass reports and select its passes, so that a coordinator hears from a bounded number of nodes. Move planning off its core.
2. One `UnavailableBlobs` report withdraws the layouts of all areas. That happened twice, with at most one store down, and planning them again took 18 s.
   A read that merely times out sends that report too, which is the likely cause.
3. A restarted coordinator took 66 and 79 s to load the model under load. Meanwhile the other is the only planner.
4. `/v1/topology/{version}` fails for a large network if no estimate starts that version. It stopped all 100 observers of the first replay.
5. The cutoffs follow the shortest of three attempts, and an attempt that the commit cutoff interrupts counts with its truncated duration.
6. `Attempt::is_in_progress` hears no keepalives through the tree.
