# The engine under the stores

A store takes about 400 blobs per snapshot, must fsync them on the critical path, and runs for years. Its memory must
stay flat, a full or corrupt disk must not crash it, and old snapshots must be cheap to delete.

## The key

A digest alone was the obvious key. It would put 17 million random insertions per day into one index, and deletion would
need reference counts, since two snapshots can contain equal blobs. The key is (snapshot ID, digest) instead, with ID 0
for permanent blobs. Writes then touch only the newest ten minutes, which are one file, and expiry is `unlink`.
This was reasoned, not measured.

## Engines

60 snapshots of 400 random blobs, log-uniform from 2 to 100 KB (10 MB), in 8 synced commits. Three alternating runs on a
busy shared VM; the times are noisy, the last two columns repeat. RSS includes 16 MB of test data.
The losing designs (append-only files, LMDB, RocksDB, SQLite with a rollback journal) are in commit 4ef1926 and were removed
in 8b8104c. Each is the engine's write path in one benchmark; only SQLite was built into a complete store.

| Engine | Median ms per snapshot | Maximum | CPU ms | Write amplification | Peak RSS, MB |
|---|---|---|---|---|---|
| Append and fdatasync (no index; the roofline) | 28, 19, 20 | 81 | 19-34 | 1.00 | 26 |
| LMDB | 17, 49, 27 | 77 | 23-35 | 2.31 | 285 |
| RocksDB with blob files | 22, 33, 34 | 132 | 51-66 | 1.96 | 152 |
| SQLite, WAL, 4 KB pages | 22, 29, 32 | 45 | 53-58 | 2.11 | 29 |
| **SQLite, WAL, 16 KB pages** | 19, 22, 25 | 49 | 41-49 | 2.29 | 29 |
| SQLite, rollback journal, 16 KB pages | 29, 38, 32 | 97 | 23-37 | 1.25 | 29 |
| SQLite, rollback journal, 64 KB pages | 26, 43, 28 | 103 | 25-45 | 1.66 | 29 |

SQLite in WAL mode is within noise of the roofline, because a commit is one sequential write and one fsync, and the
checkpoint runs between snapshots. It pays with twice the roofline's CPU and disk writes. Its memory is a fixed cache: 30 MB
from the 10,000th to the 50,000th snapshot, with random reads of old ones.

Wrong guesses:

- LMDB was the favorite. Its mapped pages count as resident memory, 285 MB after only 600 MB of writes.
- LMDB was expected to crash on a corrupt file, since it follows page contents unchecked. With 200 random 64-byte
  overwrites per file, neither it nor SQLite crashed in 100 trials. That was not a reason for the choice.
- Real blobs average 9 KB, not 25. They occupy 1.22 times their size with 16 KB pages, 1.16 with 8 KB and 1.09 with 4 KB
  (the last two after `VACUUM`). 16 KB stays for its latency; the page size can change without a format change.

## A log with an SQLite index

"Within noise of the roofline" was true of the wait on a busy machine, and hid the CPU time. In the running cluster the three
stores took 212 ms per snapshot, 28% of the total, and each byte was written four times: to the WAL, to the file, and
both again after [compression](compression.md). Commit `8107e72` appends the blobs to a log, and keeps only their positions
in SQLite. On an idle VM:

| | SQLite alone, three runs | Log and index, one run per frame format |
|---|---|---|
| Three stores' CPU ms per snapshot | 206, 214, 214 | 81, 77, 82 |
| Mean `shards` stage, ms | 13.6, 14.4, 14.4 | 13.6, 13.2, 13.1 |

About 50 ms of the gain is zstd itself. I expected the stage to shrink by 5 ms, and it lost less than 1: the workers' threads
were [the limit](latency.md#round-3).

A write syncs only the log. The index records how much of the log it covers, and whoever opens or writes the segment first
indexes the rest. Recovery verifies each record and searches for the next marker after a bad one. It never truncates, because
a bad record can be followed by acknowledged ones. Only a failed write truncates, since Linux reports the fsync after a
failed one as successful.

Ways to write and sync 400 KB, median of 100 on the idle VM, whose ext4 has no journal:

| | Append | Append, `O_DIRECT` | After `fallocate` | Overwrite |
|---|---|---|---|---|
| ms | 0.71 | 0.44 | 0.50 | 0.34 |

The plain append stays, because 0.3 ms does not pay for alignment or a preallocated end. A file system with a journal must also
commit the file's size in each fsync, which was not measured.

The test that corrupts random bytes failed for 2 of 60 index files. A key that is out of order hides its neighbors from
lookups, and the scan compared each key only with its starting position. It now compares each with the previous one. The old
file was mostly content, so the same test had rarely hit a key.

## Details that durability depends on

- Both twins may write the same blobs. The second write appends nothing and needs no fsync. After SIGKILL, though, a
  record can be complete in the page cache and not on the disk, so recovery syncs the log before it indexes anything.
- Writes to a deleted file go on succeeding. The store checks that the file is still linked before it acknowledges.
- Opening a WAL database normally creates a shared-memory file, which needs space. The `unix-excl` VFS does not. On a
  64 MB tmpfs filled to the last byte, a reopened store returned every blob.

## Compression

See [compression.md](compression.md).

## Retention

Letting each store delete by its own clock was rejected: one wrong clock or one mistyped configuration file would delete
copies, and a gateway could not tell "expired" from "unavailable". Each commit record instead carries the first retained
snapshot ID, computed from the newest publication and never decreasing. Gateways answer 410 from it, and stores delete only
what a committed record has released.

## The rules of the retention in 0.4.0

Each coordinator records its value in etcd when it starts. The longest recorded value applies, also while its coordinator is down, and
nothing expires before both have recorded one. `gridse status` shows that value, and warns if the two differ.

The confirmation changes once both coordinators have applied it, and whenever one lengthens its retention.

The retention counts back from the newest published snapshot, and only the time with estimates counts. So an outage or a forward step
of the clocks expires nothing, and `30d` keeps at least as many estimates as 30 days without a skip have. With more than eight gaps in
that time, some expire later than that. Expiry is committed in the log and is final: a longer retention restores nothing.

Releases 0.1.0 and 0.2.0 recorded no gaps. So before a retention first applies to their data, a coordinator reads their retained commit
records, while publication goes on. Until that read is complete, which a lost archive prevents, their estimates expire only once those of
0.3.0 fill the whole retention.
