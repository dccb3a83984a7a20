# Switching anywhere in a substation prevented its calibration

**Found by** two rehearsals that never calibrated (K56).

**How it showed.** With several areas, a feeder that was never switched was not calibrated while another feeder of its substation was switched often.

**Causes.**

1. A job got only the shards of the group's newest plan. Any switch changes that plan, so each round had one sample instead of six for every feeder of the substation.
2. A calibrator's averages hold for one topology, so a switch in its own feeder restarts them.

**Fix of the first.** A job also names the earlier plans of its group. The worker decodes their shards with those plans, and keeps the samples of each feeder whose zones are unchanged.

**Test.** `MovingCalibrationTest.FeederIsCalibratedWhileItsNeighborIsSwitchedAtEverySample`.

**Cost.** A job reads up to five more plans. Not measured.

**What remains.** The second cause. A feeder that is itself switched at least every six samples, two minutes, learns nothing new; its estimates stay valid under the calibration that it has.
Keeping averages per topology would multiply the calibrators' state, and was not built. `test_calibration_under_switching.py` shows it, as an expected failure.
