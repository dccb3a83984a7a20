# A moved feeder gets a second alarm after missing readings

**Found by** an independent tester as a lead, and reproduced by another. It is open, as K645.

**Symptom.** Four areas had 24 lasting alarms, and an activation moved two substations to other areas. Then both gateways of two areas were killed for six periods, and ten of twelve streams failed for two.
Four such rounds left 32 active alarms. Without the failed streams, or with one gateway killed at a time, there were 24. The simulated cluster shows it with a delay too.

**Cause,** from reading the code. `Evaluation::update_state` keeps the start of a violation that it leaves to another area only if the current estimate shows that violation.
After a snapshot without a value, the violation counts as new, and `ForeignAlarms` assumes that the lagging area's alarm may have cleared. But missing data clears no alarm.

**Possible fix,** not tried. Keep an entry of `deferred_violations` while its feeder has no values. `Observations` would have to distinguish such a feeder from one within its limits.

**Test.** `MovingAlarmsTest.AreRaisedOnceIfReadingsAreMissingWhileTheirEarlierAreaLags`, an expected failure.
