# A wrong state of a feeder's head breaker was not suspect

## Symptom

A black-box test reported a closed breaker as open: 24 live buses were `deenergized` although its sensor read 5 MW. An unreported trip left 24 dead buses at 1.01 pu.

## Cause

The sensor of an open head belongs to the substation, and a de-energized feeder has no variable through which evidence could arrive. A zero flow was compared with its leave-one-out prediction, which the transformer's reading also pulled to zero. Currents did not count at all.

## Fix

The IDs of the open branches that carry a flow go up with the factors, and come down to every feeder. A zero flow is compared with the priors of the loads beyond it.

- Moving the sensor to the feeder in the planner was rejected. It would not cover ties, and stored plans of two releases would disagree on its owner.
- The first test of a current used the variance of its real part, which is near 0 for a noisy zero at a right angle. That made 0.4% of the buses of clean networks suspect.
- With the priors' own variance, a zero sum of 16 loads was plausible enough to miss 2% of the trips. A load's spread now counts as at most 0.35 of its rating there; idle loads have their own probability.

## Test

`tests/system/test_unreported_events.py`, `test_wrong_state_of_a_head_breaker_is_suspect`.

## Cost

A sensor that shows a flow in a branch that really is open keeps both feeders suspect until it is excluded.
