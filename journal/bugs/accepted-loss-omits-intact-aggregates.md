# After an accepted loss, a timeout deleted intact aggregates

An independent tester of [the omission of lost blocks](unreadable-aggregate.md) accepted a range that included intact intervals, and later paused the stores. A read gave 200 with no rows.
A pause of 11 s during the merge deleted 1,350 of 18,200 rows for good, under a healthy status. An acceptance never ends, so any later outage could do that.

The check of an accepted block took a blob that no store had returned within 10 s for lost. A bucket, an index or a page is now omitted only if most of its stores report it absent.
After a timeout, the read gets 503 and the merge is repeated. Requiring the answer of every store was the alternative, and would fail each read of the alarm log while one store is down.

Cost: a read waits about 400 ms for each lost blob's last store. While most stores of an accepted blob are down, its reads and its merge wait until they are restored or replaced.

Not changed: if an *estimate* of an accepted range cannot be read, for any cause, the aggregation omits the rest of that range, as the manual says.

Tests: `AcceptedLossOmitsNoIntervalWhoseStoresTimeOut` and `EarlierPagesAreRead`.
