# The loss of a small meter held an overload alarm

**Found by** a tester, core10-9. Release 0.2.0 has it too.

**How it showed.** After a meter of 1 kW stopped, the alarm of a cable stayed active at a true loading of 0.29.

**Cause.** A loading that had become undetermined counted as missing, whatever its exposure.

**Fix.** The exposure decides if it covers all unmeasured flows. The earlier rule remains where it does not: with two unmeasured sources, whose errors are absent or can cancel, a stale zone,
an unmeasured load without a specified power, which the load ratio omits, or a dependence on feeders beyond those solved.
An unmetered load that the estimate puts above 20 times its specified power now has a deviation too, because only that rule had kept its alarm.

**Tests.** `LossOfASmallMeterDoesNotHideARecovery`, which fails without the fix, and `LossOfTheFlowSensorOfAnUnexplainedLoadDoesNotClear` for the converse.
`AlarmFollowsThePowerFlow` passes with 15,000 seeds.
