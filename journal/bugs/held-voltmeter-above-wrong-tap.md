# A held or distant voltmeter above a wrong tap cleared an alarm

**Found by** black-box testing. Release 0.2.0 has it too. It is the remainder of [an earlier fix](contradicted-voltmeter-clears-alarm.md).

**How it showed.** A wrong substation tap kept a feeder at 0.93 pu, and the 20 kV voltmeters stopped. The alarm cleared when the correct 110 kV reading was held between two reports.
It also cleared if that reading was fresh, but 100 m of line from the transformer.

**Cause.** Only a fresh reading at a transformer's bus had the deviation of a contradicted voltage.

**Fix.** Every contradicted voltmeter gets one, which applies to its held values too. `find_voltage_deviations` needs no linearization, so it covers all feeders that can give the level.
A later violation ends the deviation only if its exposure has not grown, because without the other voltmeters each estimate agrees with the remaining one.

**What failed.** The limit of 4 σ alone held 2 alarms in 600 seeds of `RecoveryClearsOnceEachSensorHasReportedIt`. There, old held loads outvoted a good voltmeter at the feeder's end, which was the first to show the recovery.
Adding the bus's sigma would not separate the cases: that residual was 4.3 combined sigmas, and that of a faulty voltmeter 4.5. So the limit grows by the part of the feeder's drop that rests on held values. All 2,400 seeds then clear.

**Tests.** `test_voltmeter_above_a_wrong_tap_does_not_clear_an_undervoltage`, `HeldValueOfAContradictedVoltmeterDoesNotClear`, `ContradictedVoltmeterOfAnotherFeederDoesNotClear`
and `ViolationWithoutTheContradictingVoltmetersConfirmsNoVoltmeter`. Each fails without the fix.

**Cost.** After the loss of the other voltmeters, one that a violation contradicted shows a recovery only beyond that contradiction.
