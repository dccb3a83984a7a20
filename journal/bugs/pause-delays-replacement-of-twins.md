# After a pause of any worker, the feeders of two failed twins stayed stale for up to 8 s

Found by an independent tester, on real processes with four workers. One was stopped for 4 s, and two others for good 6 s later. Three estimates had stale zones. Without the pause, and before the
[adaptive timeout](busy-worker-is-evicted.md), none had.

**Cause.** The longer timeout assumed that a twin covers the silent worker, but applied to all workers.

**Fix.** The workers of a feeder without a live twin keep the timeout of 2 s. The exception is a silence during which another worker returns: that is the shared stall for which the timeout grows.

**Test.** `EvictionTest.EarlierPauseDoesNotDelayTheReplacementOfBothTwins`. **Cost.** Two twins that alone are busy for over 2 s lose their feeders, which were stale until then.
