# Solar plants that stopped together raised confirmed opening alarms

**Found by** an independent tester, as accuracy-11.

**How it showed.** A curtailment of all metered plants raised 69 confirmed `unreported_opening` alarms in 8 SimBench substations.

**Cause.** The rule that loads do not stop together was applied to generators too, and ignored the flow above the section.

**Fix.** A section in which only generators, or flows toward only generators, have stopped needs further evidence (`alarms/generator_stops.h`). An opening also removes the section's unmetered loads from the nearest power flow above it, which confirms the alarm.
If that flow cannot tell, the alarm is unconfirmed, and requires that the feeder's other generators keep running. Dropping generators from the rule would have been shorter, but loses every opening that only they show.

**What remains.** An opening above all generators of a feeder raises no alarm if only an ammeter, or a flow with a second supply beyond it, is above.

**Tests.** `GeneratorStopTest` in `tests/unit/alarms/outages_test.cpp`.

**Cost.** One more pass over a feeder's readings in each examination of an interruption. No format changes.
