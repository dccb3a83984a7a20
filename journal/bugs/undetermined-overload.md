# An overload raised no alarm if its flow depended on any prior

**Found by** black-box testing. Release 0.2.0 has it too.

**How it showed.** Two ammeters and 25 load meters showed a cable at 154%. One load of 1 kW on each side had no meter, so its loading was null, and no alarm was raised.

**Cause.** The alarms used only published loadings. The rank analysis withholds a flow that depends on a prior by any amount, and counts no current's magnitude.

**Fix.** The evaluation computes those loadings from the stored voltages and corrections. One is a violation if it passes the limit by its significance and its [exposure](../alarm-exposure.md) together, so priors raise no alarm.
It can end only a violation that was undetermined too. The published flows are unchanged.

**Cost.** The evaluation computes the flows of such a zone twice. It reads a feeder's inputs in each snapshot in which an undetermined loading is significantly above the limit.

**Tests.** `LostReadingTest.UndeterminedLoadingRaisesAndClearsAnAlarm` and `PriorsRaiseNoOverloadAlarm`.
