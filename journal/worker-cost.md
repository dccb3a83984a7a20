# Why a worker costs more than the offline estimator

## Problem

Workers took [487 to 574 ms](whole-cluster-cost.md) per 40,000 buses and snapshot, and the offline estimator 193. They held 370 MB. The suspects were repeated passes, calibration, the allocator, wakeups and copies.

## The answer

Unless a row says otherwise, figures are per 40,000 buses and snapshot, under field conditions with a switch in every snapshot. "Idle machine" is the VM of that page, with 32 vCPUs.

| Cause | ms | Evidence |
|---|---|---|
| The estimator alone | 193 | |
| All cores run it at once, presumably on shared hyperthreads and memory channels | 80 | On the idle machine, a snapshot of `gridse estimate --threads 1` takes 358 ms with its I/O, and 510 ms in 32 simultaneous processes: 1.42 times |
| The replayed snapshots have more hypotheses | 30 | Three functions of the screening took 48 ms against 15 offline, where the others took 1.3 to 1.6 times as long. Dead streams and unlearned tolerances are the likely reasons |
| The main thread | 60 in groups, 140 without | Sockets, TLS, protobuf and freeing the passes. No function has a tenth |
| Decoding slices, coding shards and factors | 15 to 20 | |
| Repeated passes; calibration | 0 | The bytes of factors and shards are those of one pass. No round ran |
| Not attributed | About 80 | Caches that are cold after 2 s are the likely rest |

In groups, 94% of the compute threads' samples and 80% of the worker's are inside the estimator. **So the data path cannot remove the factor of 2.5**, and a goal of 260 ms for all roles needs an estimator of under 50 ms.

## The allocator is not the cause

One run each on the idle machine at `d9b74d57`, 400,000 buses with TLS, for the whole network.

| `MALLOC_CONF` | Workers' CPU ms | All nodes | In the kernel | Page faults | Pss, MB |
|---|---|---|---|---|---|
| Eight arenas | 4,682 | 8,241 | 1,172 | 95,369 | 6,529 |
| Huge pages | 4,623 | 8,173 | 1,122 | 58,870 | 7,438 |
| Huge pages, two arenas | 4,625 | 8,111 | 858 | 37,400 | 6,441 |
| Two arenas, a decay of 30 s | 4,557 | 8,243 | 835 | 36,520 | 6,402 |
| All three, and a thread cache up to 512 kB | 4,521 | 8,082 | 725 | 8,678 | 7,217 |

I expected a tenth from huge pages, as offline. Nodes now have one arena per 16 cores, for the faults and the memory alone.

## Memory

A heap profile of a worker had 207 MB: 25 in a second copy of each group's plan, about 100 in compiled feeders of which it was the backup for half, and 40 in one snapshot's passes.
A calibration or a kept cause compiled the whole group again, beside the uncalibrated one, and so did each later switch in it.

| Change | Own gain |
|---|---|
| A group is a view of its feeders' plans. Compiled feeders are shared by equal plans, so only a changed one is compiled | Workers' Pss from 775 to 612 MB at 80,000 buses, on four busy cores; the first run had heap profiling on |
| A backup holds only the plan, and compiles in the task of its pass. It frees the result after 10 s | 2,867 to 2,293 MB at 400,000 buses, and 360 to 316 at 40,000, on the idle machine |

The second has a price in a failure. Compiling takes about 15% of a cold pass. All nodes of one of three hosts were paused for 1.5 s, 20 ms into a snapshot; every snapshot was a hit:

| Wait of that snapshot, ms | Normal | Compiled backups | Lazy backups |
|---|---|---|---|
| 40,000 buses, each host once | 92 | 166, 205, 160 | 327, 138, 279 |
| 400,000 buses | 400 | 420 | 460 |

The two longest probably include an election of etcd, which takes [120 to 350 ms](idle-cost.md), but the runs did not record the leader. A backup that has just run also keeps its memory for 10 s.

## Smaller changes

They were measured together, on four busy cores at 40,000 buses: workers from 558 to 504 ms, stores from 187 to 162, and etcd unchanged at 370. On the idle machine only the stores' gain shows, from 104 to 128 ms down to 89 to 94.

| Change | What it removes |
|---|---|
| Assigned plans and routes are looked up every 2.5 s, not at each heartbeat or notice | 6 ms per worker and 2 per gateway, by the profile |
| A worker's writes wait for its last pass, or 20 ms | Fsyncs, and 1 ms of linger after the last shard |
| The longest pass starts first, unless the worker is overloaded | Nothing that I could measure |
| The request for a silent stream's feeders names no sources | 17 requests per snapshot for slices that were in flight |

## Where it stands

At `cd7d7875` on the idle machine, with and without lazy backups. Other changes to the estimator and the gateways are included.

| | Before | Now | Goal | What stands in the way |
|---|---|---|---|---|
| CPU ms per 40,000 of 400,000 buses | 851 | 863, 881, 885; 1,017 with a busy host | 260 | Workers 500, gateways 225 (alarms a third, ingest a sixth) |
| CPU ms at 40,000 buses | 1,381 | 1,253 and 1,302 | 1,000 | 600 ms that a network of 8,000 buses costs too |
| Memory, MB | 652 | 487 | 200 | Workers 229, gateways 174. By the heap profile, a primary alone needs about 170 |
| Traffic; stored per copy, MB | 12.2; 0.81 | 12.2; 0.80 | 9; 0.5 | Clients have 5.4 MB. Storage needs [prediction between snapshots](data-path.md#not-done) |
| Wait at 40,000 buses, p50 | 99 | 87 | 40, as p99 | See below |
| After the input cutoff: 40,000; 400,000 buses | 85; 350 | 41; 87 to 133, to the reader | 100, to the commit | |

The critical path at 40,000 buses, from a trace at `d9b74d57`: the last slice leaves at 21 ms, the last factor at 39, the solve runs on one thread from 41 to 53, the last shard is durable at 74, and the commit is known at 83.
The largest feeder's two passes and the solve alone exceed 40 ms, so that goal needs them on several threads.

The fixed cost is wakeups. Each etcd request costs its three members 2.2 ms for a status, 2.6 for a read and 4.2 for a write, over 120 ms without any. Per snapshot, the supervisors send 36 and the coordinators 38.
The nodes exchange about 870 heartbeats and clock probes. Halving their rate should save 80 ms, and one transaction for a coordinator's four polls 60. Neither is built: the first slows every recovery, and together they do not reach the goal.

## A second round, for 0.5.0

The goals were workers at 1.15 times the offline estimator, and stores at 20 ms per 40,000 buses. **Both are missed, and on one machine no gain in CPU time is shown.**
All local figures are from four cores of a machine with a load of 15 to 70, with three workers, TLS, field conditions and a switch in every snapshot.

### Profile at `9549eddd`

80,000 buses, CPU ms per snapshot. A trace was on, which itself takes about 30 ms of the workers' main threads and 36 of the stores'.

| Part | ms |
|---|---|
| The estimator, with the passes that backups repeated in a third of the snapshots | 759 |
| Of that: new elimination orders; page faults | 23; 21 |
| Decoding slices; coding shards; compiling | 12; 15; 9 |
| Workers' main threads | 164 |
| Of that: sending; freeing passes; returning pages; searching the plans for kept causes | 34; 9; 9; 5 |
| Stores' main threads; their disk threads | 132; 76 |

So three quarters are inside the estimator, which runs slower than offline because all cores run it at once, on cold caches. The offline estimator on one of the same cores took 196 to 286 ms per 40,000 buses, and workers took 425.
A small message costs 0.1 to 0.25 ms, mostly for the wakeup, and no function has a tenth of it. A store's group commit costs about 1 ms, half of it in `fdatasync`.

A worker's heap at its peak, in MB per 40,000 buses as a primary: passes 105, compiled feeders 69, elimination orders 51, plans 16, and the plans of a backup 16. All but the last are the estimator's structures.

### Changes

| Change | Own effect |
|---|---|
| Estimation runs 6 steps of niceness down on every host. It was 0 on loopback, where main threads waited 20 to 30 ms for a core, and [14 elsewhere](bugs/other-programs-starve-workers.md) | Two alternating pairs: a worker's first snapshot took 317 to 491 ms of CPU time against 553 to 942, and later ones 270. The longest wait was 550 and 526 ms against 702 and 1,021. The median did not change |
| A worker keeps its warm-up passes until the first snapshot, which reuses their pages | Not shown alone: the repeated passes hid it. It was on in both sides of the row above |
| jemalloc returns free pages after 30 s instead of 10 | One pair, a minute after the start: 2,420 faults per snapshot against 8,225. Workers' Pss 616 against 612 MB, and all processes' 1,669 against 1,616. After half a minute, the garbage of the start still added 8% |
| The feeders of a group run in parallel while cores are idle (`fork_and_join`) | **Not measured**, because the cores were never idle. 8,000 buses in two groups had 99, 106 and 108 ms against 95, 98 and 115 |
| A repeated pass computes only the feeders whose readings changed | By count, in `GroupPassesTest`. A group has about 20 feeders |
| The standby delay ends at three quarters of the input cutoff, not at 380 ms | Every later pass had run on both twins, the speculative ones included |
| A backup expects its own passes to take as long as in the last snapshot | An idle backup had overtaken a live primary after 20 ms |
| A slow worker's corrections are hedged after four times the median, not twice, and at most 150 ms later than before | On 90 machines, about six workers per snapshot had repeated a pass for such a hedge. A live worker that cannot write is replaced that much later |
| Shard copies go only to the area's gateways, and after the writes | 37 to 26 MB per snapshot at a million buses |
| Kept causes are searched in sorted IDs | The 5 ms above, which delayed the first slice. It costs 1.3 MB per 40,000 buses |

The first snapshots were slow mostly because **backups repeated them**: a cold pass costs two or three warm ones, and the hedge delays have not adapted yet.

| 96,000 buses, runs 1, 2, 3 | `9549eddd` | With all but the backup's expectation |
|---|---|---|
| Workers' CPU ms | 1,012; 1,053; 1,003 | 1,017; 1,042; 1,055 |
| Stores' CPU ms | 155; 170; 165 | 162; 174; 182 |
| Workers' Pss, MB | 780; 778; 698 | 742; 790; 771 |
| Median wait, ms | 503; 541; 549 | 555; 477; 540 |

The machine's load was about 60 then, and silent main threads started hedges in both versions. The stores' rise may be real, because shards now linger 10 ms instead of 20.
At a million buses on 90 one-core machines, the workers went from 11,401 to 8,524 ms, and the first snapshot from a skip to a hit at 946 ms. That is one run each, and includes the estimator's own gains.

### Failed, or not built

| Idea | Result |
|---|---|
| `lg_extent_max_active_fit:63`, so that slabs split the freed extents | 7,997 faults against 6,091. The decay was the cause, not fragmentation |
| `SCHED_BATCH` and a slice of 10 ms for compute threads | No gain in one pair: 407 against 406 ms |
| Input writes that linger 60 ms, for a third of the fsyncs | Overloaded stores then published nothing in `CapacityTest`. I did not find out why |
| Assume a slow first snapshot in the standby | A stalled worker then cost that snapshot 511 ms. The warm-up's duration is used instead |
| Backups that hold their plans encoded | Not built: about 7 MB per 40,000 buses, or 23 once calibrated |
| Start a group's feeders as their streams arrive, from a learned map of streams | Not built. On one core a worker idles through the first half of the ingest, so I expect 30 to 60 ms there |
| Concurrent fsyncs in a store | Not built: the last shards wait for one earlier fsync, about 3 ms |
| Fewer etcd requests | Not tried. etcd still takes about 360 ms per snapshot |
