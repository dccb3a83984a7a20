# Switching anywhere in a substation prevented its calibration

**Found by** two rehearsals that never calibrated (K56).

**How it showed.** With several areas, a feeder that was never switched was not calibrated while another feeder of its substation was switched often.

**Causes.**

1. A job got only the shards of the group's newest plan. Any switch changes that plan, so each round had one sample instead of six for every feeder of the substation.
2. A calibrator's averages hold for one topology, so a switch in its own feeder restarts them.

**Fix of the first.** A job also names the earlier plans of its group. The worker decodes their shards with those plans, and keeps the samples of each feeder whose zones are unchanged.

**Test.** `MovingCalibrationTest.FeederIsCalibratedWhileItsNeighborIsSwitchedAtEverySample`.

**Cost.** A job reads up to five more plans. Not measured.

**Fix of the second.** A calibrator keeps the averages of its last eight topologies, and resumes them when one recurs. The candidate is shared, so one topology can fit it and
another test it. Old samples must not bring back a repaired fault. So a topology's averages are dropped once another has had a whole window since its last sample, or has seen the grid change.

| Option | Verdict |
|---|---|
| Average across topologies | The mean of two topologies satisfies the laws of neither |
| Shorter windows under switching | The test of a candidate would lose its significance |
| Keep every topology's averages without an age | A half-filled window of days ago could confirm a fault that has been repaired since |
| Give a job the samples of its feeders' earlier plans too | Faster, but the job lacks the entries of elements that have left the feeder. Not built |

**Tests.** `test_calibration_under_switching.py`, and `MovingCalibrationTest.FeederIsCalibratedWhileItIsSwitchedInEveryRound`.

**Cost.** The state of a switched feeder, which expires, is up to eight times as large until it has had one window without switching. Not measured.

**What remains.** More than eight short-lived topologies [still prevent the calibration](new-topologies-prevent-calibration.md).
