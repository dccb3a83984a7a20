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

## What failed

- A store can list a blob that nobody has: its index is corrupt, or the only copy of an unacknowledged write is lost. Repair
  waited its full 10 s for each such batch, and in simulator seed 30105 a plan lacked its third copy for over 30 s. Repair's
  reads now end once every store has answered "not found"; the next scan tries again.
- A read's later retries asked one store each. With one intact copy left, a read took 6.5 s (seed 24457). Each retry now
  goes through all stores.
