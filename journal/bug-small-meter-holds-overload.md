# Open: the loss of a small meter holds an overload alarm

Found by a tester, core10-9. Release 0.2.0 has it too. After a meter of 1 kW stopped, the alarm of a cable stayed active at a true loading of 0.29.

A loading that has become undetermined counts as missing, whatever its exposure. No fix was built. By reasoning, dropping that rule would clear the alarm of a line between two unmetered sources when its flow sensor stops, because such sources add no exposure.

Test, expected to fail: `LossOfASmallMeterDoesNotHideARecovery`.
