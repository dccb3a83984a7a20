# A stream that sends every fifth snapshot missed each one

Recorded by the project as K54. After three absences a stream is not awaited, so such a stream was silent whenever it sent.

Coordinators now await a silent stream in the one snapshot that continues the interval of its last two frames. That uses it from its third frame on. A longer
silence for streams that have returned was the alternative, but every snapshot between its frames would wait for a second. Cost: one more wait when such a stream dies.

The rest of K54 stays. A stream that returns at an unknown time can only be awaited in every snapshot, which [costs each a second](../silent-streams.md) and
the time for a slow election. A frame after 950 ms leaves too little of the deadline. Both gaps are flagged.

Test: `StreamTimingTest.AwaitsAStreamThatSendsEveryFifthSnapshotOnlyWhenItIsDue`. Expected to fail: `SilentStreamThatReturnsBeforeTheInputCutoffIsUsed`.
