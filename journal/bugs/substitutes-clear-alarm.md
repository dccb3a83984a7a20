# Pseudo values cleared an alarm

**Found by** black-box testing, which also suggested the gradual loss.

**How it showed.** A 400 V grid was at 0.917 pu and overloaded. Its meters stopped, its loads got pseudo values, and both alarms cleared at 1.013 ± 0.025 pu.

**Cause.** The [rule for lost readings](lost-readings-clear-alarm.md) required the status `inferred`, and a pseudo value counts as a reading. It also compared with the standard deviation
of the last violation, so readings that were lost in small steps never doubled it.

**Fix.** The rule also covers a feeder with held or pseudo values, the feeders that own its border buses, such as its substation, and those that hang on its own buses. It compares with the smallest
standard deviation of the violation.

| Option | Verdict |
|---|---|
| Any doubled standard deviation counts as missing | A rollback of the calibration, or the loss of a redundant meter, would hold a measured recovery for ever |
| Only the element's own zone | A transformer's flow, and a voltage down the feeder, rest on the loads of other zones |

**Tests.** `EvaluationTest.ValueThatFallsBackToSubstitutesCountsAsMissing` and `GradualLossOfReadingsDoesNotClear`.

**Cost.** Where substitutes were permanent, an alarm stayed active while its standard deviation was doubled for any reason. [A later fix](permanent-substitutes-hold-alarm.md) narrowed the rule.

**Later.** [One rule by sensitivity](../alarm-exposure.md) replaced this fix, and `lost_readings_test.cpp` its tests.
