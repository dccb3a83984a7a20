# Keeping etcd and memory flat

Reading the code showed two keys that etcd kept for ever: one per `request_id`, and one per archive of 256 records. With a
switch in every snapshot that is 43,200 and 338 keys per day, all of which each scrub and each rejoining member reads.

| Request IDs (reasoned, only the last was built) | Verdict |
|---|---|
| An etcd lease per key | The guarantee would depend on a clock |
| Delete the keys when their records are archived | 256 deletions exceed etcd's 128 operations per transaction |
| A map in the coordinators | A coordinator would have to reread the window at each start |
| **A key prefix per 1,000 versions** | An append compares two keys and deletes one range |

Archive keys are archived like records: 16 of one level become one of the next. A linked list would need a single key, but one
read per archive to reach an old record. The tree needs five reads after ten years.

## Measurement

`benchmarks/soak.py`: 400 buses, a period of 40 ms, a switch in each snapshot, data on tmpfs, on a shared machine at a load
average of 35 to 95. It published 50,000 snapshots and skipped 3,411, most of them in the first five minutes. At 20 and
30 ms, and at 40 ms on the shared disk, the cluster skipped half or more. The largest resident size per role, in MB:

| Published | Gateway | Worker | Coordinator | Store | Consensus | etcd | etcd's file |
|---|---|---|---|---|---|---|---|
| 2,500 | 65.7 | 51.1 | 41.8 | 54.3 | 19.1 | 87.0 | 3.2 |
| 10,000 | 68.9 | 51.9 | 45.4 | 63.3 | 19.1 | 90.2 | 3.6 |
| 20,000 | 73.9 | 54.3 | 45.6 | 53.5 | 21.4 | 96.3 | 3.6 |
| 30,000 | 71.2 | 52.2 | 46.0 | 49.4 | 21.4 | 97.6 | 3.6 |
| 40,000 | 71.3 | 52.2 | 45.4 | 68.7 | 21.4 | 97.0 | 3.6 |
| 50,000 | 70.6 | 52.2 | 45.6 | 55.0 | 21.1 | 93.2 | 3.6 |

Defragmentation is not needed: compaction frees pages that the file reuses. A store's index is on disk; its memory
holds one integer per ten minutes of data. The run predates metrics, model activation and live changes of membership.

## What the soak did not show

A request for a version's network loaded every topology record since the model's activation. At 21,000 versions it raised the
gateway's peak by 60 MB and took 2.0 s. Reading in pages and keeping only distinct updates gives 3.6 MB and 1.6 s, measured
on a log that repeats one update.

That time is still linear in the versions since the last activation, and so is a coordinator's start: 1.2 s until its first
change at 21,000 versions. Storing the accumulated states every few hundred versions would bound both; it is not built.

## The rules in 0.4.0

etcd inherits no environment variable and has no space quota; a NOSPACE alarm in its database is cleared and logged. It discards old revisions after 10 s and reuses their pages, so it needs no
defragmentation. It holds up to about 512 records of each log, and 15 archive keys per level of each
log's archive tree, which has five levels after ten years. Only hints add to that.
