# An accurate head sensor does not clear an alarm whose meter is replaced

Found by black-box testing. A pseudo value replaced a load's meter, and the load fell. The loading was 0.376 ± 0.02, but the alarm stayed active with `data_missing`. 0.2.0 clears it.

A flow sensor above removes at most half of the exposure, whatever its sigma.

**Fix.** The exposure follows from the [sensitivity of the estimate](../alarm-exposure.md).

**Test.** `LostReadingTest.HeadSensorShowsARecoveryAfterTheLossOfTheMeters`.
