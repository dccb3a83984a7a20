# A faulty lone voltage sensor was believed as a tap error

## Symptom

A black-box test let the only voltage sensor behind a transformer read 4 to 7% off. In 11 to 22 of 100 snapshots, the buses there were up to 16 σ off and not suspect.
The median error was 0.055 pu, against 0.026 in 0.2.0. Errors of 2 to 3% gave up to 8 σ in 0.2.0 too.

## Cause

- The reading keeps 1/4.5 of its disagreement with the tap. That disagreement was its error against a prediction in which the tap had already lost its weight.
  Such a prediction rests on weak evidence, such as charging power and losses, and was often near the reading by chance.
- The [fix for large tap errors](tap-many-steps-off.md) tests no reading in the first sweep. Up to about three steps, the ordinary test takes the tap's weight in that sweep.
  The reading was then never tested against the reported tap, and won.

## Fix

The disagreement is the tap's error, unless the prediction excludes that at 3 σ. If a tap's variance hides a large error (below 4 σ), a reading that only this tap could check is suspected of the same error, so both stay in doubt.

Tried and dropped:

- Limiting the tap to `e / 4.5` until it is confirmed left 6 to 13 of 100 snapshots wrong. The learned `sensor_fault` was too small to reject the reading.
- A margin of 1 or 2 σ left 1 or 2 snapshots wrong.
- Suspecting the reading only where the tap is rejected depended on the learned fault probabilities.
- Suspecting it at every large error made a zone reject a good busbar sensor, at a real error of eight steps.

## Test

`tests/system/test_lone_voltage_faults.py`, `test_error_bar_covers_a_faulty_low_voltage_meter` and `test_faulty_meter_stays_in_doubt_with_a_large_tap_error`.

## Cost

A real error of two steps of 2.5% that only one sensor shows gives about 0.03 ± 0.023 pu, as in 0.2.0, instead of as little as 0.006 ± 0.011. The readings are the same in both cases.
