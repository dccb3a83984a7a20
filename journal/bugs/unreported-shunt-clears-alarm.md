# An alarm from a wrongly reported shunt cleared when its sensors stopped

**Found by** black-box testing. Release 0.2.0 has it too.

**How it showed.** A capacitor that was reported as disconnected kept a bus at 1.065 pu. Without the voltmeters the estimate was 1.015 pu, and the alarm cleared.

**Cause.** An alarm stored the [deviations](wrong-tap-clears-alarm.md) of branches only. The estimate reverts to a shunt's reported status too.

**Fix.** It also stores a shunt's power beyond that of its status. So each row of the model that readings can move has a deviation. They are now complex, and an area keeps 4,500 instead of 10,000,
which `LargestStateFitsIntoAnEtcdRequest` now includes.

**Tests.** `test_overvoltage_from_an_unreported_shunt_outlasts_its_voltmeters`, and `ModelErrorTest`, which compares lost sensors and repairs with a power flow. They fail without the fix.
With 2,000 seeds for each of three errors of a shunt and three of a branch, no alarm cleared wrongly and no repair was held.
