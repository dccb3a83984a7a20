# Loadings and overload alarms ignored a listed sensor fault (accuracy-5, accuracy-10)

**Found by** an independent tester.

**How it showed.** A flow sensor read 0 or had a wrong ratio. The estimate listed its fault at a probability of 0.99, yet loadings were up to 170 σ off, in 41 of 65 cases on IEEE 123. A real overload's alarm cleared.

**Cause.** The sweeps widen the loads' priors and keep the reading. The table's hypotheses widened only voltages, and an alarm's examination counted only missing and rejected readings as lost.

**Fix.** `hypotheses/flow_faults.cpp` computes the currents under each fault of a flow sensor with a probability above 0.2, and the error bars cover them. The head's shift travels with its border variable, so both feeders round it alike.

**[Fixed later](failed-flow-sensor-clears-overload.md) (K240).** On SimBench, 7 of 12 overload alarms still end when the head sensor fails, although five of those seven loadings now have a wide σ or no value. Counting a newly listed sensor as lost in `reduce_case` changed none of them, and was removed.
A feeder's table does not see the main transformer's sensor, so in two of them the error bars stay narrow.

**Still open (K331).** With other seeds, 3 of 88 cases on IEEE 13 are 7 to 9 σ off, against 17 before, and none of 63 on IEEE 123.

**Options.** Covering only the shift left 3 of 65 cases, because the flow without the reading rests on priors. With two of its standard deviations, none is left. A suspect zone would have raised false flags, and rejecting the reading could hide a real overload, so neither was built.

**Cost.** One fit of the table per probable fault, and 4 bytes per border variable between nodes. Stored estimates keep their format.

**Test.** `test_loadings_cover_a_listed_fault_of_a_flow_sensor`.

**Later (K331).** Two standard deviations, and at most twice the shift, missed a load at three times its prior. The error bars now cover 4.5, up to four times the shift. On fresh seeds, 3 of 135 cases on IEEE 13 still fail, against 5,
and none of 104 on IEEE 123. In those, a sensor reads 1.5 or 2 times too high in all phases, and another line takes the error.
