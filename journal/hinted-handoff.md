# A third copy of what cannot be recomputed

## Problem

In the [field fault runs](field-fault-runs.md#outages), store C was cut off during chatter. Then all machines lost power, A stayed down,
and B started on an old disk. etcd voted within 1 s, but nothing was published until A returned.

Four etcd members commit on three disks, so a record survives one dead machine and one old disk. A blob was acknowledged on two.
Archiving therefore moved acknowledged changes from three disks to two, and had A's disk been lost, they would have been lost with it.
The [earlier fix](unavailable-plans.md) covered only recomputable blobs, and its simulator fault spared all others.

Unit tests reproduced the outage separately for archives of both logs, updates above 4 kB, and models with their activations (91a18f3).
The same history as a simulator fault occurred in 63 of 1,000 `overlapping` seeds, and 13 seeds did not recover.

## Options

Only the last was built; the other verdicts are reasoned.

| Option | Verdict |
|---|---|
| Archive only when all three stores have the blob | Right for archives. But large updates and models never pass through etcd, so one failed store would have to refuse a substation's trip or a rollback |
| Keep large updates in the log while a store is down | A second rule for one kind of blob, and none for models. A record passes through etcd several times, which [once took 12 GB](switching-storms.md) |
| A fourth store | Three servers and a witness have none, and readers would have to search for the copy |
| **Hinted handoff through etcd** (534cd66) | One rule in the blob client for all permanent blobs. Readers do not change, and a healthy cluster pays one etcd read per coordinator every 500 ms |

A hint is split into parts of 16 KiB, because the consensus nodes verify 1,024 values per request. That raised the question of who
deletes the parts of a writer that has died. Nobody decides that it has: a coordinator fetches the blob of an incomplete hint from
the other stores and delivers it like any other. So every deletion follows the store's acknowledgement, and needs no lease.

With a paused store and 1 ms per message, a permanent write takes 33 ms instead of 3. Not waiting for a store that has stayed silent
reduces the later ones to 5 ms. A snapshot's writes still take 3 ms.

## Why hints have no limit

"etcd grows while one of three stores is down" was a known issue, with a disabled test that demanded a constant number of hints. That test contradicts `ArchivedRecordsSurvive`, which reads every
record of the outage after one more disk has gone back: the records must be on three disks, and with two stores the third is a consensus node's.

| Option | Verdict (reasoned) |
|---|---|
| No hints beyond a size | Acknowledged changes would silently drop to two copies |
| Stop archiving | The records stay in etcd instead, uncompressed |
| Refuse changes beyond a size | Wrong estimates, to save some megabytes |
| Pause the calibration | Removes most of the growth, at most 60 MB a day at 40,000 buses, but a site can be down for months, and no sensor fault would be learned meanwhile |
| Files on the consensus nodes in place of keys | The same bytes on the same disks, and a second replication protocol |

So it is a stated limit. The test's replacement checks the bound that holds: exactly the missing permanent blobs, and nothing once the store is back.

## The last fresh snapshot

After the same history, 598 stale zones had no `last_fresh_snapshot_id`, because it came from the previous estimate's manifests and layout.

| Option | Verdict (reasoned) |
|---|---|
| Skip snapshots with stale zones until those blobs return | A shedding cluster would never publish, and unobservable zones would still lose the value |
| Hints for manifests | 17 kB and an etcd write before every commit while a store is down, 700 MB a day |
| **One etcd key, overwritten in the commit's transaction** | About 5 bytes per zone and no extra round trip. It is read only if the manifests are not loaded |

The manifests stay the first source, since data of 0.1.0 and backups lack the key. The simulator accepted an absent value; it no longer does,
and then found the defect in 1 of those 1,000 seeds.

## Seed 2009385

The first guess was that the activation's reply needed a blob of the stopped store. The trace showed a timeout instead. Chatter had given
dozens of checkpoints one digest, and the gateway walked back through them at one barrier and one descent of the archive tree each.
Checkpoints now have three copies, so that walk is deleted: a node that still lacks one replays the log from the activation, in pages.

## Results

Four deployments ran side by side on four-core VMs, with the Cuvara preset under field conditions, a chattering contact and an update of
300 lines every 2 s. Each went through the history five times, with the stores in other roles. In three of the five, the lagging store
also missed a model that changed every line. The dead machine returned after 27 s.

| Deployment | Seconds from the start to a new estimate | Rounds in which all acknowledged changes were readable without the dead machine |
|---|---|---|
| Four servers at 19266b1, without hints | 28.3, 31.3, 28.4, 30.1, 29.4 | 0 |
| Four servers | 4.3, 5.5, 4.2, 5.2, 6.8 | 5 |
| Three and a witness | 4.2, 5.2, 4.2, 5.2, 6.3 | 5 |
| Five servers | 4.4, 5.3, 4.2, 7.0, 6.5 | 5 |

With hints, none of 624 outcomes changed, and none of 27,656 changes was missing. Every snapshot outside the power losses was a hit.

The cost falls on activations while a store is down. They took 6.7 to 9.8 s instead of 3.9 to 5.3, and held up other changes for
1.7 to 2.3 s instead of 0.5, because changes wait while the plans are stored. A model's first plans could be recomputed instead of hinted,
but every topology record names them. Large updates took a median of 51 to 55 ms with hints, and 56 ms without.

Seeds 2,000,000 to 2,099,999 had the new fault 3,649 times, and 810,042 blobs acknowledged with a hint. Three failed:

| Seed | Cause |
|---|---|
| 2008785 | A defect of the simulator's older fault, which deletes the newest checkpoint from two disks. An activation with the same bytes was logged 2 ms later, so the fault had destroyed two acknowledged copies of a blob that it means to spare. It now leaves the hint that a missed write would have left |
| 2065509, 2085525 | Stale zones in mode `single`: shards were not durable 50 ms after a late solve. Shards have no hints |

## The rules in 0.4.0

*Permanent* blobs never expire: log archives, calibrations, topology updates above 4 kB, checkpoints of the switch states, and models with their
activations and first plans. If a store does not acknowledge one, the writer puts that copy into etcd as a *hint* before the write
counts. It waits for the store for twice the other stores' time plus 25 ms, and not at all while the store stays silent.
The coordinators deliver the hints when the store returns, or to its substitutes once it is drained, and then delete them.

So with four or five consensus nodes, permanent blobs survive a lagging store, an old or empty disk and a dead machine together.
While a store is down and no other takes its place, etcd grows by the compressed blobs that it misses: mostly calibrations,
and 68 bytes per change in `benchmarks/switching_storm.py`. Only its disk limits that.

Hints are delivered in the order of their digests. An activation of the current model stores all plans again, which replaces lost ones.
