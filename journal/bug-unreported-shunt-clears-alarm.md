# Open: an overvoltage from an unreported shunt clears when its voltmeters stop

Found by a tester, operator8-3. Release 0.2.0 has it too. A capacitor that was reported as disconnected kept a bus at 1.065 pu.
Without the voltmeters, the estimate was 1.016 ± 0.006 pu, and the alarm cleared without `data_missing`.

The estimate reverts to the reported status, as it does [to a reported tap](bug-wrong-tap-clears-alarm.md). But an alarm's deviations cover only voltage drops and placeholders.

Test, expected to fail: `test_overvoltage_from_an_unreported_shunt_outlasts_its_voltmeters`.
