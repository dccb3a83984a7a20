# A cluster that became slow skipped several snapshots before its cutoffs adapted

Recorded by the project as K33. The cutoffs follow the shortest of three attempts, and an interrupted attempt counted with the part that it had been given.
So they moved only after three skips, and then by too little.

An interrupted attempt now counts double, and the shorter of it and its predecessor applies. Following the first at once was the alternative; then any single pause would
cost the next snapshot its late frames. Cost: after two such skips, one snapshot can have earlier cutoffs than it needs.

The first snapshots are still lost if a stream is also missing. Nothing is known of the cluster's speed then, and starting with the earliest cutoffs would cost every
cluster its late frames instead. A burst of switching is limited by the planner's speed, which is unchanged.

Test: `StreamTimingTest.ClusterThatBecomesSlowLosesAtMostTwoSnapshots`. Expected to fail: `FirstSnapshotOfASlowClusterIsPublishedWithoutADeadStream`.

## A provisional attempt, removed

Commit 6b1feec2 started the work early and kept the decision late. With an unknown or slow last attempt, one without the absent frames ran at the earlier cutoff, and was used
at the regular time if no frame had come since. That passed the expected failure and the simulator.

A black-box test showed its cost on real processes. With workers at a duty cycle of 0.2, after a pause of the stores, frames at about 870 ms were missing from 4 of 8 estimates, and from none
before the commit. The likely cause is that the extra passes and shards occupy the workers. Leaving out punctual frames is no better than the skips, so it was removed.
