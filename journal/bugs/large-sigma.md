# One large sigma blanked or falsified the network

## Symptom

A black-box test gave one load meter a sigma of 1e13 W. 15 of 60 meters made all buses `diverged`, or gave values up to 293,963 pu. A `c1` of 1e300 spread in the same way.

## Cause

A reading replaces the prior of its injection, so a reading with a huge sigma said less than none. Beside variances near the floors, the elimination lost all digits. Nothing checked a feeder's factor before the border solve.

## Fix

- A component whose sigma exceeds the capacity counts as not delivered, so the estimate has the bits of that with an infinite sigma. Voltages and flows have such a limit too, because they count in the rank analysis.
- Below that, the variance of an injection reading is at most four times the prior's, plus their squared distance.
- A feeder whose factor is not finite, or above 1e20, is left out like a stale one. Its buses are `diverged`, and the border check skips them.

The first attempt dropped every reading that was less precise than its prior. That removed the forecasts of sparse metering, whose sigma is 0.3 of the specified power against a prior of 0.25, and changed 20,625 statuses in one benchmark.
With a factor of 2, one small load with a coarse meter would still have withheld all flows above it. So the variance is limited instead.

A finite but absurd parameter (`c1` from 1e-3 to 1e30 F near a feeder's head) still moves the other feeders of an 800-bus network, by up to 0.8 pu. All their zones are then suspect.

## Test

`tests/system/test_unusual_readings.py`, `test_meter_with_a_large_sigma_is_equivalent_to_none`, `test_meter_with_a_sigma_below_the_capacity_costs_little_more_than_none` and `test_feeder_without_a_finite_solution_does_not_reach_the_others`.

## Cost

One more loop over the readings, and one over each factor.
