# Restoring three copies

A write is acknowledged by two stores, so the third may miss it, and any store may restart on an empty or old disk
without knowing. Repair must find the missing copies among years of blobs and not delay current snapshots.

| Option | Verdict (reasoned, only the last was built) |
|---|---|
| Walk the commit log and its manifests | Ties the store to every record format, and must read each shard to find its inputs |
| Merkle trees per pair of stores | Needs persistent summaries that can themselves be old or corrupt |
| Rescan a window of recent snapshots | Misses permanent blobs, which have no time, and outages longer than the window |
| **One scan, then a feed of new writes** | No persistent state; in steady state a reference of about 70 bytes per write and peer |

Each blob is stored with its replica set. A store holds one in-memory cursor per peer. A restart of either side, or a
lag beyond the peer's last 16,384 writes, starts a new scan of the index. Every page of a scan also carries the new writes;
otherwise a long scan would always end behind the feed and start again. The missing side pulls, so it alone sets the rate.

## Rate

Cuvara preset, live, each store's disk destroyed in turn, on a machine at load average 40 to 130:

| Batch | Idle time per batch | Time to synchronize |
|---|---|---|
| 64 blobs, reads hedged after 25 ms | Twice the batch's duration | 43 s, 37 s, and unfinished at the 60 s timeout |
| **256 blobs, hedged after 250 ms** | The batch's duration | 24, 26 and 30 s (600 to 720 MB on disk) |

The three parameters were changed together, in one run each. In the second run all 41 snapshots during repair were hits,
with a median wait of 420 ms against 514 ms before it; the machine's other load dominates both. After all three disks had
been replaced and every process killed, the 119 earlier estimates read back byte for byte.

## Restarts

The scan listed every blob, at 43,000 a second on an idle machine: 10 hours for 90 days of Cuvara. A rolling upgrade waits 300 s.
So the verdict on Merkle trees above was wrong. Its objection is met by deriving the summaries from the index, as a cache.

| Option | Verdict (reasoned, only the last was built) |
|---|---|
| Persist each peer's cursor | An old copy of one segment under a current cursor would count as synchronized |
| Update hashes in each write's transaction | Slows the write path, needs a migration, and a hash that once drifts from the rows stays wrong |
| One hash per segment only | The current segment always differs, and listing its 123,000 blobs takes 3 s per peer. The permanent one grows for ever |
| **One cached hash per segment, and 256 buckets computed on demand** | No change to the write path or the stored format |

A cached hash holds while the sizes and modification times of log and index are unchanged. Times are too coarse to show a
deletion, so a deletion appends one byte to the log. Bit rot changes neither, so the scrub recomputes each hash. A restart
still costs two `stat` calls and one hash per segment, which did not show beside the rest.

`benchmarks/reads/store_restart.py`, in tmpfs at a load average of 40 to 90 on 32 cores, one run of three restarts per cell.
The sparse history has the 12,960 segments of 90 days, with three blobs each, and one full hour.

| History | Restart, 0.1.0 | Restart, with hashes | First start, at `933e7c2` | First start, final |
|---|---|---|---|---|
| 1 hour, 0.7 million blobs | 79, 61, 65 s | 2.6, 2.6, 4.8 s | 15 s | 2.5 s |
| 6 hours, 4.4 million | 203, 245, 139 s | 4.0, 5.0, 3.1 s | 86 s | 21 s |
| 90 days, sparse | | 4.5, 4.9, 5.6 s | 369 s | 130 s |

A first start has no cache. At `933e7c2` a scan planned all of its steps from its first page, so each store read each index
four times. A listing now ends at the first segment that either side has to read.

Hashes are per replica set, so that they do not depend on the membership. After a drain, the substitutes of one replica set each
hold a part of it, and their hashes never match. That costs only time, and was left.

## What failed

- A store can list a blob that nobody has: its index is corrupt, or the only copy of an unacknowledged write is lost. Repair
  waited its full 10 s for each such batch, and in simulator seed 30105 a plan lacked its third copy for over 30 s. Repair's
  reads now end once every store has answered "not found"; the next scan tries again.
- A read's later retries asked one store each. With one intact copy left, a read took 6.5 s (seed 24457). Each retry now
  goes through all stores.

## The rules in 0.4.0

For repair, a store polls the four stores before and after it in the cluster's order, and any other with which it shares
a blob. During a drain, and in a cluster with sites, it polls all stores.

After a restart, two stores compare one hash per segment, then 256 hashes within each segment that differs, and list only
the parts that differ. Each computes them from its own disk, so an old or empty disk is synchronized only once it has caught up.
An intact one takes seconds, plus the time to copy the writes that it missed. Without `summaries`, as in the first start on
data of 0.1.0, or after a copy that changed the modification times, a store first reads every index once.

Permanent blobs are repaired first. A check uses half of one disk thread. The scrub starts again 10 minutes after each pass; after a restart it resumes where it was, and the next pass follows at once.
The forecast of a full disk uses the rate of the last hour, needs 20 minutes of uptime, and is logged every 10 minutes.

The stores of a new blob follow from a consistent hash of its feeder or area. They are on different machines, and no site has half of them. A store that
is down is replaced if possible. The blob's reference names them. The copy of a drained store belongs on an active store that follows from the blob's digest, so that
data spreads evenly. So does a copy whose store breaks those rules, as after a restore into another layout. An added store takes over its share of those copies only; other old blobs stay until they expire.
