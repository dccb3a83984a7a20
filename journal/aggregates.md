# Aggregates

## The problem

A year of estimates of 40,000 buses takes 55 TB on three stores, and a week's CSV took four hours. The goals were 50 GB per copy and year, one bus's year in a second,
a week's report in a minute, and aggregates that equal the estimates through crashes.

## Who computes them

Only the last option was built.

| Option | Verdict |
|---|---|
| The workers, which have the values | A worker does not know which of its passes was committed, and its sums die with it |
| A batch at the end of each interval | Reads 300 estimates and their plans again, in all areas at once |
| **A gateway of the area follows the commit log, and a compare-and-swap saves the result** | The estimate is usually still cached. The sums in memory are only a cache, so a restart repeats at most one interval |

Sums are integers in units of 2⁻²⁴. So a part of an interval can be saved and continued, and a bus that switching has moved has two partial rows that merge exactly.

## The layout

One blob per interval would make a bus's year 52,560 reads. So 144 intervals are merged into 256 buckets by element. Stores never delete a permanent blob,
so keeping both forms would double the space. The intervals' blobs therefore *expire* at the time of their merge, and the coordinators never let expiry pass the slowest area's cursor.
That one rule also keeps every estimate until it is aggregated.

Merged blocks are not permanent either: they expire in 1,000 years. A permanent blob that a store misses goes into etcd, 40 MB per day and area, and all permanent blobs share one segment, which a crash has to check.

With a retention of seconds, holding expiry for a 10-minute interval would have changed what that setting means. A gateway therefore saves a partial interval once its cursor is older than half of the retention.

## Measured

The preset under field conditions, with an interval of one snapshot, so that 34 minutes stand for a week.

| | |
|---|---|
| A merged block of 144 intervals, loadings included | 39.7 MB, which is 14.5 GB per year. With 300 samples per interval, the range and the sum are not 0: I estimate 4 more bytes per row, or 23 GB |
| One bus's week, through the Python client | 19 to 27 ms in three reads, from the page cache. A year has 52 times the blocks, and was not run |
| The week's report of all 40,000 buses | 16.5 s, with 32 other processes running. With 76 it took 173 s, because the gateway decodes at idle priority |

## A whole year

`benchmarks/long_history.py` restores a backup that has 365 blocks in 365 segments, and reads them from real processes. Its rows come from a simulated day of 400 buses, with 300 samples per interval.

- The estimate of 23 GB was too low: a day takes 86 to 88 MB, or 31 to 32 GB a year. Repeating only the first 12 intervals gives 38 GB.
- A bus's year takes about as long with 800 buses as with 40,000. Its cost is not the bytes, but opening each day's segment twice, for the index and then for the bucket, which a store does one at a time.
  On two cores at a load average of 35 to 65 it took 0.4 to 0.9 s, and 1.2 to 1.3 s the first time; on four, 0.25 to 0.6 s, and 0.6 to 0.98 s from the disk. So the goal of one second has no margin on a busy machine. A bucket's reference in the page would halve the openings, but make a page 256 times as large.
- A week's report took 22 to 32 s in nine runs at 40,000 buses, and 4 s at 800.
- The first version of the benchmark let old days refer to the newest day's buckets. A restore remembers only the blobs that snapshots can share, so it began to upload 31 GB.

## The presets

The standards' own texts were not accessible. powerstandards.com's tutorial on voltage regulation confirms both low-voltage presets, and gives ANSI C84.1's range A above 600 V, which was added.
No source that could be opened gave a separate range B for that level, or EN 50160's present limits for medium voltage. One meter's manual has ±10% for 95% of a week, which the preset already applies there.

## What went wrong

- An empty bucket had an empty reference. A backup finds references by reflection, and took it for a missing permanent blob.
- The same run showed a leak that has nothing to do with aggregates: the alarms' kept readings wrote 670 MB of permanent blobs in 25 minutes.

An independent test compared 15,200 rows with 150 estimates through kills and pauses of both gateways and a store, and found them equal.

## What remains

- A read of one bus visits every area's blocks. A set of the IDs that an area has ever had would remove that.

