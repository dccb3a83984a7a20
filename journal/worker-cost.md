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
