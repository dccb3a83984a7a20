# One permanent pseudo value kept an alarm active

**Found by** black-box testing. A regression from the [fix for substitutes](substitutes-clear-alarm.md).

**How it showed.** An overvoltage at night ended by day, at 0.957 ± 0.011 pu. No reading was lost, but the alarm stayed active with `data_missing`. A pending alarm did not end either.

**Cause.** Near any substitute, a doubled standard deviation counted as lost readings. But it also grows with the load.

**Fix.** An alarm stores the sum of the held and pseudo shares around it during the violation. That sum must have doubled too.

| Option | Verdict (by reasoning, not measured) |
|---|---|
| Accept a recovery by a large margin | A pseudo value for a light load is many standard deviations below a loading limit |
| Any growth of the sum | The shares are leverages, which also move with the load |
| One sum per element | Up to 480 kB more in an area's etcd value |

**Test.** `EvaluationTest.SubstitutesThatTheViolationHadTooDoNotHideARecovery`.

**Cost.** If the surroundings had many substitutes during the violation, further ones may not double the sum, and can clear the alarm, as in 0.2.0
(`LossOfReadingsAmongManySubstitutesDoesNotClear`, an expected failure).
An `inferred` element is still judged by its standard deviation alone. [A later fix](lost-readings-judged-by-feeder.md) removed both costs for radial feeders.

**Later.** [One rule by sensitivity](../alarm-exposure.md) replaced this fix, and `lost_readings_test.cpp` its tests.
