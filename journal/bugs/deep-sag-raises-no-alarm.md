# The deeper a sag, the less it alarmed

**Found by** independent testers, as accuracy-3 and view-3.

**How it showed.** Voltmeters at 0.15 to 0.45 pu behind a broken conductor raised no alarm in 8 of 49 cases, although shallower sags did. Nor did a feeder whose voltmeters read 0 when its breaker was wrongly reported as closed.

**Cause.** A rejected reading raises an unconfirmed alarm if the published sigma covers it. But an inferred bus's sigma stops at 0.05 pu, which covers a sag of 0.275 pu. And an outage makes its zone suspect instead of widening the error bars.
The opening alarm did not rise either: a backfed conductor carries current, and the dead feeder's readings had been zero before.

**Fix.** A sigma at its limit covers any possible voltage, and a zone that is suspect for a switch state covers a reading of 0. So a dead section with a voltmeter now has an undervoltage alarm, beside its opening alarm if that rises.

**Tests.** `SagDepthTest` and `DeadVoltmeterTest` in `tests/unit/alarms/outages_test.cpp`.

**Cost.** A few comparisons per rejected reading. No format changes.

**Open (K283).** That also trusts a 0 beside a working voltmeter. The collector has no inputs, so an attempt let any other unrejected voltmeter at the bus refute it, unless a stopped section contained the 0.
An independent tester showed that a silent or pseudo voltmeter then hid a real outage, in a loop and wherever the 0 was the only reading beyond the opening. No alarm of any kind rose, which is worse than a false unconfirmed one, so it was reverted.
A fix needs to know whether the other voltmeter has delivered. Test: `UnmeasuredVoltmeterRefutesNoOutageThatOneVoltmeterShows`.
