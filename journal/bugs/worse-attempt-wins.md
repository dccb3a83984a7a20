# The attempt with more stale zones could win

Recorded by the project as K55, and never seen in a run. A test showed it: the coordinators cannot reach each other, one lacks a feeder and the other two. Both
waited until 1,300 ms, and the one nearer to etcd won.

The wait now grows by up to 25 ms with the share of the zones or slices that an attempt lacks. So a much worse attempt loses, and two that differ by a few zones
still race. Ordering those exactly needs an exchange through etcd, which adds a transaction to the last 100 ms. It takes two faults, and the zones are flagged.
Cost: such an estimate is up to 25 ms later.

Test: `SeparatedCoordinatorsTest.FewerStaleZonesWinAlthoughTheCoordinatorsCannotReachEachOther`.

The skip's race is real too. At a period of 200 ms, a coordinator that is cut off for one snapshot skips it while its slow twin could still commit. That takes two faults,
and the skip is reported. Waiting for the commit cutoff instead would leave the first snapshot after every pause [one period](fixture-cutoffs-leave-one-period.md).

## Both races, by asking a third node

Two coordinators that can publish both reach a majority of the stores that give the time, so one store reaches both. The stores now relay the notice of an incomplete attempt. The better attempt then
commits at once, 200 ms before the worse one may, and no transaction is added. Notices carry their time, so that a slow relay cannot replace a newer one.

Before an early skip, a coordinator asks the gateways to repeat their frame notices, as it does after a restart. A repeated notice starts a round, so the skip waits for the commit cutoff.

Cost: up to ten messages per incomplete attempt, and a few queries per gateway for a snapshot without frames that delays another. A coordinator that reaches no gateway can still skip early, because it cannot tell a slow twin from a dead one.

Tests: `FewerStaleZonesWinAlthoughTheirCoordinatorIsFarFromEtcd` and `CoordinatorThatMissedASnapshotDoesNotSkipItsSlowTwinsAttempt`, which were expected failures.
