# With two stores of one feeder down, a switch or a late frame stopped all publication

Found by black-box testing. The promises allow that failure to cost only the feeders of those stores. But after a switch in such a
feeder every snapshot was skipped, and without a switch one frame at 900 ms was enough.

Coordinators did not know which stores were down. A new plan went to the stores of its feeder ID, never became durable, and so its version had no layout.
And each first attempt included the feeder, and found out by a timeout, for which a late attempt had no time.

`StoreMonitor` now probes every store twice a second. A store is unwritable after two missed probes, or while it is full or has a disk error.

- A plan whose usual stores lack a majority goes to others, if those are on as many machines. A write that has lost its majority is abandoned, instead of
  waiting for 30 s. One failed store or machine changes no placement.
- At the factor cutoff, a second attempt starts without the feeders whose stores lack a majority. The first still includes them, since only this
  coordinator may be cut off.
- A worker's batch of writes reports each blob by itself. The simulator test still failed with the first two changes, although the reproduction scripts passed:
  a batch was durable only as a whole, so the feeders that shared it with a blocked one waited for their twins, or became stale too.

Writing those feeders' results to other stores too would keep them fresh. It was not built: twins would have to agree on the stores, which the shard's digest
covers. The report suggested `StoreChannel::is_slow`, but only a read sets that, after 25 ms, so plans would move under ordinary load.

Cost: the probes. Snapshots in the first 2.5 s of the outage can still be skipped.

Tests: `tests/unit/protocol/unwritable_stores_test.cpp`.
