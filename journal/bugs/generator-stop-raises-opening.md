# Solar plants that stopped together raised confirmed opening alarms

**Found by** an independent tester, as accuracy-11.

**How it showed.** A curtailment of all metered plants raised 69 confirmed `unreported_opening` alarms in 8 SimBench substations.

**Cause.** The rule that loads do not stop together was applied to generators too, and ignored the flow above the section.

**Fix.** A section in which only generators, or flows toward only generators, have stopped needs further evidence (`alarms/generator_stops.h`). An opening also removes the section's unmetered loads from the nearest power flow above it, which confirms the alarm.
If that flow cannot tell, the alarm is unconfirmed. Dropping generators from the rule would have been shorter, but loses every opening that only they show.

**A regression.** The first fix raised that alarm only while other generators kept running, and so [missed real openings](opening-above-all-generators.md).

**Tests.** `GeneratorStopTest` in `tests/unit/alarms/outages_test.cpp`.

**Cost.** One more pass over a feeder's readings in each examination of an interruption. No format changes.
