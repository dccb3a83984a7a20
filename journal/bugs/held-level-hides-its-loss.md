# The loss of another feeder's held voltage cleared an alarm

**Found by** black-box testing. Release 0.2.0 has it too.

**How it showed.** During an undervoltage, the only voltage reading was a correct held value in another feeder of the busbar. When a pseudo value replaced it, the alarm cleared at a true 0.89 pu.

**Cause.** An alarm lacked the deviations of other feeders, so it took no level from their held voltages. The violation then stored the whole exposure of an unmeasured level, 0.1 pu, which the loss cannot increase.

**Fix.** An alarm has the voltage deviations of all feeders that can give its level, and a held voltage counts there as in its own. The alarms of a busbar thus have the same ones.
So at the area's limit, copies of a sensor's deviation are dropped first (`CopiesOfASensorDeviationEvictNoOther`).

**Cost,** together with that of [this fix](held-voltmeter-above-wrong-tap.md) and [this one](held-meters-clear-overload.md). One run each of 80 snapshots of the 40,000-bus preset under field conditions, on a loaded machine:

| Open alarms | CPU s per evaluation: before | After | Alarms with `data_missing`: before | After |
|---|---|---|---|---|
| 46 | 0.120 | 0.131 | 0.7 | 0.7 |
| 230 | 0.401 | 0.406 | 15.9 | 15.8 |

With 46 alarms the state has 1,616 deviations instead of 548.

**Tests.** `test_pseudo_voltage_in_another_feeder_does_not_clear_an_undervoltage` and `HeldVoltageOfAnotherFeederIsAMeasuredLevel`, which fail without the fix.
`OldHeldVoltageOfAnotherFeederDoesNotClear` erased all deviations to isolate an alarm from the others. It now removes those alarms instead.

**Second reading.** Justified, but narrower. The old form fails now, because an alarm needs its own copy of that deviation. The new form fails if a held voltage's deviation is not recorded.
No test covers an alarm that has lost this copy at the area's limit of deviations.
A further reader compared both forms without running them, and agrees: the readings and the assertions are unchanged, but the alarm now keeps its own deviations.
