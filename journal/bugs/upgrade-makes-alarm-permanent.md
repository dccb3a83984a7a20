# An alarm that was active at the upgrade from 0.2.0 never cleared

**Found by** black-box testing. A regression from the [fix for substitutes](substitutes-clear-alarm.md).

**How it showed.** All buses returned to 1.00 pu with the same sensors, and the alarm stayed active with `data_missing`.

**Cause.** 0.2.0 stored only the worst element's standard deviation. Every element inherited it for good, so those with over twice that value seemed to have lost their readings.

**Fix.** An unknown standard deviation is infinity, which the element's next violation replaces.

**Test.** `EvaluationTest.AlarmWithoutElementSigmasClearsAfterARecovery`.

**Cost.** Until that violation, an alarm of 0.2.0 clears by the rules of 0.2.0.

**Later.** [One rule by sensitivity](../alarm-exposure.md) replaced this fix, and `lost_readings_test.cpp` its tests.
