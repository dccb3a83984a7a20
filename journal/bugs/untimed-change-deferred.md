# A change without a time missed a snapshot silently

**Found by** black-box testing.

**How it showed.** One client sent a tap change for 1.9 s ahead, and another opened a line without a time. The next snapshot had the line closed, and nothing had `too_late_for`.

**Cause.** A version starts no earlier than its predecessor, but only a request with `effective_time_ms` could be late.

**Fix.** Any switching that starts after its requested snapshot names the snapshots that it misses. The cluster's own versions, activations and calibration actions do not: an estimate without them has no outdated state.

Starting the change earlier than its predecessor was rejected, because a snapshot's version must contain all earlier ones.

**Test.** `TopologyLogTest.ChangeWithoutTimeNamesTheSnapshotThatItsPredecessorMakesItMiss`. **Cost.** None.
