# A delayed C37.118 stream reverted a breaker

Found by black-box testing. One gateway's stream was 12 s behind. The breaker opened once, and the log got open, closed and open.

The fix for a [clock that is set back](phasor-unit-clock-set-back.md) let every report settle, and a settled report is ordered by its
arrival. A C37.118 connection has no probes, so the delayed `closed` seemed later than the opening.

A unit's report now settles only if there is evidence against its clock: it is older than an earlier report, or STAT says unsynchronized.

Test: `CollectorTest.DelayedStreamOfASynchronizedPhasorUnitDoesNotRevertANewerChange`. Cost: if a clock goes back without that bit and
every gateway then restarts, the state is unknown until the clock passes the last change. A stream that is both unsynchronized and over
three periods late [looks like a slow clock](late-unsynchronized-stream.md).
