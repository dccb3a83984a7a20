# Twins that always run, or hedging after a delay

Each feeder has two workers. At first both did everything: the upward pass, the write of the inputs, the downward pass and
the write of the shard. Workers and stores were the two largest users of CPU time, and half of that work was redundant.
The alternative is to start the second copy only when the first is late.

## Designs

| Design | Upward pass | Downward pass and writes | Code |
|---|---|---|---|
| Always | both twins | both twins | before `24c1b85` |
| Mixed | both twins | the primary; the backup too if no shard arrives within 30 ms of the solve or 10 ms of the last shard | `24c1b85`, current |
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
