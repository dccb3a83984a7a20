# A rejected voltmeter between phases raised no alarm, or a false one

**Found by** an independent tester.

**How it showed.** A sag to 0.75 pu that only a 240 V, line-to-line or symmetric meter showed raised no alarm. Behind a 110/22 kV transformer, a reading of 1.03 pu raised three undervoltage alarms of 0.893.

**Cause.** A reading became an observation only if its channel was exactly one of the judged magnitudes, and its value was taken as per unit although the channel has a coarse scale (1/2 instead of 1/√3).

**Fix.** `find_measured_phases` returns every phase that the channel spans, and its reading at 1 pu from the scale and the wiring.

**Test.** `test_line_voltage_alarms.py`.

**Cost.** A meter across two phases raises two unconfirmed alarms, although one phase may be sound. If the rejection leaves an ungrounded bus unobservable, the reading has no expected value and still raises nothing (K542).
