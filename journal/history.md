# The history of a bus

The goal is one hour, 1,800 snapshots, in 200 ms on a gateway that has just started. **It is not shown.** The only measurement
at that size is 599 to 631 ms, on 32 cores at a load average of 48. The first version loaded each row as a filtered estimate:
57 ms for 124 snapshots with few switches, before compression. It was never timed on the data below.

## Roofline

A verified row needs three blobs: the manifest, the area manifest of about 17 KB, and a shard of 6 KB. An hour is 42 MB,
which the gateway's main thread hashes in 32 ms at the measured 1.3 GB/s. The stores decompress and hash the same bytes on six
threads. The first version also read and indexed the layout of every topology version, which lists all 40,000 buses.

## Changes

1. **A shard names its plan.** The bus is located in the last layout of a page of 128 rows. That location is valid in every
   shard with the same plan digest, so nothing is guessed. The other rows are bisected, each half with a layout of its own.
   Four pages run at a time, for all histories of a gateway together.
2. **Partial reads.** A store reads only a frame's pages of its 128 KB pack. The gateway skips over the serialized entries of
   an area manifest and the zones of a shard, and parses only those that it needs.
3. **A page keeps its blobs.** Repeated lookups were expected to be rare. But the gateway received 17 to 27 MB where 14 MB were
   needed, because with a switch in every snapshot a feeder's plan changes often, and a stale feeder has no shard.

579 estimates in 579 topology versions, from compressed blobs in tmpfs. Three alternating runs, each after a restart of the
cluster, at a load average of 40 to 60. CPU times are per history, and the stores' include their scrub.

| After change | First history, ms | Other buses, median | Gateways' CPU, ms | Stores' CPU, ms |
|---|---|---|---|---|
| 1 | 325, 261, 311 | 229, 210, 255 | 150, 145, 151 | 347, 339, 390 |
| 2 | 292, 272, 242 | 239, 168, 216 | 155, 154, 112 | 311, 289, 219 |
| 3 | 265, 235, 236 | 197, 163, 150 | 115, 124, 104 | 180, 170, 141 |

With 1,705 estimates, the first history after a gateway's restart took 630, 599 and 631 ms, and those of other buses 448 to
506 ms. Gateways and stores used about 530 ms of CPU time each. The cluster was overloaded while it was filled, so a tenth of
one bus's rows were stale, and each row without a shard needs its own layout.

A comparison with the first version on an idle VM failed: the cluster did not sustain the period of 125 ms with which it was
to be filled while a compiler ran. Reads from disk instead of memory (`--from-disk`) are not measured.

## Not tried

Area manifests are three quarters of the bytes. Splitting them into pages of 16 feeders would halve a row, at the cost of more
blobs per snapshot. The gateway's main thread took two thirds of its CPU time, so digests could be checked in the decoding task.
A transposed copy per feeder and hour would need few reads, but doubles the stored results and needs a writer and its repair.
