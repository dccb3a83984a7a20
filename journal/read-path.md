# The gateway's read path

## Problem

A gateway has no durable state, yet `latest` must never go back, an outcome must have the same bytes everywhere, and
1,000 readers must not delay the frames that arrive on the same process. The figures below are from an
early benchmark against the 40,000-bus demo, on 32 cores that compilers were saturating. Options without figures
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

**Threads.** Live reads get half of the compute threads, and bulk reads a quarter with separate caches.
[many-readers.md](many-readers.md) and [history.md](history.md) have the later measurements.

## Mistakes

- The placeholder for a feeder without a shard was one shared stale result without zone IDs. Voltages were right, but its
  flows were refused. The loader now builds a complete stale shard, so no view has a special case.
- A zone's view returned exactly what the zone had stored. When a stale zone owned a border bus that a fresh neighbor's
  readings determined, the estimate said `stale` and the neighbor's view gave a value. The promise checker found it with
  two workers paused. Publishing the neighbor's value instead would keep more information, but a stale zone would then
  have values, and a read of one feeder would need its neighbors' shards. The neighbor's view now says `stale` too.
