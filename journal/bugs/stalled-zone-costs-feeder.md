# A stalled zone cost its whole feeder when frames were late

Found by black-box testing. With frames at 750 ms, or one missing stream, a stalled zone made all zones of its feeder stale, and with several areas those
of its substation.

A stall was detected after 400 to 500 ms, but the factor cutoff is only 150 ms after the input cutoff.

A short threshold everywhere would take every preempted thread of a busy worker for a stall, and add passes to an overload. So it applies only where there is
no time left and it is free: after the input cutoff, on a worker with no waiting pass, a zone counts as stalled after 50 to 75 ms. A false alarm costs one pass.
The first pass goes on, and a factor with a stale zone is not used before the factor cutoff.

Such an estimate is still published at the factor cutoff, not at 600 ms as in 0.1.0 (K60): waiting gives the zone its chance, and meets the deadline.
Cost: running passes are sampled every 25 ms instead of every 100 ms. At periods below 2 s, the cutoffs can be closer than the 75 ms.

Test: `FaultToleranceTest.StalledZoneAloneIsStaleIfFramesAreLate`.
