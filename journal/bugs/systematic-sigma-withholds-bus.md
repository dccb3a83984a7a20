# A calibration withheld buses beside a faulty voltmeter

**Symptom.** At 4 million buses, 49 of 131 snapshots after the first calibration withheld one to three buses, and none of the 149 before it.

**Cause.** A voltmeter read 0.55 pu, so the fit widened its bus to 0.09 pu, and stored that as the systematic sigma. An estimate limits its own widening to 0.05 pu if the bus is `inferred`, but not that sigma.
So each missing load reading withheld the bus.

**Fix.** The systematic sigma of a widened bus is at most 0.025 pu. Each estimate that has the reading still covers all of it.

**Test.** `test_rejected_voltage_does_not_withhold_its_bus_after_the_calibration`. Its model must be inexact; otherwise the calibration stores no sigmas, and a first version passed without the fix.
