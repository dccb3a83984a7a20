# The cost of an idle etcd, and of the stores

## The problem

At 40,000 buses and a period of 2 s, etcd took 950 ms of CPU time per snapshot on an idle VM, half of the cluster's. It handles about 90 requests in that time.

## Where it goes

The same three members took only 300 ms on busy cores, and 125 ms without any request. So the cost is waking an idle core, about 60 µs for each of 15,000 wakeups, and the figure to reduce is the number of wakeups,
which does not depend on the load. A heartbeat passes a ticker, the Raft loop, a stream writer and back. Go wakes a spare thread at each hand-over, and its monitor thread then polls every 20 µs for a while.

Three members without requests, per 2 s, in one run of 10 s on busy cores. Wakeups are the timeslices of `/proc/PID/task/*/schedstat`.

| Heartbeat, ms | `GOMAXPROCS` | Timer slack | Wakeups | CPU ms |
|---|---|---|---|---|
| 10 | 4 | 50 µs | 12,232 | 125 |
| 10 | 1 | 50 µs | 10,530 | 112 |
| 20 | 4 | 50 µs | 8,132 | 89 |
| 20 | 1 | 50 µs | 5,499 | 71 |
| 20 | 1 | 200 µs | 4,202 | 60 |
| 20 | 2 | 1 ms | 3,924 | 67 |
| **20** | **1** | **1 ms** | **2,376** | **52** |
| 100, with elections of 1 s | 1 | 50 µs | 2,157 | 26 |

The floor at 20 ms is about 700: one tick per member, and one receive per message. etcd refuses fewer than five heartbeats per election timeout. A cluster gets one more Go thread per 50 nodes; that number is a guess.

| Also tried | Result |
|---|---|
| `GOGC=400` | Nothing: 89 against 88 ms with 30 requests |
| `--backend-batch-interval=1s` | 79 against 88 ms. Removed again: the database on disk is then up to 1 s old, and both the scrub of a running member and the report of a loss read it |
| Poll the followers' status once a second | Not built. It would save 16 requests, about 20 ms, and delay every decision of a supervisor |

## What it costs

The fear was that a thread in `fsync` would hold the only processor until the slower monitor takes it back, and that coarser ticks would split more votes. A write took 2.2 ms against 2.0. The leader was paused 100 times per row, on loopback; ms until the next write:

| Setting | Median | p90 | Longest |
|---|---|---|---|
| Before | 131 | 170 | 191 |
| **Chosen** | 120 | 162 | 185 |
| Five other variants with 20 ms | 115 to 126 | 151 to 177 | 182 to 357 |

At least seven of those 600 elections at 20 ms took over 250 ms, and two over 300. That none of the 100 at 10 ms did is too few to show a difference.

## In the cluster

40,000 buses with TLS on four busy cores, before and after alternately, per snapshot. An idle machine was not measured.

| | Before | After |
|---|---|---|
| etcd, wakeups | 14,317; 15,831; 16,203 | 3,479; 3,667; 3,592 |
| etcd, CPU ms | 300; 290; 337 | 197; 203; 215 |
| Stores, CPU ms | 163; 140; 170 | 149; 145; 152 |
| Stores, wakeups | 1,937; 1,817; 2,077 | 1,836; 1,756; 1,853 |
| Supervisors, CPU ms | 39; 37; 38 | 35; 37; 39 |

Three quarters of etcd's rest are requests, at about 1.7 ms each through its JSON gateway: 37 from the supervisors, and 38 from the coordinators, which poll the heads, the layouts, the membership and the hints separately every 500 ms. One transaction for those four is the next step.

## The stores

Their profile is flat: SQLite 17%, `fdatasync` and writes 13%, TLS and digests 15%, allocation and protobuf 16%. The bytes themselves should take about 12 ms, by their unit costs; the rest is per blob, so fewer and larger blobs would gain most.

Maintenance now sleeps until the idle phase in place of polling every 50 ms, and the supervisors read their TLS files once a second in place of ten times. Neither gain exceeds the spread of the runs above.

Those runs also had a repair that did not ask the disk for a blob that the store had just written (`7574a09f`, removed by the next commit of this page). I expected a quarter, and the stores gained at most 5%.
It was also wrong. I had reasoned that every loss causes a scan. But in simulator seed 4703 a scan missed a lost blob, and a peer listed it among its recent writes just afterwards, when the store believed that it had it.
Forgetting the writes at each loss would fix that, but is not worth a second record of what a disk holds.

## The stores' memory peak

`gridse up` and an activation sent a model to each store as one message, from both coordinators, and a store holds a request several times. Writes now go in parts of 8 MB, one after another.
At 400,000 buses the three stores peaked at 791, 974 and 898 MB, and now at 171, 168 and 158 MB. The coordinators and `up` itself still reach 990 MB while they parse the network file.
