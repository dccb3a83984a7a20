# Compression

A store took 4.68 MB per snapshot of the preset, 202 GB per day. The goal for the whole wait is 50 ms, so the codec must not
run before the acknowledgement. All times here are from a shared machine at a load average of 25 to 95.

The stores first compressed every blob with zstd, as the next sections describe. They [no longer do](#prediction-replaces-zstd).

## Codecs

The 1,227 blobs of three snapshots, 3.84 MB per snapshot, 30% of it shards. Sizes are relative to the raw blobs. CPU is per
snapshot, for zstd alone. The program is in commit 254a845, removed in f02ab7b.

| One frame per blob | All | Shards | Inputs | CPU ms |
|---|---|---|---|---|
| **zstd 1** | 61.1% | 86.6% | 50.2% | 17 |
| zstd 3 | 60.3% | 85.4% | 49.6% | 25 |
| zstd 9 | 60.0% | 84.8% | 49.4% | 103 |
| zstd 3, an earlier snapshot as the dictionary | 60.1% | 84.7% | 49.6% | 61 |
| The whole blob transposed with a stride of 8 bytes, zstd 1 | 71.4% | 79.6% | 67.9% | 17 |
| The same with a stride of 32 | 59.9% | 85.4% | 49.0% | 10 |
| Each float column extracted and transposed, zstd 1 | 57.3% | 77.6% | 48.8% | 11 |
| The same with zstd 6 and the dictionary | 54.1% | 72.2% | 46.5% | 64 |

One frame for all three snapshots gives 55.4% at level 3, but a bus's history reads one blob of each snapshot.

Transposition and the dictionary were expected to gain much more. Most of what plain zstd leaves is mantissas that contain
measurement noise. Column transposition saves another 6%, and would make the store parse every record format, so it is
not used.

## When to compress

| Option | Verdict |
|---|---|
| In the store's write | 17 to 29 ms on the one thread that every snapshot waits for. Not built |
| In the workers | Once for three stores, but still before the acknowledgement and on the busiest cores. Not built |
| Rewrite each closed segment at low priority | A segment is never closed, since repair writes to any. Needs a swap protocol and space for a second file. Not built |
| **Replace the rows in place when writes pause** | A transaction makes it atomic, and the next snapshot reuses the freed pages |

The codec runs outside the write lock, and a transaction covers 2 MB of blobs, which bounds what a late write can wait
for. Each frame is decompressed and compared before its blob is deleted, because all three stores would repeat a codec's bug.

## Page waste mattered more than the codec

With one SQLite row per frame, the 61% became 76% on 16 KB pages, 70% on 4 KB and 65% on 1 KB. Concatenating frames into rows
of 128 KB gives 63% with the index, and keeps the 16 KB pages of the write path. Loading a whole row takes 29 µs from
the page cache, so a read uses SQLite's incremental blob API, which takes 11 µs.

## Result

Three alternating runs of 26 snapshots, all hits, at a load average of 35 to 56:

| | Disk per snapshot | Per day | Model and plans | A store's CPU ms per snapshot | Median wait, ms |
|---|---|---|---|---|---|
| Before | 4.68 MB | 202 GB | 21.5 MB | 115, 106, 106 | 433, 392, 540 |
| After | 2.46 MB | 106 GB | 7.9 MB | 193, 192, 197 | 347, 346, 472 |

An earlier simultaneous pair of runs, at a load average of 95, gave the sizes, medians of 858 and 899 ms, and one miss with
compression. The other load dominates these waits, so an effect of a few milliseconds would need an idle machine to show.
Compression about doubles a store's CPU, and zstd is only 20% of the total in a profile: SQLite and the kernel
write everything a second time.

## Prediction replaces zstd

Once readings were packed at the gateway, zstd saved only 2.9 MB to 2.46, for 50 ms of CPU time per snapshot over the three stores
and about as much for rewriting the rows. What it removed was redundancy that had already crossed the network seven times. So
`8107e72` removed it from the stores, and the packing now predicts more:

| Inputs of one snapshot | MB |
|---|---|
| Four numbers and an origin per sensor | 2.60 |
| Without fields that repeat the previous reading's | 1.72 |
| `9f6d48b` Without the variances of the network model, which the plan now holds | 1.41 |
| `9515c0c` In the plan's order, so without indices | 1.10 |
| The same with zstd 1 | 1.03 |
| The 120,000 measured values alone | 0.96 |

I expected the variances alone to give 1.1 MB. I had assumed that the catalog and the plan list sensors in the same order.

A snapshot now takes 2.33 MB with its index, against 2.46. zstd 1 would save 6% of the inputs and 13% of the other blobs, 10% in
all. The cost is in permanent blobs: plans are no longer compressed, so the preset's model and plans take 18 MB, where zstd
would leave 13.

## Decimal readings and rounded results

With 12 bytes per branch added, a store took 2.85 MB per snapshot, and 25 MB crossed the network. The goals were 1 and 9 MB.
A temporary trace counted each message's bytes in three alternating runs of 36 snapshots on an idle 32-core VM: the preset under field
conditions, a period of 250 ms, and a switch in every fifth snapshot. The runs differ by under 0.3%, apart from the row "other".

| kB per snapshot | Copies | Before, `9d97819` | Both codes, `92fb33c` | And [standby backups](twins-or-hedging.md#standby-backups), `dda7979` |
|---|---|---|---|---|
| Slices | 4 | 4,417 | 1,242 | 1,241 |
| Writes of inputs, shards, manifests and plans | 3 | 8,692 | 2,956 | 2,956 |
| Shards for the gateways | 2 | 3,324 | 1,088 | 1,088 |
| Factors | 4, then 2 | 1,587 | 1,587 | 796 |
| Corrections | 2 | 752 | 752 | 752 |
| Shard reports | 2 | 328 | 328 | 328 |
| Other: plan reads and repair polls | | 470 | 470 | 470 |
| **Between the nodes** | | **19,570** | **8,420** | **7,630** |
| The replayer's frames and reads, etcd, small messages and TCP headers | 2 | 5,580 | 5,690 | 5,700 |
| **The loopback interface** | | **25,150** | **14,110** | **13,330** |
| **One store's files** | | **2,850** | **950** | **950** |

By itself, the code for readings saves 0.80 MB per copy, so 5.6 MB of traffic. That for results saves 1.12 MB, so also 5.6 MB.
Together they moved the median wait from 66.2, 68.7, 67.2 ms to 60.9, 63.3, 68.5, and the stores' CPU time from 78, 82, 78 ms to 67, 68, 74.
Gateways and workers spend on the codes what they save on hashing and copying. With warm caches, 78,400 readings take 1.9 ms to
encode and 1.0 ms to decode, and 40,000 buses 1.4 and 1.1 ms. Writing an integer as one field instead of two gained a tenth, and was not kept.

**The 9 MB are met between the nodes, and missed with the client's traffic.** The replayer sends 1.3 MB of frames to two gateways and
reads 1.4 MB from both. Those are the public formats of 0.1.0, with 64-bit floats.

### Readings

The earlier sections concluded that the mantissas are noise. That was wrong: a meter sends 399.7 V, and only the division by the base
fills the mantissa. The encoder now multiplies back, and checks that the decoder's two divisions restore the bits. It needs no rounding, so
`/inputs` and the promise checker's comparison at 1e-12 are unchanged.

| Readings of one snapshot | kB |
|---|---|
| Packed doubles | 1,100 |
| Coded: 200 of meters, 31 of phasor units, and 56 of digests, tolerances and framing | 287 |
| The floor for a code without history: the entropy of each attribute's histogram, 8.8 bits per voltage, 13.2 per P and 12.0 per Q | 164 |

Prediction from the previous snapshot was not built: a blob could then not be read, repaired or expired by itself. Currents keep their 64 bits,
because restoring them from polar digits would make stored data depend on the C library's `sincos`.

### Results

A result has no natural resolution, so the floor is a choice: each guard bit of a column costs 5 kB per snapshot and 26 kB of traffic.

| Steps of voltage, current and sigma, relative to sigma | Shards, kB | One store, MB |
|---|---|---|
| None | 1,662 | 2.85 |
| 2^-16, 2^-10, 2^-12 | 644 | 1.08, on a loaded machine |
| **2^-12, 2^-8, 2^-8** | 544 | 0.95 |

The chosen steps add 5e-9 of a voltage's variance and 1.3e-6 of a current's. Rounding the voltages alone would ruin the flows: a step of
1e-7 pu across an admittance of 1e6 pu is 100 kW. Each branch already has a correction to its current, so that is now computed from the rounded
voltages, and then rounded relative to the current's own sigma.

The estimator rounds, not the codec. Offline runs, the audit and the simulator's recomputation therefore needed no change, and no
tolerance of a test moved. A step depends only on the bus's own sigma, so all zones round a border bus alike.
Each zone has its own bit stream, because a store cuts one zone out of a shard for a history.

### A shorter retention for inputs

Not built. Before the codes it would have left 1.7 MB per snapshot, which misses the goal. After them, inputs with their index are 0.32 of
0.95 MB. Dropping them would end the audit, the residuals, the appliance flows and the export of an old estimate, and would need a second series of segments with its own
fsync. It saves no traffic.

## Bytes per snapshot in 0.3.0

On the Cuvara preset a snapshot is 410 blobs and takes 0.95 MB on each of three stores under field conditions: 1.7 GB per hour and 41 GB per
day. Calibration, which is on by default, raises that to about **50 GB per day** per store.
A topology change adds under 1 kB for ever. The plans of a snapshot's new version take 0.2 MB
after one switch and at most 9.5 MB, and expire up to 750 periods after the last estimate that uses them.

| Content | MB per snapshot | Encoding |
|---|---|---|
| Inputs | 0.29 | A value with up to seven decimal places in SI units is stored as an integer. Any other takes 8 bytes, and so does a sigma that differs from the model's. Expect that of currents, three-phase voltages and C37.118 phasors |
| Results | 0.54 | Differences between neighboring buses, in steps of the published resolution |
| Manifests, record headers, the index, and the plans of one switch in five snapshots | 0.12 | |

If no reading is decimal, allow 0.8 MB more. Models use zstd. Blobs of release 0.1.0 keep their format.
