# A cluster that became slow skipped several snapshots before its cutoffs adapted

Recorded by the project as K33. The cutoffs follow the shortest of three attempts, and an interrupted attempt counted with the part that it had been given.
So they moved only after three skips, and then by too little.

An interrupted attempt now counts double, and the shorter of it and its predecessor applies. Following the first at once was the alternative; then any single pause would
cost the next snapshot its late frames. Cost: after two such skips, one snapshot can have earlier cutoffs than it needs.

Test: `StreamTimingTest.ClusterThatBecomesSlowLosesAtMostTwoSnapshots`.

## The first snapshots

They were still lost if a stream was also missing. Nothing is known of the cluster's speed then, and the earliest cutoffs would cost every cluster its late frames.

So the work starts early, and the decision does not. A provisional attempt runs at the cutoff that the last attempt alone suggests, or at the earliest. At the regular time it is used if no frame has come since.
Running one in every snapshot would double the work and the stored shards of a cluster whose sources are spread out.

The first version published at once, 3 ms before a regular attempt would have, and so lost the frame of `UsesAFrameThatArrivesDuringAnAttemptWithoutADeadStream`. Discarding a fast provisional attempt did not help,
because its passes remain. It now waits as long as it took, up to the factor cutoff.

Cost: one more attempt, in a first snapshot or after a slow one, if frames pause and then go on. A cluster that becomes slow in the very snapshot that lacks a stream loses that one, since nothing precedes it.
A burst of switching is limited by the planner's speed, which is unchanged.

Tests: `FirstSnapshotOfASlowClusterIsPublishedWithoutADeadStream` and `SnapshotAfterAnInterruptedAttemptIsPublishedWithoutADeadStream`, which fail without the provisional attempt. `ProvisionalAttemptTest` guards the late frames.
