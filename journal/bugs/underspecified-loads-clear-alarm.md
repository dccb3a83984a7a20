# An alarm cleared on the priors of loads that drew four times their specified power

**Found by** black-box testing. Release 0.2.0 has it too.

**How it showed.** The head sensor and the voltmeters around unmetered loads stopped. The alarm cleared at a true 0.899 pu.

**Cause.** The load ratio of the [exposure](../alarm-exposure.md) took an unmetered load's power from its prior, so it stayed near 1.

**Fix.** It also takes the estimated power. The appliances of a bus that have no fresh reading share its residual by their nominal powers.

**Test.** `LossOfTheSensorsAroundUnderspecifiedLoadsDoesNotClear`, which fails without the fix.

At first that applied to loads without a specified power too, which held 3 alarms in 15,000 random scenarios: `TieClearsTheAlarmOfLoadsWithoutSpecifiedPowers`.
