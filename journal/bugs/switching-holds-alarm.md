# Switching kept recovered alarms active

**Found by** black-box testing. [An earlier fix](lost-readings-judged-by-feeder.md) caused both. An operator ended an overload by closing a parallel cable, or an overvoltage by reconnecting a section.
The alarm stayed active with `data_missing`, because an unrelated load always had a pseudo value.

**Cause.** Switching raised the exposure, and that counted as a loss of readings.

**Fix.** An alarm stores a hash of the spanning tree and specified powers behind its exposures. Once the hash has changed, the share of substitutes must double too, as before the earlier fix.
The topology version would not do, since switching in any other feeder changes it.

**Tests.** `ClosingAParallelLineDoesNotHideARecovery`, `ConnectingALoadDoesNotHideARecovery`.

**Left.** After switching, both errors of the earlier rule are possible until the alarm clears. `LossAmongSubstitutesAfterSwitchingDoesNotClear` is the expected failure.

**Later.** [One rule by sensitivity](../alarm-exposure.md) replaced this fix, and `lost_readings_test.cpp` its tests.
