# After a step back, the cluster time was that of one fast store

Found by the simulator (seeds 72000658, 72001576 and 72006211 at `f6a69a79`), as skips up to 0.7 s before their cutoff. When a quorum proves the cluster time early, it falls to the latest
of their clocks, so that one slow clock cannot pull it down. After a step of all clocks had ended, the latest was a store's that was also wrong by itself, and no quorum had reached that time.

A correction of a second or more now starts from nothing, like a new coordinator: the time is the one that a quorum has reached. That can be too late until the next reply, which only delays.
Taking that time for every correction was rejected: a drift of 1 ms and one clock that is an hour slow would then move it by an hour.

Tests: `ClusterClockTest.StepBackDoesNotEndOnOneFastClock` and `SmallCorrectionDoesNotEndOnOneSlowClock`.
