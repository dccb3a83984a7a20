# `--converge` failed silently

## Symptom

Found by reading (K26); a black-box test then showed two zone sizes with different results and no message.

## Cause

The loop ended after 50 passes, and nothing looked at its last step.

## Fix

The zones of a feeder that still moves are suspect (`linearization`), and the command prints a warning. It does not fail, because the other feeders and scenarios of a batch are right.

## Test

`tests/system/test_unusual_readings.py`, `test_estimate_that_does_not_converge_says_so`.

## Cost

None.
