# Open: a held or distant voltmeter above a wrong tap clears an alarm

**Found by** a tester, core13-1. Release 0.2.0 has it too. It is the remainder of [an earlier fix](bug-contradicted-voltmeter-clears-alarm.md).

**How it showed.** A wrong substation tap kept a feeder at 0.93 pu, and the 20 kV voltmeters stopped. The alarm cleared when the correct 110 kV reading was held between two reports.
It also cleared if that reading was fresh, but 100 m of line from the transformer.

**Cause.** `track_deviation` applies the deviation of a contradicted voltage only to a fresh reading at a transformer's bus. That of a held value ends with the sensor's next value.

**Test, expected to fail.** `test_voltmeter_above_a_wrong_tap_does_not_clear_an_undervoltage`.
