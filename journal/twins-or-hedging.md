# Twins that always run, or hedging after a delay

Each feeder has two workers. At first both did everything: the upward pass, the write of the inputs, the downward pass and
the write of the shard. Workers and stores were the two largest users of CPU time, and half of that work was redundant.
The alternative is to start the second copy only when the first is late.

## Designs

| Design | Upward pass | Downward pass and writes | Code |
|---|---|---|---|
| Always | both twins | both twins | before `24c1b85` |
| Mixed | both twins | the primary; the backup too if no shard arrives within 30 ms of the solve or 10 ms of the last shard | `24c1b85`; current, with the trigger described at the end |
| Hedged | the primary; the backup 30 ms after its slices, unless the primary has reported | as in mixed | added in `8938cc9`, removed in `f02d1be` |

## Measurements

`benchmarks/latency.py --period-ms 400 --switch-lead-ms 200 --snapshots 11` on an idle 32-core VM, with four workers.
`--pause-worker` stops one of them with SIGSTOP in every snapshot, 0 to 27 ms after its time, so the cluster has no
warning. The three designs were built from the code of [round 1](latency.md), and ran in turn. Every snapshot was a hit.

| Runs 1, 2, 3 | Always | Mixed | Hedged |
|---|---|---|---|
| Workers' CPU ms per snapshot | 363, 340, 338 | 285, 294, 287 | 192, 198, 192 |
| Stores' CPU ms per snapshot | 351, 319, 309 | 271, 283, 256 | 269, 264, 272 |
| Cluster's CPU ms per snapshot | 1,045, 961, 950 | 842, 886, 847 | 749, 761, 762 |
| Median wait, ms | 93.7, 85.9, 82.6 | 78.4, 82.8, 79.8 | 76.7, 77.4, 76.7 |
| Median wait with a paused worker, ms | 97.9, 87.8, 85.6 | 93.7, 89.3, 96.5 | 125.6, 117.5, 115.6 |
| Longest wait with a paused worker, ms | 135, 108, 116 | 113, 106, 127 | 145, 132, 129 |

The longest waits are those of the cold first snapshot, except in the first two hedged runs.

## Decision

Mixed. A fault costs it 14 ms, against 2 ms for always and 41 ms for hedged. But it is 6 ms faster than always without a
fault, because the stores receive and hash half the bytes, so during a fault it is only 6 ms slower. It takes 12% less CPU time.

Hedging the upward pass saves another 10%, not the half that the idea suggests: stores, gateways and etcd do not shrink.
It would use 41 of the 50 ms that a machine's failure may cost, on the fastest hardware. Its delay also cannot be derived
from progress. A backup cannot tell a slow primary from a dead one, so on slower machines a fixed 30 ms would start
nearly every backup and save nothing. A coordinator that waits for shards sees them arrive, and hedges when they stop.

Not measured: the designs on one-core machines, where CPU time and wait are nearly the same thing.

## When to hedge the downward pass

On [VMs](machine-failure.md#second-round), the timeouts of 30 and 10 ms expired without any fault. One large feeder or one slow
fsync is a gap of 10 ms, and the hedge then doubled the work of the workers and stores that were already late.

| Trigger | Verdict |
|---|---|
| Longer fixed timeouts | Not built: each millisecond is added to a real failure, which may cost 50 |
| Timeouts that grow with the unanswered corrections' bytes (`a7c35ff`) | Meant for large networks. At Cuvara's 676 kB it gives at most 21 ms |
| **Per worker: keepalives every 10 ms, a hedge after 25 ms of silence or after twice the median shard's time plus 25 ms** (`1cf2c98`) | Chosen: it tells a dead worker from a slow cluster |

| 41 snapshots without a fault per run | Fixed timeouts | Keepalives, two runs |
|---|---|---|
| Shards computed per snapshot on twelve machines; 1,145 kB are needed | 1,554 kB | 1,185 and 1,164 kB |
| The same on three servers | 1,318 kB | 1,144 and 1,180 kB |
| From the corrections to the last shard on twelve machines, p50 / p90 | 53 / 92 ms | 49 / 65 and 50 / 63 ms |
| The same on three servers | 32 / 39 ms | 34 / 45 and 29 / 40 ms |

The expected gain was 40 ms of the median. It is only in the tail, and only on one-core machines.

The first version sent a keepalive at once at every size. One more message from each of 300 workers costs a one-core
coordinator about 60 ms, so at 1,000 nodes the first keepalive waits 100 ms.

## Standby backups

With the estimator of 0.2.0, the second upward pass took a third of the workers' CPU time. The hedged design above lost because a backup cannot
tell a slow primary from a dead one. It need not: the coordinators' progress notices already name the feeders whose primary has reported, and
backups already run after a worker's own feeders. So since `dda7979` a notice cancels the backup's pass instead of postponing it, and
a backup waits 20 ms for that notice. On slow machines the queue supplies the delay, and a fast worker still takes over a slow one's last feeders.

A hedge by the coordinator, on a worker's silence, was designed but not built. It would cost 25 to 50 ms for a dead worker, and a resend interval
for one that is alive but stalled.

Alternating runs on idle 32-core VMs, under field conditions at a period of 250 ms. "Full twins" is the same build with the standby disabled by a temporary switch.

| Runs 1, 2, 3 | Full twins | Standby |
|---|---|---|
| Workers' CPU ms per snapshot, 36 snapshots | 384, 389, 414 | 259, 273, 269 |
| Cluster's CPU ms | 733, 742, 803 | 609, 652, 635 |
| Factors, kB | 1,587 | 796 |
| Median wait, ms | 60.9, 63.3, 68.5 | 59.0, 65.2, 63.2 |
| With `--pause-worker`, on another VM: median of the 12 snapshots without a newly dead stream, ms | 83.3, 78.6, 84.6 | 91.3, 84.6, 83.9 |
| The longest of them | 91, 84, 92 | 108, 104, 117 |

Standby stays. A failure costs up to 25 ms more, presumably when the primary stops after its factor, so that the backup runs both passes after the solve.
3,000 simulator seeds of mode `single` had no violation. Machine failures on VMs were not measured again.

- The first version always waited 20 ms, and failed the test of a frame that arrives at 920 ms at only one twin, by exactly that much. The wait now ends
  one freeze cutoff after the worker first hears of the snapshot.
- At the input cutoff, a coordinator asked the twin of every feeder that had one holder and no shard. That would now start all backups during a slow
  solve, so it asks only once the correction has been hedged.
- The cost model now rarely has two timings of a feeder. `MeasuredPlacementTest`, changed to primaries' reports only, converges to imbalances of
  1.06, 1.05 and 1.09 for 5, 10 and 40 workers, against 1.02, 1.06 and 1.06. But it then rebalances 2, 3 and 7 times in 200 report intervals, against never.
  With 15%, 28% and 50% of the backups' timings it did so 2, 0 and 2 times in all. That sampling is not built; [the model was changed](placement.md#timings-from-primaries-only) instead.

## Backups that hear from their primary, and a budget for hedges

The standby worked only while a pass took under 20 ms. A group takes 30 to 100 ms, and workers with few groups got no progress notices at all, so
nearly every pass ran twice. On a busy machine, 25 ms without a keepalive also started correction hedges, which made it busier. The
shard copies showed it: 1.45 to 1.6 MB per 40,000 buses, where 1.1 are needed.

| Option | Verdict |
|---|---|
| A fixed 250 ms of silence | A prototype saved 25% of the workers' time, but every failure costs 250 ms |
| A delay learned from the passes' durations | A failure then costs twice the load, just when there is no slack. Not built |
| The coordinator asks for a backup's pass when the primary is silent | Designed first. It adds keepalives to the busiest node. Not built |
| At most 10% of the feeders hedged | A failed worker of four has 25%, so it needs a failure detector beside it. Not built |
| **The primary lists the passes that it owes to its backups every 10 ms, and a needless hedge doubles the delay** | Chosen (`7f0e1e77`). It deletes the coordinators' progress relay |

The budget counts only hedges that proved needless, so a real failure or a slow machine never exhausts it. The delay halves in 30 snapshots, and is at most the resend interval.
A live primary is overtaken once it has taken twice as long as the backup's own passes. The corrections' rule for stragglers now counts workers instead of shards:
a worker's shards finish evenly over its time, so twice the median *shard* was just the normal end, and any imbalance started hedges.

Alternating runs of `75039bae` and `7f0e1e77` on four cores of a machine with a load of about 100, at a period of 2 s, under field conditions with a switch in every snapshot.

| Per snapshot | 40,000 buses: before | After | 80,000 in groups, TLS: before | After |
|---|---|---|---|---|
| Workers' CPU ms | 944, 925 | 702, 736 | 2,261 | 1,265 |
| All nodes' CPU ms | 1,828, 1,827 | 1,522, 1,633 | 3,617 | 2,540 |
| Workers to stores, kB | 3,710, 3,479 | 2,638, 2,636 | 7,249 | 4,672 |
| Workers to coordinators, kB | 3,210, 2,980 | 2,165, 2,166 | 336 | 322 |
| Workers' Pss, MB | 532, 506 | 464, 446 | 958 | 783 |
| Median wait from the fourth snapshot, ms | 517, 535 | 407, 465 | 892 | 602 |

With `benchmarks/latency.py --scale 0.5 --period-ms 1000 --snapshots 16 --pause-worker`, all snapshots were hits. The median waits were 215 and 135 ms before, and 168 and 126 after;
the longest 325 and 172 against 234 and 187. So the noise exceeds any cost. After needless hedges, a failure can cost up to 150 ms instead of 20.

The first notices named feeders. The simulator's seeds 1369 and 582 then lost zones or a frame, because a report of another plan or of fewer frames held back the backup. Notices now name a fingerprint of the pass's inputs.

The two mechanisms were not timed apart. The repeated passes had also hidden a bug: gateways did not tell the workers of tolerances that changed after an early frame, so such
a snapshot waited for the next retransmission. They now send the slices again.
