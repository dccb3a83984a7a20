# A snapshot that had waited for a cutoff was occasionally skipped (K76)

Seen twice: once in CI, in the test of a zone that stalls on both twins, and once in 72 snapshots at 400,000 buses, in a snapshot that waited for a failed stream. Both reasons were "not durable before the cutoff".

Both attempts had started at a cutoff, 300 and 450 ms before the commit cutoff. The neighbors of the second took up to 1,336 of the 1,400 ms. Standby backups and the hedge budget were suspected, but
neither is needed: in virtual time, writes of 170 ms suffice for the first case. Thirty runs of the system test on four saturated cores did not fail, so what slowed that run of CI is unknown.

The attempt now [runs ahead of the cutoff](../speculative-attempts.md). A stall of all disks for the last 300 ms still cost such a snapshot, because the root's manifest was written after the cutoff.
With one area, a coordinator now writes the manifest that a confirmation would give as soon as the shards are durable, and omits the second write if its reference is the same.
Only etcd's append remains, which is repeated beyond the commit cutoff. With several areas the root does the same with [predicted certificates](../tree-coordination.md#speculation) (J38).

Tests: `FaultToleranceTest.StalledZoneCostsNoSnapshotIfItsWritesOutlastTheTimeAfterTheFactorCutoff`, `StalledZoneCostsNoSnapshotIfAllDisksStallFromTheFactorCutoffToTheCommitCutoff`, `AreasTest.SlowTreeFinishesTheEstimateWithoutAFailedStreamBeforeTheInputCutoff` and `SpeculativeEstimateNeedsNoDiskAndNoCorrectionAfterTheInputCutoff`.
