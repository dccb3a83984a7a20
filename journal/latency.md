# From snapshot to reader

The goal is a p99 of 50 ms on the preset, and 100 ms with JSON or a switch in every snapshot. The
[baseline](baseline.md) had a median of 156 ms. In the [final runs](#final-runs) the median is
55 ms, and p99 is 77 ms with binary frames, 118 ms with JSON and 78 ms with switching. So **the binary and JSON goals are
missed**. Profiles showed that estimation was a small part of the CPU time: thread wakeups, small messages and redundant
bytes were larger, and several stages ran in sequence without need.

All runs use `benchmarks/latency.py` on idle 32-core VMs, in turn. A change's own gain is measured by removing only that
change from the finished code, not by adding it to the baseline. The host's speed drifts by about 10%, so differences
below 5 ms in the wait prove nothing; the affected stage is better evidence.

## Round 1

Period 400 ms, 11 snapshots per run. With all changes, the median wait was 78.4, 82.8 and 79.8 ms.

| Change | Median wait without it, ms | Affected figure | Without | With |
|---|---|---|---|---|
| `d633424` One task per feeder, not per zone | 85.9, 84.1, 85.6 | Workers' CPU ms | 331, 321, 336 | 285, 294, 287 |
| `24c1b85` [One twin writes](twins-or-hedging.md) | 93.7, 85.9, 82.6 | `shards`, ms | 20, 18, 18 | 13, 14, 15 |
| `86df308` Encoding during the commit | 88.9, 91.1, 82.4 | `delivery`, ms | 19, 21, 19 | 15, 15, 17 |
| `2da4ef4` Warm threads first, chained wakeups | 92.5, 90.4, 83.1 | `solve`, ms | 15, 13, 14 | 9, 9, 9 |
| `bdcca20` Frames decoded and sliced in batches | 88.6, 91.1, 83.0 | Gateways' CPU ms | 150, 151, 138 | 124, 130, 127 |

Asio's pool ran each border solve on another thread, and page faults took a quarter of that pool's time.

I expected batching to halve the `frames` stage. It gained at most 2 of 28 ms. The replayer's single thread was a
second bottleneck: it makes 436 requests, at 19 µs each in `sendmsg` alone.

## Round 2

Period 250 ms, at `4bd937c`, which also has a faster estimator and HTTP I/O threads. The baseline ran at 500 ms.

| Runs 1, 2, 3 | Snapshots per run | Median wait, ms | First snapshot, ms | Cluster's CPU ms |
|---|---|---|---|---|
| `baseline` | 7 | 141.1, 157.4, 160.0 | 223, 238, 348 | 1,493, 1,659, 1,714 |
| All changes | 334 | 58.2, 59.5, 66.2 | 120, 122, 128 | 723, 742, 807 |
| JSON both ways | 60 | 87.4, 88.4, 94.4 | 162, 150, 160 | 828, 824, 855 |
| A switch per snapshot | 60 | 60.7, 61.2, 61.3 | 121, 126, 126 | 812, 818, 799 |
| Without `4bf0335`, shard copies to gateways | 13 | 61.6, 65.0, 68.6 | 131, 132, 134 | 690, 766, 787 |
| Without `3ccc5a4`, first copies first | 13 | 54.8, 65.9, 62.2 | 122, 133, 127 | 671, 807, 748 |

With all changes p99 was 79, 93 and 166 ms, while the VM's CPUs waited 0.5, 6 and 28 s for the host. In run 3 two
snapshots missed the deadline of 187 ms; the longest took 275 ms. The CPU times include the idle load, of which the
baseline's longer period has about 100 ms more.

- Shard copies cut `delivery` from 12, 12, 11 to 3, 3, 3 ms.
- Sending first copies first cut `frames` from 21, 24, 23 to 17, 17, 19 ms, but `factors` grew from 6, 7, 6 to 10, 10,
  11 ms. I expected 13 ms, and **no gain in the wait is shown**. The second copies still occupy the main threads.

Not measured separately: packed readings (`8ce5675`), sensor prediction (`b15a120`), reused SQL statements (`3da3569`),
triggers without timers (`6dfc942`), the radix sort (`849b202`), parallel JSON columns (`5e7937d`), the phase of store
maintenance (`9177a68`), and proposing before the manifest is durable.

## Runs of 1,000 snapshots after round 2

One contiguous run each, in this order on one VM, at `3ebcd74` with a period of 250 ms. A wrapper passed as `--gridse`
saved the replayer's output and the nodes' logs.

| Figure | Binary | JSON both ways | A switch per snapshot |
|---|---|---|---|
| Hits within 187 ms | 1,000 | 995 | 1,000 |
| p50, p99 and maximum, ms | 61.2, 136.6, 154.0 | 104.1, 173.3, 286.8 | 62.8, 87.1, 127.5 |
| p50 of each 250 snapshots, ms | 59, 61, 59, 70 | 121, 111, 93, 98 | 63, 63, 64, 62 |
| Snapshots within 50 ms; within 100 ms | 0; 935 | 0; 403 | 0; 999 |
| Median `frames` and `delivery`, ms | 18, 4 | 26, 15 | 18, 4 |
| Cluster's CPU ms per snapshot | 767 | 928 | 836 |
| Time that the vCPUs waited for the host, s | 65 | 105 | 15, including a subsequent overload run |

- Host contention probably inflates the first two p99 values. The binary run's eight slowest snapshots are in its last
  quarter, the JSON run's are among its first 26, and the switching run does more work than the binary one with a lower
  p99. The vCPU wait is known only per run, so this is not proven.
- Contention does not explain the missed 50 ms: none of the 3,000 snapshots was that fast.
- The JSON misses are the snapshots with indices 0, 1, 14, 15 and 16, at 287, 239, 198, 223 and 189 ms.
- The [stall](ten-second-stall.md) of an earlier run did not recur. All 3,000 snapshots
  were published, and no node logged a warning.

## Round 3

A temporary trace of every message and task showed where the time went. Three results contradicted the list that round 2
had left:

- Cutting the stores' CPU time to a third ([the log](blob-engine.md#a-log-with-an-sqlite-index)) did not change the wait:
  62.0 ms, against 58.7, 59.7 and 61.5.
- Sending 16 frames per request halved `frames`, from 18 to 9 ms, but `factors` grew from 11 to 16.
- The workers' upward passes took 154 ms of thread time within 26 ms, a parallelism of 6 on 32 threads. The downward
  passes reached 5.

So the threads were not running in parallel. This VM's kernel is started with `sched_vcpu_pack=15`, and it behaves as if it
kept woken threads on few vCPUs while the machine is lightly loaded. Round 1's chained wakeups made that worse, because a
woken thread that waits for a CPU also delays all later ones. A test program with 50 tasks of 0.18 ms on 8 threads, three runs:

| Wakeups | Placement | Median, ms | 90th percentile, ms |
|---|---|---|---|
| Chained | The kernel's | 3.1, 3.2, 3.4 | 4.9, 4.2, 4.2 |
| Parallel | The kernel's | 1.8, 1.8, 1.8 | 2.8, 3.0, 2.9 |
| Chained | A CPU per thread | 1.7, 1.6, 1.7 | 1.7, 1.7, 1.7 |
| Parallel | A CPU per thread | 1.4, 1.4, 1.4 | 1.4, 1.5, 1.4 |

The cluster at `84a1d9e`, with one change switched at a time. Period 250 ms, 30 snapshots per run, with the trace compiled in.
The stages are means that include the cold first snapshot.

| Runs 1, 2, 3 | Median wait, ms | Affected figure | In this row | By default |
|---|---|---|---|---|
| `baseline`, 20 snapshots at 500 ms | 145.4, 158.7, 151.1 | Cluster's CPU ms | 1,571, 1,712, 1,612 | 520, 560, 542 |
| **Default** | 50.7, 54.9, 54.7 | | | |
| Without `04f962b`, parallel wakeups | 60.8, 58.5, 57.4 | `factors`, ms | 10.2, 9.1, 10.3 | 6.6, 7.7, 7.0 |
| Without `2596e37`, frames on the main thread | 54.4, 50.3, 51.4 | Gateways' CPU ms | 140, 130, 132 | 106, 116, 111 |
| Without `057fc0d`, input batches and largest shards first | 56.5, 51.2, 54.7 | Stores' CPU ms | 78, 73, 76 | 70, 75, 73 |
| With `--frames-per-request 16` (`72a64ff`) | 51.7, 51.4, 49.2 | Gateways' CPU ms | 94, 92, 90 | 106, 116, 111 |
| With `--pin-threads` (`2a11d65`) | 48.4, 45.3, 46.0 | `factors`, ms | 4.7, 4.9, 4.5 | 6.6, 7.7, 7.0 |
| With 128 requests in flight instead of 64 | 57.0, 52.9, 54.5 | `frames`, ms | 18.3, 17.1, 17.5 | 15.9, 15.9, 16.8 |
| With jemalloc's background thread and a decay of 30 s | 55.3, 50.7, 51.8 | Memory, MB | 1,116, 1,110, 1,114 | 866, 870, 878 |

- **Over `baseline`** the median is 2.8 times shorter and the CPU time is a third. That includes all earlier rounds and the
  estimator's own gains. About 75 ms of the baseline's CPU time is the idle load of its longer period.
- `2596e37` is a trade: it saves 23 ms of CPU time and costs 1.3 ms of `frames`. It stays, because large networks are limited by CPU.
- **No gain is shown for `057fc0d`.** It halves the input writes, from 96 to 39 messages and from 27 to 18 fsyncs.
- The last two rows were not adopted. Never purging gained 2 to 4 ms in two runs but took 1.55 GB, and huge pages as well
  gained 5 ms for 2.3 GB.
- `04f962b` first pinned each sleeping compute thread by default. In the cluster that gained nothing over parallel wakeups:
  55.4 and 53.3 ms against 53.9 and 55.5. The main threads were queuing behind each other too, and with a CPU for each
  the wait was 47.7 and 43.3 ms. That is now `--pin-threads`. It is off by default, because two clusters on one machine
  would choose the same CPUs. Its gain on other kernels is unknown.
- Allowing 16 passes at a time instead of 8 gained nothing: 55.5 and 53.3 ms.
- Not timed by themselves: the index of feeders by stream (`fa97198`), and the
  [smaller readings](compression.md#prediction-replaces-zstd), which save 4.3 MB of traffic per snapshot.
  [TLS](network-layer.md#tls-records) has its own measurement.

## Final runs

1,000 snapshots each at `732bb69`, the three kinds in turn. The period was 150 ms instead of 250, to fit nine runs into the time
available. That alone removes about 35 ms of idle load from each snapshot's CPU time. The vCPUs waited 17, 5 and 2 s for the
host in the three rounds, far less than after round 2, so **the lower p99 is not all a gain**: on a quiet host, the code before round
3 had medians of 58.7, 59.7 and 61.5 ms and p99 of 67, 80 and 79 ms over 150 snapshots.

| Runs 1, 2, 3 | Binary | JSON both ways | A switch per snapshot |
|---|---|---|---|
| Hits within 187 ms | 999, 999, 999 | 999, 993, 999 | 999, 999, 999 |
| p50, ms | 59.6, 54.6, 51.7 | 91.0, 88.4, 82.9 | 59.7, 56.5, 55.0 |
| p99, ms | 81.0, 76.5, 68.0 | 117.8, 172.9, 108.2 | 81.9, 78.4, 76.8 |
| First snapshot, ms | 235, 224, 227 | 281, 286, 289 | 223, 241, 231 |
| Cluster's CPU ms | 557, 506, 476 | 638, 626, 586 | 597, 577, 562 |
| Memory, MB | 1,076, 1,075, 1,083 | 1,178, 1,191, 1,201 | 1,571, 1,591, 1,562 |

- With switching the memory exceeds the goal of 1.5 GB. The gateways hold 735 MB instead of 412. I did not find out why;
  plans that stay cached for a fixed time, at nearly seven switches per second, are the suspect. In one run a gateway had 360 MB
  after 400 snapshots and 379 MB after 2,200. It is not the readers' plan cache: 48 instead of 256 MB changed nothing.
- The first snapshot takes about 100 ms longer than at a period of 250 ms. That fits a wait for the skip cutoff of its predecessor.
- The second JSON run's slowest snapshots spent 79 ms in `frames`, for an unknown reason.
- One run with `--pin-threads`, at `84a1d9e` and 250 ms, had 1,000 hits, p50 51.0 ms and p99 64.6 ms.

## What remains

- `frames`, 16 ms: one replayer thread makes 436 requests at about 49 µs each, and the gateways' main threads are as busy. With
  batches the workers become the limit.
- The upward passes take 158 ms of thread time for both twins, several times what the estimator needs offline. Cold caches
  and the allocator are the suspects; this VM has no hardware counters to tell.
- `solve`, 7 ms, is one thread with a flat profile. Decoding and aligning each factor on arrival would overlap it with `factors`.
- `shards`: with pinned threads the workers finish in 3 ms, and a store then needs 7 ms for two groups. It hashes, looks up,
  appends, syncs and indexes in sequence, and the three stores share one disk.
- Each slice is sent four times, from two gateways to two twins. Sending it twice would make a feeder wait for the second
  copies of its frames, so I did not build it.
- Idle etcd takes 0.3 cores. `GOMAXPROCS=2` saves about 10 ms per snapshot, which is not worth serializing etcd.

Three more binary runs of 1,000 snapshots, at `5c303a3` on another idle VM, gave a p50 of 53, 38 and 46 ms and a p99 of 85, 56
and 60 ms. They miss the goal too.

## The estimator of 0.2.0 against 0.1.0

The sections above are of 0.1.0 (`86ca8bd`). These are alternating runs on one idle VM with 32 vCPUs: 100 snapshots at a period of
250 ms, all of them hits within 1.5 s. 0.2.0 is `af90c84`. The field runs have a switch in every fifth snapshot.

| Runs 1, 2, 3 | 0.1.0, clean | 0.2.0, clean | 0.2.0, JSON | 0.2.0, field |
|---|---|---|---|---|
| p50, ms | 48.5, 53.0, 51.6 | 60.1, 67.5, 63.5 | 92.5, 96.3, 100.1 | 71.1, 71.0, 73.6 |
| p99, ms | 56.5, 66.3, 58.8 | 68.9, 82.4, 73.4 | 108.8, 114.3, 119.6 | 295.8, 307.3, 298.9 |
| First snapshot, ms | 122, 123, 122 | 168, 168, 166 | 216, 210, 227 | 320, 323, 319 |
| Cluster's CPU ms | 480, 531, 512 | 658, 725, 687 | 748, 754, 769 | 750, 758, 775 |
| Workers' CPU ms | 211, 227, 221 | 343, 370, 358 | 346, 347, 354 | 398, 400, 407 |
| Memory, MB | 922, 927, 963 | 1,149, 1,097, 1,099 | 1,227, 1,217, 1,211 | 1,213, 1,227, 1,223 |
| RMS error, pu | 9.35e-5 | 1.11e-4 | 1.11e-4 | 6.98e-4 |

The three slowest field snapshots of a run spend 218 to 220 ms in `factors`. The roofline below was estimated for 0.1.0, and not again.

| Stage, clean | 0.1.0, ms | 0.2.0, ms | Roofline, ms | Bound |
|---|---|---|---|---|
| `frames` | 16.0 | 17.8 | 4 | 218 sends of 19 µs from one client thread |
| `factors` | 6.4 | 9.6 | 1 | Two messages and the last feeder's pass; the others overlap the frames |
| `solve` | 5.5 | 9.4 | 2 | The elimination kernels on one core |
| `shards` | 12.7 | 14.9 | 4.5 | Back-substitution, SHA-256 of 1.2 MB at 1.5 GB/s, one write and fsync of 2.5 ms |
| `manifest` | 2.2 | 2.4 | 1 | One round trip and fsync |
| `commit` | 3.7 | 3.8 | 1 | Two round trips and one fsync |
| `delivery` | 2.4 | 2.4 | 1.5 | Copying and decoding 1.4 MB |

Warm `solve_ms` on one thread, in alternating runs with `fd51c17`:

| Input | 0.1.0 | 0.2.0 |
|---|---|---|
| Preset, clean | 53, 51, 48 | 105, 98, 167 |
| Preset, field | 345, 340, 354 | 127, 128, 171 |
| Dense, clean | 67, 69, 68 | 137, 140, 138 |
| Dense, 10% gross errors | 1,888, 1,871, 1,831 | 269, 269, 411 |
| Urban, clean | 83, 83, 85 | 165, 160, 226 |
| Sparse, clean | 36, 34, 34 | 82, 86, 137 |

The next figures do not alternate: those of 0.1.0 are its published medians, from other VMs.

| Case | 0.1.0 | 0.2.0, `e9cf942` |
|---|---|---|
| File to file, preset, 1 thread, s | 0.39 | 0.84, 0.82, 0.87 |
| The same with 32 threads | 0.21 | 0.31, 0.31, 0.35 |
| power-grid-model's time over gridse's, preset | 10.0 | 5.11, 4.66, 4.72 |
| The same with voltage sensors only at the sources (reduced) | 1.7 | 0.74, 0.51, 0.74 |
| RMS error, preset, reduced, pu | 3.7e-4 | 1.9e-3 |
| RMS error, dense, reduced, pu | 2.2e-4 | 1.2e-3 |
| RMS error, `simbench-hv1`, reduced, pu | 1.0e-3 | **3.8e-2** |
| Factors of 4 million buses, clean, MB | 5.7 | 37.9 |
| Their border solve, ms | 155 | **1,775** |
| With 1% of the streams missing | 1,400 | 1,985 |
| With 2% gross errors | 6,200 | 5,032 |

The causes of the larger errors and of the slower border solve were not investigated in these runs.

## Field conditions, with smaller blobs and standby backups

The goal is a p99 of 50 ms over 1,000 snapshots with switching. **It is missed.** One run of `26ba0bc` with `5e8eacf` and `ba8d5cc`, at a
period of 250 ms on a 32-core VM, had 1,000 hits:

| Snapshots | Count | p50, ms | p99, ms | Longest, ms |
|---|---|---|---|---|
| That waited for a newly dead stream, or began during such a wait. The first is among them | 44 | 289 | 310 | 310 |
| The others | 956 | 63.5 | 213.5 | 441 |

The vCPUs waited 62 s for the host in that run, and about 0.1 s in most short runs around it. That may explain the tail, but not the median. A run of 120 snapshots
with `--frames-per-request 16 --pin-threads` had 55.6 and 66.6 ms, with 6 s of such waiting.

| Stage | Ends at, ms | Roofline of the stage, ms | Bound |
|---|---|---|---|
| First copies of the frames | 16 | 4 | 218 sends of 19 µs from one client thread |
| Factors | 26 | 3 | The last feeder's pass and two messages; 130 ms of passes on 32 threads overlap the frames |
| Corrections | 38 | 2 | As before; the solve belongs to the estimator |
| Shards computed | 45 | 3 | About 80 ms on 32 threads |
| Shards durable | 50 | 2 | SHA-256 of 0.54 MB, and one write with fsync |
| Manifest and commit | 56 | 2 | Two fsyncs and three round trips |
| Reader | 63 | 1.5 | Copying and decoding 1.4 MB |

The times are from a message trace of the middle one of three runs of `dda7979`. The rooflines are estimates, and add up to 18 ms. No single gap
dominates: the largest are one HTTP request per frame, and the solve.

| Change, alternating runs 1, 2, 3 | Median wait without, ms | With | Cluster's CPU ms without | With |
|---|---|---|---|---|
| [Coded blobs](compression.md#decimal-readings-and-rounded-results) | 66.2, 68.7, 67.2 | 60.9, 63.3, 68.5 | 751, 773, 759 | 733, 742, 803 |
| [Standby backups](twins-or-hedging.md#standby-backups) | 60.9, 63.3, 68.5 | 59.0, 65.2, 63.2 | 733, 742, 803 | 609, 652, 635 |
| `--frames-per-request 16 --pin-threads` | 59.0, 65.2, 63.2 | 48.3, 53.5, 51.4 | 609, 652, 635 | 590, 608, 633 |
| Huge pages and no purging, in the replayer too | 59.0, 65.2, 63.2 | 55.9, 53.7, 56.4 | 609, 652, 635 | 581, 566, 587 |
| Huge pages in four arenas per node, on another VM | 66.7, 62.7, 66.2 | 62.3, 56.7, 67.4 | 665, 636, 671 | 625, 581, 658 |

The last row was added in `ba8d5cc` and removed in `f25d23c`. It took 1,230 MB instead of 1,020, and 1,570 MB after the long run. A page
fault may also wait for the kernel's compaction, and that run cannot tell this from the host's delays.

**The first snapshot is mostly not cold.** On clean input it took 161, 162 and 170 ms against a median of 53 to 55. But its shards were computed after
58, 52 and 60 ms, against 39 to 40. It then waited until 143 ms for the skip of its empty predecessor, whose cutoff only a short period puts after the next
snapshot's time. Under field conditions it also waits for the streams that are dead from the start. What is cold is 12 to 20 ms of computation, and
the response, which was encoded only after the commit. `5e8eacf` fixes the latter; its gain was not timed, and neither was the first snapshot at a period of 2 s.

**CPU time outside the estimator.** With groups, at 160,000 buses on a loaded machine, each 40,000 buses cost the two gateways 120 ms and the three stores 35 ms.
They moved 5.7 MB between the nodes, and a store kept 0.79 MB. Consensus is idle load, and does not grow with the network. The gateways' profile is flat: about 30% for
decoding, hashing and slicing frames, 23% in the kernel, 15% for shards and the response, and 10% for alarms. Both gateways do all of it.
