# After `accept-loss`, a timeout omitted intact estimates from the aggregates

**Found by** a developer, as the same mistake that the merge of blocks had.

**How it showed.** An operator accepts a range that is wider than the loss, such as from 0. Any failed read inside it, also a timeout or a full task queue, moved the aggregator to the end of the range.
The intact estimates then expired without an aggregate. The first state of area 0 did the same.

**Fix.** A failed read omits something only if most stores of the blob report it absent, and then only what needs that blob: one estimate, or the records of one archive of the commit log.

**Options.** The coordinators' unreadable ranges would skip a long loss in one step. But their scrubber counts timeouts too, and takes the estimates between two unreadable ones as lost until its pass ends.

**Cost.** Each lost estimate takes two reads that end when the stores have denied the blob, and the first of a run takes the timeout of 3 s. If most stores of a blob stay silent, the aggregation waits until they are replaced or drained.

**Tests.** `AcceptedLossOmitsOnlyTheEstimatesThatAreAbsent` and `AcceptedLossOmitsOnlyTheRecordsOfAnAbsentArchive`.
