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

## What went wrong

- An empty bucket had an empty reference. A backup finds references by reflection, and took it for a missing permanent blob.
- The same run showed a leak that has nothing to do with aggregates: the alarms' kept readings wrote 670 MB of permanent blobs in 25 minutes.

An independent tester compared 15,200 rows with 150 estimates through kills and pauses of both gateways and a store, and found them equal.

## What remains

- A read of one bus visits every area's blocks. A set of the IDs that an area has ever had would remove that.
- The alarm list still keeps only the last 200 cleared alarms of an area. A durable log could use these blocks' pages.
