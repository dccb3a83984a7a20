# A slow stream lost two timely frames after a coordinator's restart

**Found by** an independent tester (core-1).

**How it showed.** A stream sent every fifth snapshot. After one of two coordinators had restarted, the next two estimates that should have had it were committed without it.

**Cause.** The manifests made the stream silent, but only a host's memory had the interval at which it is due.

**Fix.** A manifest's entry for an absent stream has the stream's two newest timely snapshots. The estimate that ends an absence has such an entry too.

**Test.** `StreamTimingTest.RestartedCoordinatorsAwaitAStreamThatSendsEveryFifthSnapshot`.

**Cost.** Two fields of `Manifest.AbsentStream`: 14 bytes per absent stream and estimate.
