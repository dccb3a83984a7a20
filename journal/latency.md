# From snapshot to reader

The goal is a p99 of 50 ms on the preset, and 100 ms with JSON or a switch in every snapshot. The
[baseline](baseline.md) had a median of 156 ms. The median is now 60 ms and p99 is 93 ms, so **the 50 ms are missed**.
The JSON and switching runs are too short to give a p99. Profiles showed that estimation was a small part of the CPU
time: thread wakeups, small messages and redundant bytes were larger, and several stages ran in sequence without need.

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

## What remains

- `frames` and `factors`: the replayer's thread and the gateways' main threads are 70 to 90% busy, while a worker uses two
  of its eight threads. No function dominates, so the next step is fewer requests and messages: several streams per
  request, or slices that bypass the main thread.
- `shards`: a store hashes, inserts and fsyncs one group at a time. Hashing on receipt would overlap them.
- CPU time: compression and checkpoints are 45% of a store's. Idle etcd takes 0.29 cores; `GOMAXPROCS` of 2 and 1 gave
  0.25 and 0.20 in one run each, which was not worth serializing etcd.
