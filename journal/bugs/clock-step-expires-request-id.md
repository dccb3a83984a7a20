# A forward step of the clocks expired a request_id early

**Found by** the simulator.

**How it showed.** After a step of 10 minutes and over 1,000 later versions, a repeated request was applied again.

**Cause.** A version's age was a difference of cluster times.

**Fix.** A coordinator measures it on its monotonic clock, from when it indexed the version. That is a lower bound of the real age. The window's start is still recorded in the log, so both coordinators agree on it.

**Test.** `ChangeRequestsTest.RequestIdIsRememberedAcrossAForwardStepOfTheClocks`, which was an expected failure.

**Cost.** A coordinator does not advance the window in its first 10 minutes, so the index can hold that much more.
