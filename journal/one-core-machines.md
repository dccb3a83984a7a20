# One-core machines

**The questions,** which one machine of 32 cores cannot answer, because there no role shares its core with its own threads and no message crosses a network:
where does the time go on one-core machines once failed streams are declared, so that the input cutoff no longer sets the median?
And do 4 million buses then hold on them, past the first calibration, with held meters and failing machines?

## Method

The machines are VMs of one core and 4 GB, 2 ms apart, whose speeds differ by up to a factor of 2. Their network is a tunnel on that same core, which costs about 25 ms per MB and 0.1 ms per message.
One in ten lost over 4% of its time to its host, and the worst 39%. The layout is the default of `gridse init`, with TLS. Each replayer has a machine of its own and 100,000 buses.
Each row is one run. [Where the time goes](where-the-time-goes.md#method) explains the tables. Tracing takes about a quarter of a main thread's time, so traced runs are slower.

    gridse replay --preset cuvara --scale SCALE --conditions field --switch-every 1 --switch-events EVENTS --frames-per-request 16 --part INDEX/COUNT [--declare-failed-streams]

**The limit, counted again.** The earlier 142 ms of CPU time per 40,000 buses has 120 for an estimator without hypotheses. With them a pass now takes 143, and the alarms' examinations take about 32 on one gateway, so it is **197 ms**.
That is a sum of measured unit costs with each piece of work done once, not a bound of physics. Over the cores, plus 20 ms of serial steps, it gives 26 ms at 40,000 buses on 32 cores, 82 at 400,000, and 75 for a million on 90 cores.
At 4 million on 450 it is 64, plus 120 for the [tree's arithmetic](tree-arithmetic.md).

## A million buses on 90 machines

Two events per snapshot, and failed streams declared. That declaration changes the workload, and is no gain of the product. The cells are half, 90% and the last of the nodes, in ms.

| Phase | `9549eddd` | Time of the first 90% | `7670b153` | Time of the first 90% | The last node's excess, ms |
|---|---|---|---|---|---|
| Ingest | 286, 389, 427 | Run queue 60%, messages 20%, computing 18% | 188, 283, 356 | Run queue 57%, messages 22%, computing 20% | Run queue 118, computing 30 |
| Upward pass | 393, 705, 785 | Waiting for slices 40%, computing 32% | 260, 334, 509 | Waiting for slices 40%, computing 34% | Run queue 56, a timer 52 |
| Reduction | 475, 579, 599 | Waiting 57%, run queue 27% | 340, 391, 437 | Waiting 61%, run queue 25% | Reports 28, run queue 27 |
| Root solve | 597, 617, 617 | Waiting for the regions 90% | 393, 417, 417 | Waiting for the regions 83% | Reports 12 |
| Corrections | 686, 739, 762 | Waiting 64%, run queue 13% | 459, 497, 525 | Waiting 69%, computing 8% | Shards 13, run queue 10 |
| Downward pass and storing | 715, 753, 791 | Waiting for corrections 70%, computing 15%, disks 4% | 505, 535, 577 | Waiting for corrections 66%, computing 15%, disks 9% | Run queue 33 |
| Certificates | 760, 780, 788 | Waiting for shards 40%, run queue 22% | 575, 586, 587 | Waiting for shards 49%, run queue 13% | Shards 14; a machine 1.2 times as slow |
| Commit | 793, 793, 793 | Waiting for the regions 75%, etcd 12% | 586, 602, 602 | Waiting for the regions 81%, etcd 5% | Reports 5 |
| Reader | 1,022, 1,052, 1,063 | | 642, 655, 655 | | |
| Hits; median wait | 24 of 25; 1,065 | | 18 of 18; **659** | | |

That is 8.8 times the limit, and the goal of 300 ms is missed. The first columns show two things that one machine had hidden:

- **Readers waited 230 ms after the commit.** [A gateway deferred large reads](bugs/large-reads-wait-for-half-a-period.md) until half of the period. That step now takes about 50 ms, which is this fix's own gain.
- **A gateway's ingest is mostly the run queue:** its own tasks, its area node and the tunnel share one core.

| Other layouts at `7670b153` | Ingest | Root solve | Commit | Median wait |
|---|---|---|---|---|
| 58 area nodes, on the workers' hosts | 157, 212, 235 | 398 | 614 | 691 |
| 26 gateways, 12 stores, and 12 area nodes on the stores' hosts | 98, 136, 164 | 380 | 636 | 609 |

Each moves the run queue to another phase: the passes in the first, and the certificates in the second. The differences are within the noise of one run, so the default stayed.

## 4 million buses on 450 machines

Eight events per snapshot; 100 gateways and area nodes, 90 stores and 253 workers. From the 31st snapshot of a long run on, all processes of one machine were killed or paused for 5 s every 10 s. One fault in seven hit an etcd member, and one in seven a coordinator.

| Commit | Run | Hits | Median wait, ms |
|---|---|---|---|
| `cbdd1eb1` | Traced, declared failures, from a cold start | 20 of 24: all but the first four | 1,312 |
| `cbdd1eb1` | Traced, undeclared, four faults | 33 of 36 | 1,133 |
| `68bd7e04` | Ten minutes planned | About 95 of the first 111, and then **none** | |
| `116f53ba` | The same, with a longer election timeout | 106 of the first 107 in the one part that I read, and then **none** | |
| `38069c81` | The same, without hints for proposals; 53 faults | **265 of 300**; 265 of the first 278, and then none | 1,055 |
| `38069c81` | The same with `--conditions field,held` | **286 of 300**; 143 of the first 150 | 1,131 |

Each long run without held meters ended when [etcd collapsed](bugs/etcd-collapses-at-four-million.md): the first two after 3.6 minutes, and the third after 9.3. The first 150 snapshots of the third had 138 hits, against a goal of 148.
Its other misses were the first snapshot, seven in 16 s around a pause of an etcd member (they began 5 s before it), and five single ones. The calibration took the RMS error from 7.3e-4 to 4.1e-4 pu.
The largest error was 1.02 pu. I did not examine it; a switching that an outage of etcd delayed would cause that, and is then named by `too_late_for`. These hit rates use the replayer's [excuse for buses of other regions](bugs/part-misses-foreign-bus.md).

The run with held meters skipped seven snapshots, had six late ones and once withheld a bus. Its RMS error was 1.7e-3 pu, and etcd did not collapse.

**The promise checker** observed the third run. Six observers of whole areas passed. The two that solve one substation each passed every covered check but **`standard_deviations`**, which 20 of 54 and 5 of 55 comparisons violated.
The relative sigma of 1 to 2,369 buses differed from the reference's by 0.6 to 39, where the limit is 0.1 or 0.02. All but one of the ten printed differences are positive. A small cluster later showed the same, and there [the checker was wrong](bugs/observer-trusts-area-weights.md).
No older commit was compared, and the records are gone. The observers of the run with held meters had no verdict yet when the machines were stopped.

With [throttled clients of etcd](etcd-load.md#on-many-machines), a fifth run had 333 hits of 340.

The second run, at 6.2 times the limit:

| Phase | Nodes | Half | 90% | Last | Time of the first 90% | The last node's excess, ms |
|---|---|---|---|---|---|---|
| Ingest | 100 | 178 | 248 | 466 | Run queue 59%, messages 22%, computing 16% | Run queue 245; the same machine in 12 of 36 snapshots |
| Upward pass | 253 | 239 | 345 | 935 | Waiting for slices 39%, computing 34%, run queue 11%, messages 8% | A backup's timer 505, computing 91 |
| Reduction | 100 | 345 | 461 | 634 | Waiting 60%, run queue 24%, messages 9% | Reports 103, run queue 100: it hosts a top region |
| Root solve | 2 | 643 | 693 | 693 | Waiting for the regions 81%, messages 8% | 7 |
| Corrections | 100 | 808 | 876 | 962 | Waiting 78%, messages 6%, run queue 6% | Run queue 58, reports 53 |
| Downward pass and storing | 253 | 844 | 926 | 997 | Waiting for corrections 86%, computing 5%, disks 4% | 7 |
| Certificates | 100 | 870 | 938 | 978 | Waiting 55%, run queue 18%, messages 15% | Reports 14 |
| Commit | 2 | 1,013 | 1,032 | 1,032 | Waiting for the regions 59%, etcd 19%, messages 13% | 3 |
| Reader | 40 | 1,068 | 1,093 | 1,133 | | |

In each 100 ms of the period, the nodes used this percentage of the cores: 19, 43, 26, 7, 4, 4, 12, 16, 12, 7, 13, and then about 5. The input cutoff had moved to about 500 ms, so undeclared failures cost no more than declared ones.

## One machine of 32 cores

Three alternating runs on an otherwise idle VM, untraced, with undeclared failures. The host disturbed the old commit's runs more.

| | `f6a69a79` | `68bd7e04` | Goal |
|---|---|---|---|
| One thread, 40,000 buses, ms | 180, 175, 272 | 145, 142, 143 | 90 |
| The same at 400,000 | 2,142, 2,575, 2,580 | 2,152, 2,016, 1,538 | |
| Median wait at 40,000 buses, ms | 88, 89, 100 | 84, 85, 82 | 48 |
| The same at 400,000 | 488, 484, 354 | 336, 440, 373 | 130 |
| Of its 11 snapshots without a newly failed stream | 397, 391, 343 | 315, 273, 348 | |
| CPU ms per 40,000 buses, at 400,000 | 760, 825, 743 | 680, 651, 695 | 260 |
| Memory per 40,000 buses, MB | 523, 532, 514 | 498, 503, 497 | 200 |

Every snapshot was a hit, and the RMS errors are equal. At 400,000 buses the ranges of one thread and of the wait overlap, so they show no gain. The first complete version was not timed again.

Single runs of `0d0312ff`:

| Buses | Stream failures | Hits | Wait: median; longest, ms |
|---|---|---|---|
| 40,000 | Declared | 16 of 16 | 77; 100 |
| 400,000, traced | Declared | 16 of 16 | 284; 355 |
| 1 million | Declared | 16 of 16 | 523; 739 |
| 1 million, with held meters | Undeclared | 30 of 30 | 980; 1,350 |
| 1.6 million | Undeclared | 14 of 14 | 1,074; 1,083 |
| 2 million | Undeclared | 13 of 14, all but the first | 1,097; a skip |

The last node's end of each phase at 400,000 buses, in ms. The first row is one run of `9549eddd` with undeclared failures, as the median of 11 snapshots of which most had no new one.

| | Ingest | Upward pass | Reduction | Root solve | Corrections | Downward pass | Commit | Reader |
|---|---|---|---|---|---|---|---|---|
| Before | 162 | 207 | 226 | 231 | 261 | 317 | 339 | 380 |
| After | 104 | 145 | 160 | 169 | 190 | 234 | 249 | 284 |

The ingest is still the longest phase, and 58% of it is the gateways' main threads.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| The estimator's instruction count | [11,300 per bus](lean-zones.md#what-stands-in-the-way) before the hypotheses, where 90 ms allow 13,000 in all. Both profiles are flat, and [a third of the table's time](table-layout.md) needs fewer hypotheses or one smoother for both |
| Workers in a cluster | 370 ms per area, of which [three quarters are the estimator's](worker-cost.md), and 90% of their memory |
| Both gateways do the whole ingest | 172 ms per area, and [no computation above 13%](gateway-cost.md). On one core, a gateway with two or three areas needs 180 to 350 ms until its last slice |
| The top of the tree | At 4 million buses half of the areas have reduced at 345 ms and have their corrections at 808, with under a tenth of the cores busy. [The top regions' arithmetic](tree-coordination.md#what-stands-in-the-way) shares a core with a gateway |
| etcd on one core | It [collapses](bugs/etcd-collapses-at-four-million.md) under any burst. Its leader was 65% busy at 4 million buses. Each area's alarms still cost up to three transactions per snapshot |
| Three delayed snapshots per undeclared failure | [Fewer would lose punctual frames](silent-streams.md#shorter-waits-for-a-failed-stream) |
