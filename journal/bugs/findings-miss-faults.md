# The findings miss faulty sensors

**Known** as K22. A black-box test also counted 243 findings in 30 networks, against 274 with 0.2.0, and a calibrated error of 4.2e-4 against 4.0e-4 pu. **Open:** the attempt below [listed good meters](idle-loads-list-good-meter.md), and was undone.

**Causes.** Of the 31 findings that only 0.2.0 has, 12 are lone voltage sensors that a bad joint would explain too, 9 are meters with a fault probability below 0.6, and 10 are high meters with one of 0.89 to 0.99.
The [limit of 0.99](assumptions-learned-as-fault.md) stands for a contradiction by 4 σ from prior odds of 0.75. Most meters have odds of at most 0.05, and so needed far more evidence.

**Attempt.** The limit applied to the likelihood ratio. The 30 networks then had 254 findings, none false, and the same error. In 18 networks under `harsh`, the counts do not change.

**Left even then.** `calibration.py --first-seed 731 --scale 0.2` lists 139 instead of 137 of 155 detectable faults. Five of the others are in feeders that are always suspect, and three are lone voltage sensors.
Eight have a fault probability below 0.5 under the model's tolerances; the benchmark judges them with the true network. So listing the first eight too would still miss 95%.

**Test.** `test_high_meter_that_other_readings_refute_is_listed` is a strict expected failure.
