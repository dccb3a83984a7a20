# An undervoltage behind a wrong tap cleared when its voltmeters stopped

**Found by** black-box testing.

**How it showed.** The true voltage stayed at 0.914 pu. Without the two voltmeters, the estimate was 0.960 ± 0.006 pu, and the alarm cleared.

**Cause.** The [exposure](../alarm-exposure.md) took the model as right. But the estimate reverts to the reported tap, as it does to a prior.

**Fix.** An alarm stores the branches whose drop the readings of its violations contradicted, with that residual. What a later estimate has lost of it is one more error that the exposure propagates.
The row gets the square of that error as a further variance, so one voltmeter still shows a repair. The cost is at most 100 kB of an area's state.

**Rejected, by reasoning.** A fixed error for every transformer would hold each alarm whose voltmeter is lost, also behind a right tap.

**Test.** `LostReadingTest.LossOfTheVoltmetersBehindAWrongRatioDoesNotClear`.
