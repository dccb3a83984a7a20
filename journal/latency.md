# From snapshot to reader

The goal is a p99 of 50 ms on the preset, and 100 ms with JSON or a switch in every snapshot. The
[baseline](baseline.md) had a median of 156 ms. In [runs of 1,000 snapshots](#runs-of-1000-snapshots) the median is
61 ms, and p99 is 137 ms with binary frames, 173 ms with JSON and 87 ms with switching. So **the binary and JSON goals are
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

## Runs of 1,000 snapshots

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
- The [cluster-wide stall](many-readers.md) of an earlier run did not recur, and remains unexplained. All 3,000 snapshots
  were published, and no node logged a warning.

## What remains

- `frames` and `factors`: the replayer's thread and the gateways' main threads are 70 to 90% busy, while a worker uses two
  of its eight threads. No function dominates, so the next step is fewer requests and messages: several streams per
  request, or slices that bypass the main thread.
- `shards`: a store hashes, inserts and fsyncs one group at a time. Hashing on receipt would overlap them.
- CPU time: compression and checkpoints are 45% of a store's. Idle etcd takes 0.29 cores; `GOMAXPROCS` of 2 and 1 gave
  0.25 and 0.20 in one run each, which was not worth serializing etcd.
