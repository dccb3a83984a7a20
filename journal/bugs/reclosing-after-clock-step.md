# After a phasor unit's clock went back, one change blocked the next

Found by black-box testing. A clock went back by 38 s with STAT 0. An opening was logged on arrival, and the next closing only when the
unit's clock had passed that time.

The closing was later than the unit's newest report from before the step, so it was in order, and was taken for part of a delayed stream.
A unit whose out-of-order report has settled now counts as unsynchronized until its time is current again. One reordered datagram does not settle.

Test: `PhasorBreakerTest.ClockThatWasSetBackIsUnsynchronizedUntilItsTimeIsCurrent`. Cost: such a unit shares the
[limit](imprecise-block-reverts-breaker.md) of an unsynchronized one.
