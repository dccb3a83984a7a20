# A phasor unit's breaker was not followed after its clock was set back

Found by black-box testing. A unit lost its time and went back an hour, and its breaker's next opening was never logged. If the
breaker had never operated, the opening was logged an hour back, and `too_late_for` named an hour of correct estimates.

An [older report](switch-clock.md) applies only after its source has progressed, and only a broker reported progress. The time was
used as the effective one even if STAT declared it unsynchronized.

A unit repeats its states, so its messages now count as progress, and its older reports [settle](replay-after-restart.md) as a broker's do.
An unsynchronized time that is over a period old still orders the unit's reports, but the change is effective on arrival.

Treating every unsynchronized report as one without a time was considered. A C37.118 connection has no probes, so the backlog of a paused
gateway would then pass as new, and most losses of synchronization leave the clock right to a millisecond.

Test: `CollectorTest.BreakerOfAPhasorUnitIsFollowedAfterItsClockIsSetBack`. Cost: while such a clock is behind, a change can be
logged three periods late, and is unknown meanwhile.
