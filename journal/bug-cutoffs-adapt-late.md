# A cluster that became slow skipped several snapshots before its cutoffs adapted

Recorded by the project as K33. The cutoffs follow the shortest of three attempts, and an interrupted attempt counted with the part that it had been given.
So they moved only after three skips, and then by too little.

An interrupted attempt now counts double, and the shorter of it and its predecessor applies. Following the first at once was the alternative; then any single pause would
cost the next snapshot its late frames. Cost: after two such skips, one snapshot can have earlier cutoffs than it needs.

The first snapshots are still lost if a stream is also missing. Nothing is known of the cluster's speed then, and starting with the earliest cutoffs would cost every
cluster its late frames instead. A burst of switching is limited by the planner's speed, which is unchanged.

Test: `StreamTimingTest.ClusterThatBecomesSlowLosesAtMostTwoSnapshots`. Expected to fail: `FirstSnapshotOfASlowClusterIsPublishedWithoutADeadStream`.
