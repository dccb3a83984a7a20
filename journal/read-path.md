# The gateway's read path

## Problem

A gateway has no durable state, yet `latest` must never go back, an outcome must have the same bytes everywhere, and
1,000 readers must not delay the frames that arrive on the same process. The figures below are from
`benchmarks/reads.py` against the 40,000-bus demo, on 32 cores that compilers were saturating. Options without figures
were rejected by reasoning and never built.

## Decisions

**Which reads take a barrier.** `latest` always does, and so does every "undecided" 404: a reader that saw snapshot N on
one gateway would otherwise be told by a lagging one that N does not exist. A decided outcome is immutable and needs
none, so a gateway that is cut off from etcd still serves the outcomes that it knows. With the barrier, `latest` for one
feeder takes 4.4 ms (maximum of 200: 11.5 ms). The main job's reader avoids even that: `?wait_ms=` registers before the
commit, and the coordinator's notice completes it with no etcd request. Notices can be lost, so a gateway with waiting
readers also polls every 100 ms.

**Encode on demand, once.** Encoding each estimate when it commits would make every gateway fetch the whole network,
which a gateway that serves one area cannot afford at 4 million buses. Instead the caches share loads that are still
pending, so all readers that a commit wakes wait for one fetch and one encoding. The cache's own gain: 29 to 0.6 ms
(binary) and 46 to 2.5 ms (JSON) per additional reader.

**A subscription is a cursor, not a queue.** A queue per subscriber needs a bound, and at the bound it drops events or the
client. A cursor into the commit log that advances when the socket has drained holds one shared buffer, misses nothing,
and makes catching up and live delivery the same code.

**Futures instead of callbacks.** A filtered read is up to seven dependent steps, each of which can fail. `Future::then`
propagates the failure to one place that writes the problem document. C++20 coroutines would read better, but a cache
needs results that several readers await, which is most of the `Future` class anyway.

**Threads.** Reads get two compute threads, and histories one more with separate caches, out of at least four.

## Readers against the main job

1,000 subscribers with JSON values on two gateways (940 on feeders by Zipf's law, 50 on the whole network, 10 that never
read; 112 MB/s), alternating with none, nine snapshots each. The replayer's wait, median (maximum), in ms:

| Round | No subscribers | 1,000 subscribers |
|---|---|---|
| 1 | 342 (427) | 331 (439) |
| 2 | 272 (349) | 364 (479) |
| 3 | 256 (316) | 225 (361) |

All 54 snapshots were hits. The load average was 66 to 96, so the noise exceeds any effect; this does not show that the
cost is below 25 ms. Socket writes still run on the main thread. After these runs and the uncached reads the two
gateways had 480 and 395 MB resident; [gateway-memory-and-startup.md](gateway-memory-and-startup.md) has the cause.

## What is slow

A history opens one manifest and one shard per snapshot: 57 ms for 124 snapshots, which extrapolates to 0.8 s per hour.
Each manifest lists all feeders although one is needed. Selecting the feeder at the store, or storing a transposed
copy per feeder and hour, has not been tried.

## Mistakes

- The placeholder for a feeder without a shard was one shared stale result without zone IDs. Voltages were right, but its
  flows were refused. The loader now builds a complete stale shard, so no view has a special case.
- A zone's view returned exactly what the zone had stored. When a stale zone owned a border bus that a fresh neighbor's
  readings determined, the estimate said `stale` and the neighbor's view gave a value. The promise checker found it with
  two workers paused. Publishing the neighbor's value instead would keep more information, but a stale zone would then
  have values, and a read of one feeder would need its neighbors' shards. The neighbor's view now says `stale` too.
