# An accurate head sensor does not clear an alarm whose meter is replaced

Found by a tester, core7-2. **Open.** A pseudo value replaced a load's meter, and the load fell. The loading was 0.376 ± 0.02, but the alarm stayed active with `data_missing`. 0.2.0 clears it.

A flow sensor above removes at most half of the exposure, whatever its sigma. That rule stays, because without it a real overload's alarm cleared, which is worse.

No fix was built. By calculation, bounding the exposure by that sigma is not enough: it would still grow by 0.029, more than the standard deviation.
The rule would also have to accept a value that is within its limit by more than its exposure.

Expected failure: `LostReadingTest.HeadSensorShowsARecoveryAfterTheLossOfAMeter`.
