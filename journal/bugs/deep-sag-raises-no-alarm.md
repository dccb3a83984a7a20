# The deeper a sag, the less it alarmed

**Found by** independent testers, as accuracy-3 and view-3.

**How it showed.** Voltmeters at 0.15 to 0.45 pu behind a broken conductor raised no alarm in 8 of 49 cases, although shallower sags did. Nor did a feeder whose voltmeters read 0 when its breaker was wrongly reported as closed.

**Cause.** A rejected reading raises an unconfirmed alarm if the published sigma covers it. But an inferred bus's sigma stops at 0.05 pu, which covers a sag of 0.275 pu. And an outage makes its zone suspect instead of widening the error bars.
The opening alarm did not rise either: a backfed conductor carries current, and the dead feeder's readings had been zero before.

**Fix.** A sigma at its limit covers any possible voltage, and a zone that is suspect for a switch state covers a reading of 0. So a dead section with a voltmeter now has an undervoltage alarm, beside its opening alarm if that rises.

**Tests.** `SagDepthTest` and `DeadVoltmeterTest` in `tests/unit/alarms/outages_test.cpp`.

**Cost.** A few comparisons per rejected reading. No format changes.

**Later (K283).** That also trusted a 0 beside a working voltmeter. The collector has no inputs, so another voltmeter at the bus refutes it unless that is rejected too, or all readings beyond the bus are zero.
Inside a loop, a silent second voltmeter can thus hide the undervoltage alarm of an outage; the zone is still suspect.
