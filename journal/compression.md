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
