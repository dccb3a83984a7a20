# Backup and restore

A backup must be consistent while the cluster writes and expires, cheap to repeat, and verifiable without the cluster. The
alternatives below were reasoned; only the chosen ones were built.

## What to copy

| Option | Verdict |
|---|---|
| A store's files and an etcd snapshot | A store may lack acknowledged blobs, and holds only a part in a large cluster. Needs access to each machine |
| The union of the stores' inventories | Needs no record format, but cannot show that it is complete, and copies lost attempts too |
| A walk written for each record type | A reference added later would be omitted silently |
| **A walk by Protobuf reflection** | Each reference field names its blob's type in an option. A field without one, or an unknown field, is an error |

One etcd transaction reads all keys. Everything else is immutable, so the copy may take any time. Blobs are written in
post-order, so a present manifest implies its shards and inputs: that makes an update both incremental and resumable,
with no progress file. A lost segment file would break the implication for the archives above it, so archives are always
followed.

Expiry is not held back by a lease, since a stalled backup could then fill the stores. The walk starts with the oldest
snapshots; if a blob is gone and a newer checkpoint has expired it, the walk continues under that checkpoint.

A scheduled backup of a cluster that has lost all its disks would have replaced the good checkpoint with an empty log. The
cluster ID does not detect this, as it is in the configuration. The backup's commit head must be in the cluster's log instead.

## How to restore

Writing data directories offline needs the backup on every store's machine, and the bootstrap of etcd on top. Uploading through
a gateway reuses the replicated write, and is the same for any cluster. The new cluster's coordinators get no network file,
so they wait. Keys need several transactions because of etcd's limit of 128 operations, and the heads come last. Transactions are
hedged, so a late duplicate of the first, which deletes leftovers, could delete restored keys; each one therefore compares
a progress key.

## Measurements

The preset, live, one run on a shared machine at a load average of 75. All 24 snapshots of the run were hits.

| Command | Data | Wall time | CPU of the command |
|---|---|---|---|
| First `create` | 78 MB | 5.4 s | 1.9 s |
| Second `create`, 3 snapshots later | 11.5 MB | 1.2 s | 0.35 s |
| `verify` | 93 MB | 0.8 s | 0.8 s |
| `restore`, with TLS | 93 MB | 5.3 s | 1.1 s |

That is five to nine times the rate at which the preset produces data. One request is in flight at a time, so a much larger
network needs parallel requests to several gateways.

## The rules in 0.4.0

| Event | Result |
|---|---|
| The disk fills, and the backup has estimates that have expired in the cluster | `create` deletes those first, except the latest and its plans, and continues. Even if it then fails, they have expired in the previous backup too |
| Estimates expire during `create` | It continues from a newer state of the logs, which does not need them |
| A segment's index is corrupt | `verify` and `restore` search the segment's log instead, and `create` indexes it again and continues as with `--verify` |

After a restore without an archive of the topology log, a lost activation has no author, and the `effective_snapshot_id` 0. The console, switch telemetry and `gridse replay` continue from later states.
