# The history of a bus

The goal is one hour, 1,800 snapshots, in 200 ms on a gateway that has just started. It is met, with little margin on a busy machine
([final-figures.md](final-figures.md#history)). The first version loaded each row as a filtered estimate:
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

## Filtering at the stores

The gateway's main thread still took two thirds of its CPU time, for receiving, hashing and copying those 42 MB. Over a link
of 1 Gbit/s they alone would take 340 ms, and a large network's shards hold whole substations.

A store now checks a blob's digest and returns it with only one element of one repeated field: the feeder's entry or the zone
(`92ce009`). It knows the field numbers, not the schema. The gateway cannot check that part against the digest, so a history
trusts the store's check and the transport. Estimates are still checked at both ends.

Commit `6d3b192` with and without that change, on the same 1,800 estimates in tmpfs. Three alternating runs, each after a restart
of the cluster, at a load average of about 22.

| | First history, ms | Other buses, median | Gateways' CPU, ms | Stores' CPU, ms |
|---|---|---|---|---|
| Without the filter | 162, 155, 177 | 170, 183, 185 | 227, 237, 230 | 226, 233, 232 |
| With it | 138, 122, 126 | 126, 120, 117 | 115, 121, 120 | 180, 191, 190 |

So the filter is not the main reason for the fall from 600 ms. The old code took 334 and 555 ms on other data at a load average
of about 35, with 534 and 730 ms of the stores' CPU time, half of it in SQLite and its reads of whole pages. The stores' append-only
log ([blob-engine.md](blob-engine.md)) came in between, and its effect on histories was not timed alone.

## Not tried

Smaller area manifests, or digest checks on other threads, would help only the bytes of one blob or only the main thread.
A transposed copy per feeder and hour would need few reads, but doubles the stored results and needs a writer and its repair.

## A long history stalled the gateway

25,000 snapshots took 580 MB and blocked the main thread for 0.4 s, for a reply of 2.3 MB. Each page returned the future of the
next one. When the last page arrived, every future of that chain received its own copy of all rows, in one call. The scan now has
one result, and appends each page to it (`d5a8f46`). With `benchmarks/reads/stalls.py` on the same data, at a load average of 80:

| | Main thread's CPU time between two replies to a probe | Memory |
|---|---|---|
| 0.1.0 | 687 and 641 ms | 638 and 601 MB |
| One result | 6.4 and 6.4 ms | 16 and 1 MB |

The wall-clock gap in one such run was 68 ms, with 6 ms of CPU time. On idle VMs it was 4.5 to 6.5 ms in six runs, so the rest was the machine's load.

Of the other reads, only a backup exceeded 20 ms: 24 ms, probably for a batch of 128 layouts. With batches of 64, encoded on a compute
thread, it took 8 ms. The two changes were not timed apart, and that run had a third of the snapshots and less load.
