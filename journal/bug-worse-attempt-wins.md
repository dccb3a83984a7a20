# The attempt with more stale zones could win

Recorded by the project as K55, and never seen in a run. A test showed it: the coordinators cannot reach each other, one lacks a feeder and the other two. Both
waited until 1,300 ms, and the one nearer to etcd won.

The wait now grows by up to 25 ms with the share of the zones or slices that an attempt lacks. So a much worse attempt loses, and two that differ by a few zones
still race. Ordering those exactly needs an exchange through etcd, which adds a transaction to the last 100 ms. It takes two faults, and the zones are flagged.
Cost: such an estimate is up to 25 ms later.

Test: `SeparatedCoordinatorsTest.FewerStaleZonesWinAlthoughTheCoordinatorsCannotReachEachOther`.

The skip's race is real too. At a period of 200 ms, a coordinator that is cut off for one snapshot skips it while its slow twin could still commit. That takes two faults,
and the skip is reported. Waiting for the commit cutoff instead would leave the first snapshot after every pause [one period](bug-fixture-cutoffs-leave-one-period.md).

Expected to fail: `FewerStaleZonesWinAlthoughTheirCoordinatorIsFarFromEtcd` and `CoordinatorThatMissedASnapshotDoesNotSkipItsSlowTwinsAttempt`.
