# An alarm cleared when its meter stopped

**Found by** black-box testing. Release 0.2.0 has it too.

**How it showed.** A transformer stayed at 137%. Its load's meter stopped, or only its Q, and the alarm cleared without `data_missing`. A meter that delivered in every second snapshot raised no alarm.

**Cause.** A head sensor or a few voltmeters kept the bus `estimated`, and the rule for lost readings needed `inferred` or a substitute.

**Fix.** The [exposure](../alarm-exposure.md) replaced that rule. These three scenarios pass on a cluster with no further change. The fourth needed [another](wrong-tap-clears-alarm.md).

**Test.** `LostReadingTest.AbsentMeterOfAnOverloadDoesNotClear`. It also asserts that the same estimates raise no alarm without exposures.
